// Relay processes without control nodes: the test seals its own tickets.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "runtime/http/http_client.h"
#include "runtime/support/child_process.h"
#include "support/temporary_directory.h"
#include "wire/ticket.h"

namespace wovenline {

// Returns a port below the ephemeral range that is free for UDP and TCP, and another one on each call.
uint16_t find_free_port();
SocketAddress make_address(std::string_view ip, uint16_t port);
bool has_ipv6_loopback();

struct TestRelayOptions {
  std::vector<std::string> listen_ips{"127.0.0.1"};
  // listen_ips if empty.
  std::vector<std::string> advertised_ips;
  std::string extra_config;
};

struct TestRelay {
  RelayContact contact;
  std::filesystem::path config_file;
  std::filesystem::path log_file;
  std::string admin_url;
  std::optional<ChildProcess> process;
};

class TestMesh {
 public:
  // Each relay has a region of its own. Returns once all are ready and have a usable link, if there are several.
  explicit TestMesh(const std::vector<TestRelayOptions>& relay_options);

  TestRelay& get_relay(size_t index) { return relays_[index]; }
  const TemporaryDirectory& get_directory() const { return directory_; }
  // Seals later tickets with keys, and rewrites the relays' key file.
  void replace_keys(const MeshKeys& keys);
  const MeshKeys& get_keys() const { return keys_; }

  // Admits a new call. Each participant's relays are given by index, the primary first.
  std::array<Ticket, 2> make_tickets(const std::array<std::vector<size_t>, 2>& relay_indexes);

  HttpResult fetch_admin_page(size_t relay_index, const std::string& path);
  nlohmann::json fetch_status(size_t relay_index);

 private:
  void write_config(size_t index, const TestRelayOptions& options);

  TemporaryDirectory directory_;
  SystemEntropy entropy_;
  MeshKeys keys_;
  HttpClient http_client_;
  std::deque<TestRelay> relays_;
};

}  // namespace wovenline
