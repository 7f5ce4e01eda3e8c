#include "runtime/relay/relay_identity.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "runtime/http/server_proof.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "runtime/support/logging.h"
#include "runtime/support/signal_receiver.h"
#include "wire/load_report_codec.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Longer than a node waits for an election.
constexpr Duration kRequestTimeout = 3s;
constexpr Duration kRequestInterval = 300ms;
constexpr Duration kWriteRetryInterval = 1min;

// The file is the hash of a StoredIdentity's numbered fields, followed by those.
std::optional<StoredIdentity> load_identity(const std::filesystem::path& path) try {
  if (!std::filesystem::exists(path)) return std::nullopt;
  const std::string contents = read_file(path);
  ByteReader reader(to_bytes(contents));
  const auto hash = reader.read<uint64_t>();
  const Bytes fields = reader.read_remaining();
  if (!reader.is_valid() || hash != hash_bytes(fields)) throw std::runtime_error("its checksum is wrong");
  return decode_message<StoredIdentity>(fields);
} catch (const std::exception& error) {
  log_warning("identity_file is ignored", {{"path", path.string()}, {"error", error.what()}});
  return std::nullopt;
}

// Throws if the node assigns none.
uint32_t request_generation(HttpClient& client, const std::string& url, const RelayConfig& relay) {
  const std::string body(to_text(seal_assignment_request({relay.self.region, relay.self.addresses}, relay.keys)));
  const HttpHeaders headers{{"Authorization", "Bearer " + derive_load_report_token(relay.keys.get_active_key())}};
  const HttpResult result =
      client.fetch_response(url, {"POST", std::string(kRelayAssignmentPath), headers, body}, kRequestTimeout);
  if (!result.response) throw std::runtime_error(result.error);
  const json reply = json::parse(result.response->body);
  if (!result.has_status(200)) throw std::runtime_error(reply.at("error").at("message").get<std::string>());
  return reply.at("generation");
}

}  // namespace

HttpClientConfig make_control_client_config(const RelayProcessConfig& config, std::function<std::string()> get_token) {
  HttpClientConfig client_config = config.control_client;
  client_config.create_challenge = [get_token = std::move(get_token)](const std::vector<std::string>& urls) {
    return create_server_challenge(get_token(), urls,
                                   "the relay's first mesh key is not in the server's mesh_key_file, "
                                   "or the server lacks this URL in alias_urls, or is no control node");
  };
  return client_config;
}

std::optional<StoredIdentity> acquire_identity(const RelayProcessConfig& config) {
  std::optional<StoredIdentity> stored = load_identity(config.identity_file);
  if (stored && stored->addresses == config.relay.self.addresses) return stored;
  SignalReceiver signals{SIGTERM, SIGINT, SIGHUP};
  HttpClient client(
      make_control_client_config(config, [&] { return derive_load_report_token(config.relay.keys.get_active_key()); }));
  std::map<std::string, std::string> last_errors;
  for (size_t attempt = 0;; ++attempt) {
    const std::string& url = config.control_urls[attempt % config.control_urls.size()];
    try {
      return StoredIdentity{request_generation(client, url, config.relay), config.relay.self.addresses};
    } catch (const std::exception& error) {
      if (std::exchange(last_errors[url], error.what()) != error.what())
        log_warning("waiting for a relay ID", {{"url", url}, {"error", error.what()}});
    }
    if (signals.wait_for_signal(kRequestInterval).value_or(SIGHUP) != SIGHUP) return std::nullopt;
  }
}

void IdentityFile::save_members(const std::vector<RelayContact>& members) {
  const std::scoped_lock lock(mutex_);
  identity_.members = members;
  thread_.wake_thread();
}

Duration IdentityFile::write_changes() try {
  std::unique_lock lock(mutex_);
  ByteVector bytes = encode_message(identity_);
  lock.unlock();
  if (bytes == written_bytes_) return kWriteRetryInterval;
  std::string contents(to_text(std::bit_cast<std::array<uint8_t, sizeof(uint64_t)>>(hash_bytes(bytes))));
  write_file_atomically(path_, contents.append(to_text(bytes)), {.is_durable = true});
  written_bytes_ = std::move(bytes);
  return kWriteRetryInterval;
} catch (const std::exception& error) {
  log_error("cannot write identity_file, so the next start needs a control node", {{"error", error.what()}});
  return kWriteRetryInterval;
}

}  // namespace wovenline
