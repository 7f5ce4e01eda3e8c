#include "runtime/operator/host_list.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "relay/relay_config.h"
#include "runtime/support/toml_table.h"

namespace wovenline {
namespace {

constexpr uint16_t kDefaultRelayPort = 7000;

std::vector<IpAddress> read_ips(const TomlTable& table, std::string_view key) {
  std::vector<IpAddress> ips;
  for (const std::string& text : table.get_strings(key)) {
    const std::optional<IpAddress> ip = IpAddress::parse_text(text);
    if (!ip) table.reject_value(key, "must be an IP address without a port");
    ips.push_back(*ip);
  }
  return ips;
}

std::string read_host_name(const TomlTable& table) {
  std::string name = table.get_string("name");
  const auto is_allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '-' || letter == '.' || letter == '_';
  };
  if (name.empty() || name.size() > kMaxNameSize || !absl::ascii_isalnum(name[0]) ||
      !std::ranges::all_of(name, is_allowed)) {
    table.reject_value("name",
                       "must have 1 to 64 letters, digits or characters of \"-._\", and start with a letter or digit");
  }
  return name;
}

HostEntry read_host(const TomlTable& table, size_t max_ip_count) {
  HostEntry host{
      .name = read_host_name(table), .ips = read_ips(table, "ip"), .listen_ips = read_ips(table, "listen_ip")};
  if (host.ips.empty() || host.ips.size() > max_ip_count ||
      (host.ips.size() == 2 && host.ips[0].is_ipv4() == host.ips[1].is_ipv4())) {
    table.reject_value("ip",
                       max_ip_count == 1 ? "must be one address" : "must be one address, or one of each IP family");
  }
  if (host.listen_ips.empty()) host.listen_ips = host.ips;
  for (size_t index = 0; index < host.ips.size(); ++index) {
    if (host.ips[index].is_unspecified())
      table.reject_value("ip", "must be an address that others can dial, not a wildcard");
    if (host.listen_ips.size() != host.ips.size() || host.listen_ips[index].is_ipv4() != host.ips[index].is_ipv4()) {
      table.reject_value("listen_ip", "must have one address of the same family for each address of ip");
    }
  }
  return host;
}

HostEntry read_control_host(const TomlTable& table) {
  HostEntry host = read_host(table, 1);
  host.source_ips = read_ips(table, "source_ips");
  if (std::ranges::any_of(host.source_ips, &IpAddress::is_unspecified))
    table.reject_value("source_ips", "must list the addresses that other nodes see, not a wildcard");
  return host;
}

std::string normalize_region(std::string region) {
  while (!region.empty() && (absl::ascii_ispunct(region.back()) || absl::ascii_isspace(region.back())))
    region.pop_back();
  return absl::AsciiStrToLower(region);
}

HostEntry add_relay_settings(const TomlTable& table, HostEntry host) {
  host.region = table.get_string("region");
  if (host.region.empty() || host.region.size() > kMaxNameSize) table.reject_value("region", "must have 1 to 64 bytes");
  host.port = table.get_integer("port", 1, UINT16_MAX, kDefaultRelayPort);
  host.worker_count = table.get_integer("workers", 1, kMaxWorkerCount, 1);
  if (table.has_key("capacity_callers"))
    host.capacity_callers = table.get_integer("capacity_callers", 0, kMaxCapacityCallers);
  return host;
}

}  // namespace

HostList load_host_list(const std::filesystem::path& path) {
  const TomlTable root = TomlTable::load_file(path);
  HostList hosts;
  std::set<std::string> names;
  const auto add_host = [&](const TomlTable& table, const HostEntry& host, std::vector<HostEntry>& list) {
    if (!names.insert(host.name).second) table.reject_value("name", "is the name of another node");
    for (const HostEntry& other : list) {
      if (std::find_first_of(host.ips.begin(), host.ips.end(), other.ips.begin(), other.ips.end()) != host.ips.end()) {
        table.reject_value("ip", "is also the address of " + other.name + "; a host runs one node of each kind");
      }
      if (host.region != other.region && normalize_region(host.region) == normalize_region(other.region)) {
        table.reject_value("region",
                           "differs only in letter case or final punctuation from the region of " + other.name);
      }
    }
    list.push_back(host);
  };
  for (const TomlTable& table : root.get_tables("relays"))
    add_host(table, add_relay_settings(table, read_host(table, 2)), hosts.relays);
  for (const TomlTable& table : root.get_tables("relay_groups"))
    add_host(table, add_relay_settings(table, {read_host_name(table)}), hosts.relay_groups);
  for (const TomlTable& table : root.get_tables("controls")) add_host(table, read_control_host(table), hosts.controls);
  root.reject_unknown_keys();
  if (hosts.relays.empty() && hosts.relay_groups.empty())
    root.reject_value("relays", "must list at least one relay, unless there are [[relay_groups]]");
  if (const size_t count = hosts.controls.size(); count != 1 && count != 3 && count != 5) {
    root.reject_value("controls", "must list 3 or 5 control nodes, or 1 for a trial");
  }
  return hosts;
}

}  // namespace wovenline
