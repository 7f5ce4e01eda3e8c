#include "runtime/relay/relay_identity.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "runtime/http/server_proof.h"
#include "runtime/relay/key_reloader.h"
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

bool write_identity(const std::filesystem::path& path, const StoredIdentity& identity) try {
  const ByteVector bytes = encode_message(identity);
  std::string contents(to_text(std::bit_cast<std::array<uint8_t, sizeof(uint64_t)>>(hash_bytes(bytes))));
  write_file_atomically(path, contents.append(to_text(bytes)), {.is_durable = true});
  return true;
} catch (const std::exception& error) {
  log_error("cannot write identity_file, so the next start needs a control node", {{"error", error.what()}});
  return false;
}

// Throws if the node assigns none.
uint32_t request_generation(const RelayProcessConfig& config, const std::string& url) {
  const RelayConfig& relay = config.relay;
  const std::string token = derive_load_report_token(relay.keys.get_active_key());
  HttpClient client(make_control_client_config(config, [&token] { return std::string(token); }));
  const std::string body(to_text(seal_assignment_request({relay.self.region, relay.self.addresses}, relay.keys)));
  const HttpHeaders headers{{"Authorization", "Bearer " + token}};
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

std::optional<StoredIdentity> acquire_identity(RelayProcessConfig& config) {
  std::optional<StoredIdentity> stored = load_identity(config.identity_file);
  if (stored && stored->addresses == config.relay.self.addresses) return stored;
  SignalReceiver signals{SIGTERM, SIGINT, SIGHUP};
  KeyReloader key_reloader(config.key_file, [&](const MeshKeys& keys) { config.relay.keys = keys; });
  std::map<std::string, std::string> last_errors;
  for (size_t attempt = 0;; ++attempt) {
    const std::string& url = config.control_urls[attempt % config.control_urls.size()];
    try {
      // A reload that ended after the return would be lost.
      if (!key_reloader.is_loading())
        return StoredIdentity{request_generation(config, url), config.relay.self.addresses};
    } catch (const std::exception& error) {
      if (std::exchange(last_errors[url], error.what()) != error.what())
        log_warning("waiting for a relay ID", {{"url", url}, {"error", error.what()}});
    }
    const std::optional<int> signal_number = signals.wait_for_signal(kRequestInterval);
    key_reloader.apply_finished_load();
    if (signal_number == SIGHUP) {
      key_reloader.start_load();
    } else if (signal_number) {
      return std::nullopt;
    }
  }
}

void IdentityFile::save_members(const std::vector<RelayContact>& members) {
  thread_.post_task([path = path_, identity = StoredIdentity{identity_.generation, identity_.addresses, members}] {
    return write_identity(path, identity);
  });
}

}  // namespace wovenline
