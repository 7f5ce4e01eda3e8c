// The relay's configuration file. docs/relay.md describes each key.
#pragma once

#include "net/udp_socket.h"
#include "relay/load_meter.h"
#include "relay/relay_config.h"
#include "runtime/http/http_client.h"

namespace wovenline {

// Holds the video that a busy worker receives during a stall of 150 ms.
inline constexpr size_t kDefaultRelayBufferSize = 16 << 20;

struct RelayProcessConfig {
  // If relay.self.id is kNoRelay, the ledger assigns it, and relay.self.name may be empty.
  RelayConfig relay;
  // See LoadReport::generation.
  uint32_t generation = 0;
  std::filesystem::path identity_file;
  std::vector<SocketAddress> listen_addresses;
  // For every listen address; its own address is unused.
  UdpSocketOptions socket_options{.buffer_size = kDefaultRelayBufferSize};
  // How long a busy worker lets datagrams accumulate between passes (journal/worker_loop.md).
  Duration receive_batch_delay = kDefaultReceiveBatchDelay;
  bool has_tls_fallback = true;
  bool has_turn = true;
  std::vector<SocketAddress> turn_tls_addresses;
  TlsFiles turn_tls_files;
  std::filesystem::path key_file;
  std::vector<std::string> control_urls;
  HttpClientConfig control_client;
  std::optional<SocketAddress> admin_address;
  std::filesystem::path clock_state_file;
  std::filesystem::path wall_clock_offset_file;
};

// Also reads the key file and the members file. Throws InputError.
RelayProcessConfig load_relay_config(const std::filesystem::path& path);

}  // namespace wovenline
