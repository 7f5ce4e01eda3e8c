// The transports that Wovenline is compared with. Each carries one direction of some calls along a chain of relays.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "common/address.h"
#include "common/bytes.h"
#include "common/units.h"

namespace wovenline {

struct RelayAddresses {
  SocketAddress listen;
  // The emulator's address for the same port.
  SocketAddress advertised;
};

struct TransportConfig {
  // From the sending end to the receiving end.
  std::vector<RelayAddresses> relays;
  // The time left for repair after the delay of all links.
  Duration slack{};
  // Called at the last relay, by one thread.
  std::function<void(Bytes)> deliver_packet;
};

class PeerTransport {
 public:
  virtual ~PeerTransport() = default;
  // Called at the first relay, by one thread. It does not block.
  virtual void send_packet(Bytes packet) = 0;
};

struct SrtSettings {
  // One connection per hop with unordered delivery, instead of one ordered connection through UDP forwarders.
  bool is_per_hop = false;
  // SRTO_RETRANSMITALGO: 0 is aggressive, 1 efficient.
  int retransmit_algorithm = 0;
  // SRTO_PACKETFILTER.
  std::string packet_filter;
};

// These throw std::runtime_error if the transport cannot be set up.
std::unique_ptr<PeerTransport> make_udp_transport(const TransportConfig& config);
std::unique_ptr<PeerTransport> make_srt_transport(const TransportConfig& config, const SrtSettings& settings);
std::unique_ptr<PeerTransport> make_rist_transport(const TransportConfig& config, bool is_aggressive);

// Runs a plain UDP forwarder on every relay but the last, so that what is sent to the first relay's listen address
// reaches the last one's, and replies return.
std::vector<std::jthread> start_udp_forwarders(const std::vector<RelayAddresses>& relays);

}  // namespace wovenline
