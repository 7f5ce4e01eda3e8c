#include "runtime/relay/relay_process_config.h"

#include <fmt/format.h>

#include <map>

#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "runtime/support/toml_table.h"
#include "runtime/support/tuning.h"

namespace wovenline {
namespace {

std::string read_name(const TomlTable& table, std::string_view key) {
  std::string name = table.get_string(key);
  if (name.empty() || name.size() > kMaxNameSize)
    table.reject_value(key, fmt::format("must have 1 to {} bytes", kMaxNameSize));
  return name;
}

std::vector<SocketAddress> read_addresses(const TomlTable& table, std::string_view key) {
  std::vector<SocketAddress> addresses = table.get_addresses(key);
  if (addresses.empty()) table.reject_value(key, "needs at least one address");
  if (addresses.size() > 2 || (addresses.size() == 2 && addresses[0].ip.is_ipv4() == addresses[1].ip.is_ipv4())) {
    table.reject_value(key, "may hold at most one IPv4 and one IPv6 address");
  }
  for (const SocketAddress& address : addresses) {
    if (address.port == 0) table.reject_value(key, "must not use port 0");
  }
  return addresses;
}

RelayContact read_relay_contact(const TomlTable& table, std::string_view address_key) {
  RelayContact contact{static_cast<RelayId>(table.get_integer("id", 1, UINT16_MAX)), read_name(table, "name"),
                       read_name(table, "region")};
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
  relay.capacity_callers = root.get_integer("capacity_callers", 0, kMaxCapacityCallers, relay.capacity_callers);
  relay.max_wall_clock_error = root.get_milliseconds("max_wall_clock_error_ms", 0ms, 100ms, relay.max_wall_clock_error);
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
std::filesystem::path choose_clock_state_file(const TomlTable& root, const std::filesystem::path& config_file) {
  if (root.has_key("clock_state_file")) return root.get_path("clock_state_file");
  const char* runtime_directory = secure_getenv("RUNTIME_DIRECTORY");
  const std::filesystem::path directory = runtime_directory != nullptr ? runtime_directory : config_file.parent_path();
  return directory / (config_file.stem().string() + ".clock");
}

}  // namespace

RelayProcessConfig load_relay_config(const std::filesystem::path& path) {
  const TomlTable root = TomlTable::load_file(path);
  RelayProcessConfig config;
  config.listen_addresses = read_addresses(root, "listen");
  config.relay.self = read_relay_contact(root, root.has_key("advertise") ? "advertise" : "listen");
  config.relay.seeds = read_seeds(root, config.relay.self);
  read_protocol_settings(root, config.relay);
  read_socket_settings(root, config);
  read_control_settings(root, config);
  if (root.has_key("admin_listen")) config.admin_address = root.get_address("admin_listen");
  config.clock_state_file = choose_clock_state_file(root, path);
  config.wall_clock_offset_file = root.get_optional_path("wall_clock_offset_file");
  config.key_file = root.get_path("key_file");
  root.reject_unknown_keys();
  config.relay.keys = load_key_file(config.key_file);
  return config;
}

}  // namespace wovenline
