#include "runtime/relay/relay_process_config.h"

#include <fmt/format.h>

#include <cstring>
#include <map>

#include "runtime/relay/turn_stream_listener.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "runtime/support/toml_table.h"
#include "runtime/support/tuning.h"

namespace wovenline {
namespace {

// Replaces each ${NAME} in text, the value of key, by that environment variable.
std::string expand_variables(const TomlTable& table, std::string_view key, std::string text) {
  for (size_t start = text.find("${"); start != std::string::npos; start = text.find("${", start)) {
    const size_t end = text.find('}', start);
    if (end == std::string::npos) table.reject_value(key, "has '${' without '}'");
    const std::string name = text.substr(start + 2, end - start - 2);
    const char* value = secure_getenv(name.c_str());
    if (value == nullptr)
      table.reject_value(key, fmt::format("needs the environment variable {}, which is not set", name));
    text.replace(start, end + 1 - start, value);
    start += std::strlen(value);
  }
  return text;
}

std::string read_name(const TomlTable& table, std::string_view key) {
  std::string name = expand_variables(table, key, table.get_string(key));
  if (name.empty() || name.size() > kMaxNameSize)
    table.reject_value(key, fmt::format("must have 1 to {} bytes", kMaxNameSize));
  return name;
}

std::vector<SocketAddress> read_addresses(const TomlTable& table, std::string_view key) {
  std::vector<SocketAddress> addresses;
  for (const std::string& text : table.get_strings(key))
    addresses.push_back(table.parse_address(key, expand_variables(table, key, text)));
  if (addresses.empty()) table.reject_value(key, "needs at least one address");
  if (addresses.size() > 2 || (addresses.size() == 2 && addresses[0].ip.is_ipv4() == addresses[1].ip.is_ipv4())) {
    table.reject_value(key, "may hold at most one IPv4 and one IPv6 address");
  }
  for (const SocketAddress& address : addresses) {
    if (address.port == 0) table.reject_value(key, "must not use port 0");
  }
  return addresses;
}

RelayContact read_relay_contact(const TomlTable& table, std::string_view address_key, bool requires_id = true) {
  RelayContact contact;
  if (requires_id || table.has_key("id")) contact.id = table.get_integer("id", 1, UINT16_MAX);
  if (contact.id != kNoRelay || table.has_key("name")) contact.name = read_name(table, "name");
  contact.region = read_name(table, "region");
  for (const SocketAddress& address : read_addresses(table, address_key)) {
    if (address.ip.is_unspecified()) {
      table.reject_value(address_key, "a wildcard cannot be dialled; a relay that listens on one needs 'advertise'");
    }
    contact.addresses.push_back(address);
  }
  return contact;
}

std::vector<RelayContact> read_seeds(const TomlTable& root, const RelayContact& self) {
  std::vector<TomlTable> tables = root.get_tables("seeds");
  std::optional<TomlTable> members;
  if (root.has_key("members_file")) {
    members = TomlTable::load_file(root.get_path("members_file"));
    for (const TomlTable& table : members->get_tables("relays")) tables.push_back(table);
  }
  std::vector<RelayContact> seeds;
  std::map<RelayId, std::string> names{{self.id, self.name}};
  for (const TomlTable& table : tables) {
    RelayContact contact = read_relay_contact(table, "addresses");
    const auto [entry, is_new] = names.emplace(contact.id, contact.name);
    if (entry->second != contact.name)
      table.reject_value("id", fmt::format("is already the ID of '{}'", entry->second));
    if (is_new) seeds.push_back(std::move(contact));
  }
  if (members) members->reject_unknown_keys();
  return seeds;
}

void read_protocol_settings(const TomlTable& root, RelayConfig& relay) {
  relay.worker_count = root.get_integer("workers", 1, kMaxWorkerCount, relay.worker_count);
  relay.lanes_per_trunk = root.get_integer("lanes_per_trunk", 0, kMaxWorkerCount, relay.lanes_per_trunk);
  if (root.has_key("capacity_callers"))
    relay.capacity_callers = root.get_integer("capacity_callers", 0, kMaxCapacityCallers);
  relay.max_wall_clock_error = root.get_milliseconds("max_wall_clock_error_ms", 0ms, 100ms, relay.max_wall_clock_error);
  relay.trusts_wall_clock = root.get_boolean("trust_wall_clock", relay.trusts_wall_clock);
  relay.drain_timeout = root.get_milliseconds("drain_timeout_ms", 0ms, 1h, relay.drain_timeout);
  if (root.has_key("tuning")) read_tuning(root.get_table("tuning"), relay.link_tuning, relay.path_selection);
}

void read_socket_settings(const TomlTable& root, RelayProcessConfig& config) {
  UdpSocketOptions& options = config.socket_options;
  options.buffer_size = root.get_integer("socket_buffer_bytes", 4096, 1 << 29, options.buffer_size);
  options.use_gso = root.get_boolean("use_gso", options.use_gso);
  options.use_gro = root.get_boolean("use_gro", options.use_gro);
  config.receive_batch_delay = root.get_milliseconds("receive_batch_delay_ms", 0ms, 10ms, config.receive_batch_delay);
  // Passes end at varying times, so a trunk that waited a whole pass interval would skip every other pass.
  config.relay.link_tuning.trunk_batch_delay -=
      std::min(config.relay.link_tuning.trunk_batch_delay, config.receive_batch_delay) / 2;
  config.has_tls_fallback = root.get_boolean("tls_fallback", config.has_tls_fallback);
}

void read_turn_settings(const TomlTable& root, RelayProcessConfig& config) {
  config.has_turn = root.get_boolean("turn", config.has_turn);
  if (!root.has_key("turn_tls")) return;
  if (!config.has_turn) root.reject_value("turn", "must be true with [turn_tls]");
  const TomlTable table = root.get_table("turn_tls");
  config.turn_tls_addresses = read_addresses(table, "listen");
  config.turn_tls_files = {table.get_path("certificate_file"), table.get_path("key_file")};
  require_private_file(config.turn_tls_files.key_file);
  load_turn_certificate(config.turn_tls_files);
}

void read_control_settings(const TomlTable& root, RelayProcessConfig& config) {
  config.control_urls = root.get_strings("control_urls");
  for (const std::string& text : config.control_urls) {
    const std::optional<HttpUrl> url = HttpUrl::parse_text(text);
    if (!url) root.reject_value("control_urls", fmt::format("'{}' is not of the form https://HOST:PORT", text));
    if (!url->uses_tls && !url->is_loopback()) {
      root.reject_value("control_urls", fmt::format("'{}' is not on loopback, so it must use https", text));
    }
  }
  config.control_client.tls = {
      root.get_optional_path("control_certificate_file"), {}, root.get_optional_path("control_ca_file")};
  if (root.has_key("control_certificate_file")) {
    config.control_client.tls.key_file = root.get_path("control_key_file");
    require_private_file(config.control_client.tls.key_file);
  } else if (root.has_key("control_key_file")) {
    root.reject_value("control_key_file", "needs control_certificate_file");
  }
  if (root.has_key("control_bind_ip")) {
    config.control_client.bind_ip = IpAddress::parse_text(root.get_string("control_bind_ip"));
    if (!config.control_client.bind_ip) root.reject_value("control_bind_ip", "must be an IP address");
  }
}

// systemd names a writable directory, and keeps the configuration's read-only.
std::filesystem::path choose_state_file(const TomlTable& root, std::string_view key, const char* directory_variable,
                                        std::filesystem::path config_file, const char* extension) {
  if (root.has_key(key)) return root.get_path(key);
  config_file.replace_extension(extension);
  const char* directory = secure_getenv(directory_variable);
  return directory != nullptr ? directory / config_file.filename() : config_file;
}

}  // namespace

RelayProcessConfig load_relay_config(const std::filesystem::path& path) {
  const TomlTable root = TomlTable::load_file(path);
  RelayProcessConfig config;
  config.listen_addresses = read_addresses(root, "listen");
  config.relay.self = read_relay_contact(root, root.has_key("advertise") ? "advertise" : "listen",
                                         /*requires_id=*/root.get_strings("control_urls").empty());
  config.relay.seeds = read_seeds(root, config.relay.self);
  read_protocol_settings(root, config.relay);
  read_socket_settings(root, config);
  read_turn_settings(root, config);
  read_control_settings(root, config);
  if (root.has_key("admin_listen"))
    config.admin_address =
        root.parse_address("admin_listen", expand_variables(root, "admin_listen", root.get_string("admin_listen")));
  config.clock_state_file = choose_state_file(root, "clock_state_file", "RUNTIME_DIRECTORY", path, ".clock");
  config.identity_file = choose_state_file(root, "identity_file", "STATE_DIRECTORY", path, ".identity");
  config.wall_clock_offset_file = root.get_optional_path("wall_clock_offset_file");
  config.key_file = root.get_path("key_file");
  root.reject_unknown_keys();
  config.relay.keys = load_key_file(config.key_file);
  return config;
}

}  // namespace wovenline
