#include "runtime/operator/mesh_initializer.h"

#include <absl/strings/str_join.h>

#include <map>

#include "common/input_error.h"
#include "runtime/operator/certificates.h"
#include "runtime/operator/config_output.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "runtime/support/toml_table.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;

// The ports of docs/deployment.md.
constexpr uint16_t kControlApiPort = 7401;
constexpr uint16_t kControlAdminPort = 7402;
constexpr uint16_t kEtcdPeerPort = 7404;
constexpr uint16_t kRelayAdminPort = 7501;
constexpr WriteOptions kSecretFile{.is_private = true, .is_durable = true};
constexpr WriteOptions kPublicFile{.is_durable = true};

std::string format_https_url(const HostEntry& host, uint16_t port) {
  return "https://" + SocketAddress{host.ips[0], port}.to_string();
}

// Nodes with loopback addresses share one machine, so each keeps its private ports on its own address.
std::string format_private_address(const HostEntry& host, uint16_t port) {
  return SocketAddress{host.ips[0].is_loopback() ? host.ips[0] : IpAddress::from_ipv4(0x7f000001), port}.to_string();
}

InlineVector<SocketAddress, 2> add_port(const std::vector<IpAddress>& ips, uint16_t port) {
  InlineVector<SocketAddress, 2> addresses;
  for (const IpAddress& ip : ips) addresses.push_back({ip, port});
  return addresses;
}

toml::table load_toml_file(const fs::path& path) { return toml::parse(TomlTable::load_file(path).format_text()); }

// Applies the differences between previous and next to config, and adds the keys that this changes to changed_keys.
void merge_changes(const toml::table& previous, const toml::table& next, toml::table& config,
                   std::vector<std::string>& changed_keys) {
  const auto is_equal = [](toml::node_view<const toml::node> first, const toml::node& second) {
    return first && toml::array(first) == toml::array(toml::node_view(second));
  };
  for (const auto& [key, value] : next) {
    if (value.is_table() && previous[key].is_table() && config[key].is_table()) {
      merge_changes(*previous[key].as_table(), *value.as_table(), *config[key].as_table(), changed_keys);
    } else if (!is_equal(previous[key], value) && !is_equal(std::as_const(config)[key], value)) {
      config.insert_or_assign(key, value);
      changed_keys.emplace_back(key.str());
    }
  }
  for (const auto& [key, value] : previous) {
    if (!next.contains(key) && config.erase(key) > 0) changed_keys.emplace_back(key.str());
  }
}

// For a directory without a record of the previous run, where any setting of the host list may have changed.
toml::table remove_listed_settings(toml::table config) {
  for (const char* key : {"region", "listen", "advertise", "control_urls", "capacity_callers", "nodes"})
    config.erase(key);
  if (config["workers"] != 1) config.erase("workers");
  if (toml::table* etcd = config["etcd"].as_table()) etcd->erase("peer_listen");
  return config;
}

bool has_certificate_for_ips(const fs::path& node_directory, const std::vector<IpAddress>& ips) {
  const fs::path path = node_directory / "control.pem";
  return fs::exists(path) &&
         std::ranges::all_of(ips, [&](const IpAddress& ip) { return is_certificate_for_host(path, ip.to_string()); });
}

class MeshInitializer {
 public:
  MeshInitializer(const HostList& hosts, fs::path root, std::ostream& output)
      : hosts_(hosts), root_(std::move(root)), output_(output) {}

  void write_files() {
    std::error_code error;
    fs::create_directories(root_ / "nodes", error);
    if (error) throw InputError("cannot create the directory " + root_.string() + ": " + error.message());
    write_secrets();
    create_output_directory(root_ / "generated");
    const std::vector<RelayContact> members = assign_relay_ids();
    write_members_file(root_ / "members.toml", members);
    write_toml_file(
        root_ / "operator.toml",
        toml::table{{"control_urls", list_control_urls()}, {"api_token_file", "api.token"}, {"ca_file", "ca.pem"}});
    for (const HostEntry& host : hosts_.controls) write_control_files(host);
    for (size_t index = 0; index < members.size(); ++index)
      write_listed_relay_files(hosts_.relays[index], members[index]);
    for (const HostEntry& group : hosts_.relay_groups) write_relay_group_files(group);
  }

 private:
  // A new secret would lock the new nodes out of the running mesh.
  bool should_create(const std::string& name) const {
    if (fs::exists(root_ / name)) return false;
    if (fs::is_empty(root_ / "nodes")) return true;
    throw InputError((root_ / name).string() + " is missing, although nodes have been configured with it; restore it");
  }

  void write_secrets() const {
    for (const char* name : {"mesh.keys", "api.token", "ca.key"}) {
      if (fs::exists(root_ / name)) require_private_file(root_ / name);
    }
    SystemEntropy entropy;
    if (should_create("mesh.keys")) save_key_file(root_ / "mesh.keys", {{generate_mesh_key(1, entropy)}});
    if (should_create("api.token"))
      write_file_atomically(root_ / "api.token", generate_api_token() + "\n", kSecretFile);
    if (!should_create("ca.pem")) return;
    const CertifiedKey authority = create_authority();
    write_file_atomically(root_ / "ca.key", authority.private_key, kSecretFile);
    write_file_atomically(root_ / "ca.pem", authority.certificate, kPublicFile);
  }

  // The records and directories of removed relays count too, so that an ID is never given to another relay.
  std::vector<RelayContact> assign_relay_ids() const {
    std::map<std::string, RelayId> existing_ids;
    int64_t last_id = 0;
    const auto record_id = [&](const std::string& name, const TomlTable& config) {
      // A relay group and a control node have none.
      if (!config.has_key("id")) return;
      existing_ids[name] = config.get_integer("id", 1, UINT16_MAX);
      last_id = std::max<int64_t>(last_id, existing_ids[name]);
    };
    for (const fs::path& path : fs::directory_iterator(root_ / "generated")) {
      if (path.extension() == ".toml") record_id(path.stem(), TomlTable::load_file(path));
    }
    for (const fs::path& directory : fs::directory_iterator(root_ / "nodes")) {
      if (fs::exists(directory / "relay.toml"))
        record_id(directory.filename(), TomlTable::load_file(directory / "relay.toml"));
    }
    std::vector<RelayContact> members;
    for (const HostEntry& host : hosts_.relays) {
      const int64_t id = existing_ids.contains(host.name) ? existing_ids[host.name] : ++last_id;
      if (id > UINT16_MAX) throw InputError("no relay ID up to 65535 is left for " + host.name);
      members.push_back({static_cast<RelayId>(id), host.name, host.region, add_port(host.ips, host.port)});
    }
    return members;
  }

  toml::array list_control_urls() const {
    toml::array urls;
    for (const HostEntry& host : hosts_.controls) urls.push_back(format_https_url(host, kControlApiPort));
    return urls;
  }

  fs::path make_node_directory(const HostEntry& host) const {
    fs::path directory = root_ / "nodes" / host.name;
    fs::create_directory(directory);
    copy_shared_file("mesh.keys", directory, kSecretFile);
    copy_shared_file("ca.pem", directory, kPublicFile);
    return directory;
  }

  void copy_shared_file(const std::string& name, const fs::path& directory, WriteOptions options) const {
    write_file_atomically(directory / name, read_file(root_ / name), options);
  }

  // An operator may have edited the file, so only what differs from the previous run's output is applied to it.
  // prepare_change runs before the file changes, so that the next run repeats it after a failure.
  void update_config(
      const HostEntry& host, const fs::path& path, const toml::table& generated,
      const std::function<void()>& prepare_change = [] {}) {
    const fs::path record_path = root_ / "generated" / (host.name + ".toml");
    const bool exists = fs::exists(path);
    toml::table config = exists ? load_toml_file(path) : generated;
    std::vector<std::string> changed_keys;
    merge_changes(fs::exists(record_path) ? load_toml_file(record_path) : remove_listed_settings(generated), generated,
                  config, changed_keys);
    const bool has_changed = !exists || !changed_keys.empty();
    if (has_changed) prepare_change();
    if (changed_keys.empty()) {
      output_ << (exists ? "kept  " : "wrote ") << path.string() << '\n';
    } else {
      write_file_atomically(path.string() + ".previous", read_file(path));
      // While a control node is being replaced, the restart of another one can end the quorum.
      const bool needs_only_reload = changed_keys == std::vector<std::string>{"nodes"};
      output_ << "changed " << path.string() << " (" << absl::StrJoin(changed_keys, ", ")
              << "); install the directory and " << (needs_only_reload ? "reload" : "restart") << " the node\n";
    }
    if (has_changed) write_toml_file(path, config);
    write_toml_file(record_path, generated);
  }

  void write_listed_relay_files(const HostEntry& host, const RelayContact& contact) {
    copy_shared_file("members.toml", make_node_directory(host), kPublicFile);
    toml::table config = make_identity_table(contact);
    config.insert("listen", make_address_array(add_port(host.listen_ips, host.port)));
    config.insert("advertise", make_address_array(contact.addresses));
    config.insert("admin_listen", format_private_address(host, kRelayAdminPort));
    config.insert("members_file", "members.toml");
    write_relay_config(host, std::move(config));
  }

  void write_relay_group_files(const HostEntry& group) {
    make_node_directory(group);
    const std::string port = std::to_string(group.port);
    write_relay_config(group, toml::table{{"region", group.region},
                                          {"listen", toml::array{"0.0.0.0:" + port}},
                                          {"advertise", toml::array{"${WOVENLINE_IP}:" + port}},
                                          {"admin_listen", "127.0.0.1:" + std::to_string(kRelayAdminPort)}});
  }

  void write_relay_config(const HostEntry& host, toml::table config) {
    config.insert("key_file", "mesh.keys");
    config.insert("control_urls", list_control_urls());
    config.insert("control_ca_file", "ca.pem");
    config.insert("workers", host.worker_count);
    if (host.capacity_callers) config.insert("capacity_callers", *host.capacity_callers);
    update_config(host, root_ / "nodes" / host.name / "relay.toml", config);
  }

  void write_control_certificate(const HostEntry& host, const fs::path& directory) const {
    // A command on the node's own host may dial its local address.
    std::vector<IpAddress> ips{host.ips[0]};
    if (host.ips[0].is_loopback()) ips.push_back(IpAddress::from_ipv4(0x7f000001));
    if (host.listen_ips != host.ips && !host.listen_ips[0].is_unspecified()) ips.push_back(host.listen_ips[0]);
    ips.insert(ips.end(), host.source_ips.begin(), host.source_ips.end());
    if (has_certificate_for_ips(directory, ips)) return;
    const CertifiedKey issued =
        issue_certificate({read_file(root_ / "ca.pem"), read_file(root_ / "ca.key")}, host.name, ips);
    write_file_atomically(directory / "control.key", issued.private_key, kSecretFile);
    write_file_atomically(directory / "control.pem", issued.certificate, kPublicFile);
  }

  void write_control_files(const HostEntry& host) {
    const fs::path directory = make_node_directory(host);
    copy_shared_file("api.token", directory, kSecretFile);
    copy_shared_file("operator.toml", directory, kPublicFile);
    toml::array nodes;
    for (const HostEntry& peer : hosts_.controls) {
      nodes.push_back(toml::table{{"name", peer.name},
                                  {"url", format_https_url(peer, kControlApiPort)},
                                  {"etcd_peer_url", format_https_url(peer, kEtcdPeerPort)}});
    }
    update_config(
        host, directory / "control.toml",
        toml::table{
            {"name", host.name},
            {"data_directory", host.ips[0].is_loopback() ? "data" : "/var/lib/wovenline/control"},
            {"mesh_key_file", "mesh.keys"},
            {"api_token_file", "api.token"},
            {"listen", SocketAddress{host.listen_ips[0], kControlApiPort}.to_string()},
            {"admin_listen", format_private_address(host, kControlAdminPort)},
            {"tls",
             toml::table{{"certificate_file", "control.pem"}, {"key_file", "control.key"}, {"ca_file", "ca.pem"}}},
            {"etcd", toml::table{{"peer_listen", SocketAddress{host.listen_ips[0], kEtcdPeerPort}.to_string()}}},
            {"nodes", std::move(nodes)}},
        [&] { write_control_certificate(host, directory); });
    if (!fs::exists(directory / "control.pem")) write_control_certificate(host, directory);
    // A change of source_ips changes no key of control.toml.
    if (has_certificate_for_ips(directory, host.source_ips)) return;
    write_control_certificate(host, directory);
    output_ << "changed " << (directory / "control.pem").string()
            << " (source_ips); install the directory and restart the node\n";
  }

  const HostList& hosts_;
  fs::path root_;
  std::ostream& output_;
};

}  // namespace

void initialize_mesh(const HostList& hosts, const fs::path& output_directory, std::ostream& output) {
  MeshInitializer(hosts, output_directory, output).write_files();
}

}  // namespace wovenline
