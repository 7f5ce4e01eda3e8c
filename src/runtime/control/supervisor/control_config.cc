#include "runtime/control/supervisor/control_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <thread>

#include "common/input_error.h"
#include "runtime/http/http_client.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "runtime/support/toml_table.h"
#include "wire/relay_contact.h"

namespace wovenline {
namespace {

// 16 hexadecimal digits hold 64 bits, which cannot be guessed over a network.
constexpr size_t kMinTokenSize = 16;
constexpr size_t kMaxTokenCount = 16;
// etcd advises no more members.
constexpr size_t kMaxNodeCount = 7;
constexpr int64_t kMebibyte = 1 << 20;

std::vector<std::string> load_tokens(const std::filesystem::path& path) {
  const std::string text = read_trimmed_file(path);
  require_private_file(path);
  std::vector<std::string> tokens;
  for (absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    tokens.emplace_back(absl::StripAsciiWhitespace(line));
    if (tokens.back().size() < kMinTokenSize ||
        !std::all_of(tokens.back().begin(), tokens.back().end(), absl::ascii_isgraph)) {
      throw InputError(fmt::format("{}: token {} must have at least {} printable ASCII characters and no space",
                                   path.string(), tokens.size(), kMinTokenSize));
    }
  }
  if (tokens.empty() || tokens.size() > kMaxTokenCount) {
    throw InputError(fmt::format("{}: expected 1 to {} tokens, one per line", path.string(), kMaxTokenCount));
  }
  return tokens;
}

std::vector<std::string> derive_peer_tokens(const MeshKeys& keys, const std::vector<std::string>& api_tokens) {
  std::vector<std::string> tokens;
  for (const MeshKey& key : keys.keys) {
    for (const std::string& api_token : api_tokens) {
      const SecretKey mac = derive_key(key.secret, "control peer", {to_bytes(api_token)});
      tokens.push_back(absl::BytesToHexString(std::string(to_text(mac))));
    }
  }
  return tokens;
}

// etcd's --initial-cluster flag cannot quote a name.
std::string read_node_name(const TomlTable& table) {
  std::string name = table.get_string("name");
  const auto is_allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '-' || letter == '.' || letter == '_';
  };
  if (name.empty() || name.size() > kMaxNameSize || !std::all_of(name.begin(), name.end(), is_allowed)) {
    table.reject_value("name", fmt::format("must have 1 to {} letters, digits or characters of \"-._\"", kMaxNameSize));
  }
  return name;
}

// Reads addresses, and refuses those that would carry secrets off the machine without TLS.
struct AddressReader {
  bool has_tls = false;
  bool allow_plaintext = false;

  void require_protection(const TomlTable& table, std::string_view key, bool is_loopback) const {
    if (is_loopback || has_tls || allow_plaintext) return;
    table.reject_value(key, "is not on loopback, so it needs a [tls] table or allow_plaintext = true");
  }

  SocketAddress read_listen_address(const TomlTable& table, std::string_view key) const {
    const SocketAddress address = table.get_address(key);
    require_protection(table, key, address.ip.is_loopback());
    return address;
  }

  std::string read_url(const TomlTable& table, std::string_view key) const {
    const std::optional<HttpUrl> url = HttpUrl::parse_text(table.get_string(key));
    const std::string_view scheme = has_tls ? "https" : "http";
    if (!url || !url->path.empty() || url->uses_tls != has_tls) {
      table.reject_value(key, fmt::format("must have the form {}://HOST:PORT, because there is {} [tls] table", scheme,
                                          has_tls ? "a" : "no"));
    }
    require_protection(table, key, url->is_loopback());
    const bool is_ipv6 = url->host.find(':') != std::string::npos;
    return fmt::format("{}://{}:{}", scheme, is_ipv6 ? "[" + url->host + "]" : url->host, url->port);
  }
};

std::vector<ControlNodeAddress> read_nodes(const TomlTable& root, const AddressReader& addresses) {
  std::vector<ControlNodeAddress> nodes;
  for (const TomlTable& table : root.get_tables("nodes")) {
    const ControlNodeAddress node{read_node_name(table), addresses.read_url(table, "url"),
                                  addresses.read_url(table, "etcd_peer_url")};
    for (const ControlNodeAddress& other : nodes) {
      if (other.name == node.name) table.reject_value("name", "is the name of another node");
      if (other.url == node.url) table.reject_value("url", "is the URL of another node");
      if (other.etcd_peer_url == node.etcd_peer_url) table.reject_value("etcd_peer_url", "is the URL of another node");
    }
    nodes.push_back(node);
  }
  if (nodes.empty() || nodes.size() > kMaxNodeCount) {
    root.reject_value("nodes", fmt::format("must list 1 to {} control nodes; use 3 or 5", kMaxNodeCount));
  }
  std::sort(nodes.begin(), nodes.end(), [](const auto& first, const auto& second) { return first.name < second.name; });
  return nodes;
}

EtcdConfig read_etcd_config(const TomlTable& table, const AddressReader& addresses,
                            const std::filesystem::path& data_directory) {
  // The files of earlier releases have this key. It has no effect.
  if (table.has_key("client_listen") && !table.get_address("client_listen").ip.is_loopback())
    table.reject_value("client_listen", "must be a loopback address");
  return {.program = table.get_string("program", "etcd"),
          // etcd 3.4 accepts only a name of the form HOST:PORT, in its working directory.
          .client_socket = data_directory / "etcd/client:0",
          .peer_socket = data_directory / "etcd/peer:0",
          .peer_listen = addresses.read_listen_address(table, "peer_listen"),
          .election_timeout = table.get_milliseconds("election_timeout_ms", 100ms, 50s, 1s),
          .quota_bytes = static_cast<uint64_t>(table.get_integer("quota_mib", 1, 65'536, 8192) * kMebibyte)};
}

ConfiguredLink read_link(const TomlTable& table) {
  const std::vector<std::string> regions = table.get_strings("between");
  const auto is_valid = [](const std::string& name) { return !name.empty() && name.size() <= kMaxNameSize; };
  if (regions.size() != 2 || regions[0] == regions[1] || !std::all_of(regions.begin(), regions.end(), is_valid)) {
    table.reject_value("between", fmt::format("must name two different regions of 1 to {} bytes", kMaxNameSize));
  }
  ConfiguredLink link{.regions = {regions[0], regions[1]}};
  if (table.has_key("capacity_mbit_s"))
    link.capacity = DataRate::from_mbit_s(table.get_number("capacity_mbit_s", 0, 1e8));
  if (table.has_key("delay_ms")) link.delay = table.get_milliseconds("delay_ms", 0ms, 10s);
  if (!link.capacity && !link.delay) table.reject_value("capacity_mbit_s", "or delay_ms is required");
  return link;
}

void read_admission_limits(const TomlTable& table, AdmissionConfig& config) {
  constexpr double kYearSeconds = 365 * 86'400;
  config.ticket_lifetime =
      from_seconds(table.get_number("ticket_lifetime_s", 1, kYearSeconds, to_seconds(config.ticket_lifetime)));
  // A relay lists each call once in kCallSliceCount reports, which take 8 s.
  config.idle_timeout =
      from_seconds(table.get_number("idle_timeout_s", 10, kYearSeconds, to_seconds(config.idle_timeout)));
  config.max_calls = table.get_integer("max_calls", 1, 20'000'000, config.max_calls);
  config.max_quality_records = table.get_integer("max_quality_records", 0, 20'000'000, config.max_quality_records);
}

}  // namespace

const ControlNodeAddress* ControlConfig::find_node(std::string_view node_name) const {
  const auto found = std::find_if(nodes.begin(), nodes.end(), [&](const auto& node) { return node.name == node_name; });
  return found == nodes.end() ? nullptr : &*found;
}

ControlConfig load_control_config(const std::filesystem::path& path) {
  const TomlTable root = TomlTable::load_file(path);
  ControlConfig config;
  if (root.has_key("tls")) {
    const TomlTable tls = root.get_table("tls");
    config.tls = TlsFiles{tls.get_path("certificate_file"), tls.get_path("key_file"), tls.get_path("ca_file")};
  }
  const AddressReader addresses{config.tls.has_value(), root.get_boolean("allow_plaintext", false)};
  config.name = read_node_name(root);
  config.data_directory = root.get_path("data_directory");
  config.listen = addresses.read_listen_address(root, "listen");
  for (const std::string& url : root.get_strings("alias_urls")) {
    if (!HttpUrl::parse_text(url)) root.reject_value("alias_urls", "must have the form http://HOST:PORT");
    config.alias_urls.push_back(url.substr(0, url.find_last_not_of('/') + 1));
  }
  if (root.has_key("admin_listen")) config.admin_listen = root.get_address("admin_listen");
  if (root.has_key("bind_ip")) {
    config.bind_ip = IpAddress::parse_text(root.get_string("bind_ip"));
    if (!config.bind_ip) root.reject_value("bind_ip", "is not an IP address");
  }
  if (root.has_key("turn_tls_address")) {
    config.turn_tls_address = root.get_string("turn_tls_address");
    if (!std::regex_match(config.turn_tls_address, std::regex(R"((\{ip\}|[\w.-]*\{name\}[\w.-]*):[1-9]\d{0,4})")))
      root.reject_value("turn_tls_address", "must be of the form {name}.example.com:5349 or {ip}:5349");
  }
  config.thread_count = root.get_integer("threads", 1, 64, std::clamp(std::thread::hardware_concurrency() / 2, 1U, 4U));
  config.min_free_disk_bytes = root.get_integer("min_free_disk_mib", 0, 1 << 30, 256) * kMebibyte;
  config.call_records = {root.has_key("call_record_directory") ? root.get_path("call_record_directory")
                                                               : config.data_directory / "call-records",
                         static_cast<uint64_t>(root.get_integer("max_call_records_mib", 0, 1 << 30, 1024) * kMebibyte)};
  config.events = {
      root.has_key("event_directory") ? root.get_path("event_directory") : config.data_directory / "events",
      static_cast<uint64_t>(root.get_integer("max_events_mib", 0, 1 << 30, 2048) * kMebibyte)};
  config.etcd = read_etcd_config(root.get_table("etcd"), addresses, config.data_directory);
  config.nodes = read_nodes(root, addresses);
  if (config.find_node(config.name) == nullptr) root.reject_value("name", "is not the name of any of the [[nodes]]");
  if (root.has_key("admission")) read_admission_limits(root.get_table("admission"), config.admission);
  for (const TomlTable& table : root.get_tables("links")) config.admission.links.push_back(read_link(table));
  const std::filesystem::path key_file = root.get_path("mesh_key_file");
  const std::filesystem::path token_file = root.get_path("api_token_file");
  root.reject_unknown_keys();

  config.admission.keys = load_key_file(key_file);
  config.api_tokens = load_tokens(token_file);
  config.peer_tokens = derive_peer_tokens(config.admission.keys, config.api_tokens);
  for (const MeshKey& key : config.admission.keys.keys) config.relay_tokens.push_back(derive_load_report_token(key));
  if (config.tls) require_private_file(config.tls->key_file);
  return config;
}

std::shared_ptr<const ControlConfig> LiveConfig::get_config() const {
  const std::scoped_lock lock(mutex_);
  return config_;
}

void LiveConfig::reload_config(const ControlConfig& loaded) {
  auto config = std::make_shared<ControlConfig>(*get_config());
  if (loaded.name != config->name) throw InputError("the name of a running node cannot change");
  config->admission.keys = loaded.admission.keys;
  config->api_tokens = loaded.api_tokens;
  config->peer_tokens = loaded.peer_tokens;
  config->relay_tokens = loaded.relay_tokens;
  config->nodes = loaded.nodes;
  const std::scoped_lock lock(mutex_);
  config_ = std::move(config);
}

}  // namespace wovenline
