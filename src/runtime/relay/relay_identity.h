// The ID that a relay has from the ledger, and the file that lets it start again while no control node runs.
#pragma once

#include "runtime/relay/relay_process_config.h"
#include "runtime/support/disk_thread.h"

namespace wovenline {

struct StoredIdentity {
  uint32_t generation = 0;
  // Those that the relay advertised. A copy of the file on another host, as in a machine image, is ignored.
  InlineVector<SocketAddress, 2> addresses;
  // The last list of the control nodes.
  std::vector<RelayContact> members;

  auto tie_fields() { return std::tuple(field<1>(generation), field<2>(addresses), field<3>(members)); }
};

// Reads config.identity_file, or asks the control nodes until one answers. Returns nullopt after SIGTERM or SIGINT.
// SIGHUP reloads the keys of config.
std::optional<StoredIdentity> acquire_identity(RelayProcessConfig& config);

// Writes on a thread of its own, because the disk may hang, and logs a failure. Thread-safe.
class IdentityFile {
 public:
  IdentityFile(std::filesystem::path path, StoredIdentity identity)
      : path_(std::move(path)), identity_(std::move(identity)) {
    save_members(identity_.members);
  }

  void save_members(const std::vector<RelayContact>& members);

 private:
  const std::filesystem::path path_;
  const StoredIdentity identity_;
  DiskThread thread_;
};

// config.control_client, which then sends the result of get_token only to a server that has proved that it holds it.
HttpClientConfig make_control_client_config(const RelayProcessConfig& config, std::function<std::string()> get_token);

}  // namespace wovenline
