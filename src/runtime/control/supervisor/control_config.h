// The configuration file of a control node. docs/control.md describes the keys.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "common/address.h"
#include "control/admission_config.h"
#include "runtime/http/http_message.h"

namespace wovenline {

// An idle leader appends an empty batch this often.
inline constexpr Duration kLedgerHeartbeatInterval = 500ms;

struct ControlNodeAddress {
  std::string name;
  std::string url;
  std::string etcd_peer_url;
};

struct EtcdConfig {
  std::string program;
  // A Unix socket in etcd's directory, which only this user can enter.
  std::filesystem::path client_socket;
  // Likewise. It is used only without [tls]; see PeerPortProxy.
  std::filesystem::path peer_socket;
  SocketAddress peer_listen;
  Duration election_timeout{};
  uint64_t quota_bytes = 0;

  // Until a compaction, etcd keeps 20 s of overwritten and deleted values. Their size follows from the rate of appends,
  // not from that of the ledger: this reserve holds those of 8,000 single deletions a second.
  uint64_t get_hard_quota_bytes() const { return quota_bytes + (64 << 20); }
  // etcd drops a proposal silently when its leader changes, and would let the request wait for 7 s.
  Duration get_write_timeout() const { return 1s + 2 * election_timeout; }
  // A leader that has appended nothing for this long, three heartbeats and an election timeout, is replaced.
  Duration get_takeover_timeout() const { return 3 * kLedgerHeartbeatInterval + election_timeout; }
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
  // Further URLs at which clients reach listen, for create_server_proofs.
  std::vector<std::string> alias_urls;
  std::optional<SocketAddress> admin_listen;
  std::optional<IpAddress> bind_ip;
  // HOST:PORT of a relay's TURN over TLS, in which {name} and {ip} stand for the relay's. Empty without TLS.
  std::string turn_tls_address;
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
  CallRecordConfig events;

  const ControlNodeAddress* find_node(std::string_view node_name) const;
  const ControlNodeAddress& get_own_node() const { return *find_node(name); }
  size_t get_majority_count() const { return nodes.size() / 2 + 1; }
  bool is_quorum_a_majority(size_t voter_count) const { return voter_count / 2 + 1 >= get_majority_count(); }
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
