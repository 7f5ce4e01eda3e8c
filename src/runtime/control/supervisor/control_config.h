// The configuration file of a control node. docs/control.md describes the keys.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "common/address.h"
#include "control/admission_config.h"
#include "runtime/http/http_message.h"

namespace wovenline {

struct ControlNodeAddress {
  std::string name;
  std::string url;
  std::string etcd_peer_url;
};

struct EtcdConfig {
  std::string program;
  SocketAddress client_listen;
  SocketAddress peer_listen;
  Duration election_timeout{};
  uint64_t quota_bytes = 0;

  // etcd drops a proposal silently when its leader changes, and would let the request wait for 7 s.
  Duration get_write_timeout() const { return 1s + 2 * election_timeout; }
};

struct CallRecordConfig {
  std::filesystem::path directory;
  // Of all files together; 0 writes none.
  uint64_t max_bytes = 0;
};

struct ControlConfig {
  std::string name;
  std::filesystem::path data_directory;
  SocketAddress listen;
  std::optional<SocketAddress> admin_listen;
  std::optional<IpAddress> bind_ip;
  size_t thread_count = 0;
  uint64_t min_free_disk_bytes = 0;
  std::optional<TlsFiles> tls;
  std::vector<std::string> api_tokens;
  // What control nodes accept from each other; they send the first. Each depends on an API token and a mesh key, so
  // neither a backend nor a relay can compute one.
  std::vector<std::string> peer_tokens;
  // What relays send, one for each mesh key.
  std::vector<std::string> relay_tokens;
  // Sorted by name.
  std::vector<ControlNodeAddress> nodes;
  EtcdConfig etcd;
  AdmissionConfig admission;
  CallRecordConfig call_records;

  const ControlNodeAddress* find_node(std::string_view node_name) const;
  const ControlNodeAddress& get_own_node() const { return *find_node(name); }
  size_t get_majority_count() const { return nodes.size() / 2 + 1; }
};

// Also reads the key and token files. Throws InputError.
ControlConfig load_control_config(const std::filesystem::path& path);

// The configuration of a running node. Thread-safe.
class LiveConfig {
 public:
  explicit LiveConfig(ControlConfig config) : config_(std::make_shared<ControlConfig>(std::move(config))) {}

  std::shared_ptr<const ControlConfig> get_config() const;
  // Takes the keys, the tokens and the list of nodes from loaded; the other settings need a restart.
  void reload_config(const ControlConfig& loaded);

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const ControlConfig> config_;
};

}  // namespace wovenline
