// A caller for existing RTP tools: it bridges local UDP ports to the layers of one call.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/ids.h"
#include "runtime/gateway/webrtc_bundle.h"

namespace wovenline {

using LayerAddresses = std::array<std::optional<SocketAddress>, kLayerCount>;

struct GatewayConfig {
  std::string ticket;
  // The local address toward relays; empty lets the kernel choose.
  std::string bind_ip;
  // Datagrams that arrive here are sent into the call.
  LayerAddresses send_addresses;
  // Packets from the call are sent here.
  LayerAddresses receive_addresses;
  // In place of those addresses, the port of one WebRTC bundle.
  std::optional<SocketAddress> webrtc_address;
  PayloadTypeSet audio_payload_types;
  // Gives the call the wall clock with the kernel's error bound, while the kernel is synchronized.
  bool uses_system_clock = false;
  // The local address of a second, metered network; empty for none.
  std::string metered_bind_ip;
};

// Parses IP:PORT. Throws InputError, naming option_text.
SocketAddress parse_option_address(std::string_view option_text, std::string_view value);
// Parses LAYER=IP:PORT values. Throws InputError, naming option_name and the value.
LayerAddresses parse_layer_addresses(std::string_view option_name, const std::vector<std::string>& values);

// Runs until SIGINT or SIGTERM, then returns the call's quality record as JSON.
std::string run_gateway(const GatewayConfig& config);

}  // namespace wovenline
