#include "control_support/control_cluster.h"

#include <fmt/format.h>

#include <csignal>
#include <fstream>

#include "lab/emulator/process_tree.h"
#include "lab/scenario/scenario_parser.h"
#include "net/clocks.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "wire/load_report_codec.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// The emulator's scenario has one relay, which is node 0 of the address plan.
constexpr size_t kFirstControlIndex = 1;
constexpr size_t kLogTailSize = 3000;

// A zombie holds no file or socket, and whoever adopted it may never reap it.
bool is_process_alive(pid_t pid) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), status);
  if (status.empty()) return false;
  std::error_code error;
  const auto thread_count = std::distance(fs::directory_iterator(fmt::format("/proc/{}/task", pid), error), {});
  return status.find(") Z ") == std::string::npos || thread_count > 1;
}

fs::path get_saved_directory(const fs::path& data_directory) { return data_directory.string() + ".saved"; }

// Leaves out etcd's socket, which fs::copy rejects. Returns false if a file cannot be copied.
bool copy_data_directory(const fs::path& source, const fs::path& target) try {
  fs::create_directory(target);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(source)) {
    const fs::path path = target / entry.path().lexically_relative(source);
    if (entry.is_directory()) fs::create_directory(path);
    if (entry.is_regular_file()) fs::copy_file(entry, path);
  }
  return true;
} catch (const fs::filesystem_error&) {
  return false;
}

}  // namespace

ControlCluster::ControlCluster(ControlClusterOptions options)
    : options_(std::move(options)), processes_(options_.node_count) {
  SystemEntropy entropy;
  keys_.keys.push_back(generate_mesh_key(1, entropy));
  save_key_file(get_directory() / "mesh.keys", keys_);
  write_file_atomically(get_directory() / "api.token", kApiToken, {.is_private = true});
  for (size_t node = 0; node < options_.node_count; ++node) address_indexes_.push_back(node);
  HttpClientConfig client_config{.max_connections_per_origin = 512};
  if (options_.use_tls) {
    create_certificate();
    client_config.tls.ca_file = get_directory() / "node.pem";
  }
  client_.emplace(client_config);
  report_client_.emplace(client_config);
  if (options_.use_emulator) {
    scenario_ = parse_scenario(
        fmt::format("duration_s = 3600\nregions = [{{ name = 'a', relays = 1 }}]\nmesh.control_nodes = {}",
                    options_.node_count),
        "cluster.toml");
    emulator_.emplace(scenario_, EmulatorConfig{.addresses = reservation_.get_plan()});
    emulator_->get_context().clock.set_start_time(read_clock(CLOCK_MONOTONIC));
  }
  if (options_.mesh) {
    mesh_ = *options_.mesh;
  } else {
    mesh_.add_region("a", 2);
    mesh_.add_region("b", 2);
    mesh_.link_regions("a", "b", 30ms);
  }
  write_configs();
  for (size_t node = 0; node < options_.node_count; ++node) start_node(node);
  next_report_time_ = read_monotonic_clock();
  report_thread_.emplace([this] { return send_next_report(); });
}

// The etcd members must be gone before their directories and addresses are released.
ControlCluster::~ControlCluster() {
  report_thread_.reset();
  try {
    for (size_t node = 0; node < get_node_count(); ++node) {
      if (is_running(node)) kill_node(node);
    }
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
}

CommandResult ControlCluster::run_command(std::vector<std::string> arguments, size_t node) {
  arguments.insert(arguments.begin(), {WOVENLINE_BINARY, "control"});
  arguments.insert(arguments.end(), {"--config", get_directory() / (get_name(node) + ".toml")});
  const fs::path log_file = get_directory() / "command.log";
  fs::remove(log_file);
  ChildProcess process({.arguments = arguments, .log_file = log_file});
  return {process.wait_for_exit(200s).value_or(-1), read_file(log_file)};
}

void ControlCluster::bootstrap_nodes() {
  if (const CommandResult result = run_command({"bootstrap"}); result.exit_status != 0) {
    throw std::runtime_error(result.output + read_logs());
  }
  wait_until_ready();
  wait_until("the leader knows every relay",
             [&] { return fetch_status(wait_for_leader())["ready_relay_count"] == mesh_.get_relay_count(); });
}

void ControlCluster::start_node(size_t node) {
  const fs::path prefix = get_directory() / get_name(node);
  processes_[node] = std::make_unique<ChildProcess>(
      ChildProcessOptions{.arguments = {WOVENLINE_BINARY, "control", "--config", prefix.string() + ".toml"},
                          .log_file = prefix.string() + ".log",
                          .environment = options_.environment});
  if (emulator_) emulator_->get_stream_proxy().set_node_process(kFirstControlIndex + node, processes_[node]->get_pid());
}

void ControlCluster::kill_node(size_t node) {
  const std::vector<pid_t> pids = list_process_tree(processes_[node]->get_pid());
  processes_[node].reset();
  wait_until("etcd has died with its supervisor",
             [&] { return std::none_of(pids.begin(), pids.end(), is_process_alive); });
}

void ControlCluster::signal_node(size_t node, int signal_number) { killpg(processes_[node]->get_pid(), signal_number); }

void ControlCluster::partition_nodes(const std::vector<size_t>& minority, Duration duration) {
  std::array<json, 2> sides;
  for (size_t node = 0; node < get_node_count(); ++node)
    sides[std::count(minority.begin(), minority.end(), node)].push_back(get_name(node));
  const std::string event = fmt::format("[[events]]\nat_s = 0\nuntil_s = {}\naction = 'partition'\nsides = {}",
                                        to_seconds(duration), json(sides).dump());
  EmulatorContext& context = emulator_->get_context();
  context.add_events(parse_event_file(event, "events", scenario_),
                     context.clock.get_reading().to_scenario_time(read_monotonic_clock()));
}

void ControlCluster::rename_node(size_t node) {
  const std::scoped_lock lock(mesh_mutex_);
  address_indexes_[node] += get_node_count();
  write_configs();
}

void ControlCluster::save_disk(size_t node) {
  const fs::path saved = get_saved_directory(get_data_directory(node));
  // A file may be renamed or removed just as the node is paused.
  wait_until("the disk is copied", [&] {
    if (is_running(node)) signal_node(node, SIGSTOP);
    fs::remove_all(saved);
    const bool is_copied = copy_data_directory(get_data_directory(node), saved);
    if (is_running(node)) signal_node(node, SIGCONT);
    return is_copied;
  });
}

void ControlCluster::restore_saved_disk(size_t node) {
  erase_disk(node);
  if (!copy_data_directory(get_saved_directory(get_data_directory(node)), get_data_directory(node)))
    throw std::runtime_error("cannot restore the disk of " + get_name(node));
}

void ControlCluster::erase_disk(size_t node) { fs::remove_all(get_data_directory(node)); }

HttpResult ControlCluster::send_request(size_t node, const std::string& method, const std::string& target,
                                        const std::string& body, Duration timeout) {
  return client_->fetch_response(
      get_url(node), {method, target, {{"Authorization", fmt::format("Bearer {}", kApiToken)}}, body}, timeout);
}

HttpResponse ControlCluster::send_until_decided(const std::string& method, const std::string& target,
                                                const std::string& body) {
  HttpResult result;
  size_t node = 0;
  wait_until(fmt::format("{} {} is decided", method, target), [&] {
    result = send_request(node++ % get_node_count(), method, target, body, 3s);
    return result.response && !result.has_status(503);
  });
  return *result.response;
}

json ControlCluster::fetch_status(size_t node) {
  const HttpResult result = send_request(node, "GET", "/v1/status", "", 1s);
  return result.has_status(200) ? json::parse(result.response->body) : json::object();
}

void ControlCluster::wait_until(std::string_view goal, const std::function<bool()>& is_reached, Duration timeout) {
  for (const Instant deadline = read_monotonic_clock() + timeout; !is_reached(); std::this_thread::sleep_for(20ms)) {
    if (read_monotonic_clock() > deadline)
      throw std::runtime_error(fmt::format("timed out waiting until {}\n{}", goal, read_logs()));
  }
}

void ControlCluster::wait_until_ready(Duration timeout) {
  wait_until(
      "every running node is ready",
      [&] {
        for (size_t node = 0; node < get_node_count(); ++node) {
          if (is_running(node) && !send_request(node, "GET", "/readyz", "", 1s).has_status(200)) return false;
        }
        return true;
      },
      timeout);
}

size_t ControlCluster::wait_for_leader() {
  size_t node = 0;
  wait_until("a node is the leader", [&] { return fetch_status(++node % get_node_count()).value("is_leader", false); });
  return node % get_node_count();
}

void ControlCluster::modify_mesh(const std::function<void(SyntheticMesh&)>& modify) {
  const std::scoped_lock lock(mesh_mutex_);
  modify(mesh_);
}

void ControlCluster::disconnect_relays(size_t node, std::set<RelayId> relays) {
  const std::scoped_lock lock(mesh_mutex_);
  disconnected_relays_[node] = std::move(relays);
}

ControlUpdate ControlCluster::get_received_updates() {
  const std::scoped_lock lock(mesh_mutex_);
  return received_updates_;
}

std::string ControlCluster::get_url(size_t node) const { return format_url(get_listen_ip(node), kLabControlApiPort); }

std::string ControlCluster::get_admin_url(size_t node) const {
  return "http://" + SocketAddress{get_listen_ip(node), kLabMetricsPort}.to_string();
}

std::string ControlCluster::read_logs() const {
  std::string logs;
  for (size_t node = 0; node < get_node_count(); ++node) {
    const fs::path path = get_directory() / (get_name(node) + ".log");
    const std::string log = fs::exists(path) ? read_file(path, 1 << 30) : "";
    logs += fmt::format("--- {}\n{}", get_name(node), log.substr(log.size() - std::min(log.size(), kLogTailSize)));
  }
  return logs;
}

std::string ControlCluster::format_url(const IpAddress& ip, uint16_t port) const {
  return (options_.use_tls ? "https://" : "http://") + SocketAddress{ip, port}.to_string();
}

IpAddress ControlCluster::get_listen_ip(size_t node) const {
  return reservation_.get_plan().get_listen_ip(kFirstControlIndex + address_indexes_[node]);
}

// One self-signed certificate serves every node. etcd checks it against a peer's source address, which is 127.0.0.1.
void ControlCluster::create_certificate() {
  std::string names = "subjectAltName=IP:127.0.0.1";
  for (size_t node = 0; node < get_node_count(); ++node) names += ",IP:" + get_listen_ip(node).to_string();
  ChildProcess openssl(
      {.arguments = {"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes",
                     "-subj", "/CN=control", "-addext", names, "-keyout", get_directory() / "node.key", "-out",
                     get_directory() / "node.pem"},
       .log_file = get_directory() / "openssl.log"});
  if (openssl.wait_for_exit(60s) != 0) throw std::runtime_error(read_file(get_directory() / "openssl.log"));
}

void ControlCluster::write_configs() {
  std::string shared_tables = fmt::format("[admission]\n{}\n", options_.admission_settings);
  if (options_.use_tls)
    shared_tables += "[tls]\ncertificate_file = 'node.pem'\nkey_file = 'node.key'\nca_file = 'node.pem'\n";
  for (size_t node = 0; node < get_node_count(); ++node) {
    const IpAddress ip =
        emulator_ ? reservation_.get_plan().get_advertised_ip(kFirstControlIndex + node) : get_listen_ip(node);
    shared_tables += fmt::format("[[nodes]]\nname = '{}'\nurl = '{}'\netcd_peer_url = '{}'\n", get_name(node),
                                 format_url(ip, kLabControlApiPort), format_url(ip, kLabEtcdPeerPort));
  }
  for (size_t node = 0; node < get_node_count(); ++node) {
    write_file_atomically(
        get_directory() / (get_name(node) + ".toml"),
        fmt::format(R"(name = '{0}'
data_directory = '{9}'
mesh_key_file = 'mesh.keys'
api_token_file = 'api.token'
listen = '{1}:{2}'
admin_listen = '{1}:{3}'
{4}
[etcd]
client_listen = '{1}:{5}'
peer_listen = '{1}:{6}'
election_timeout_ms = {10}
{7}
{8})",
                    get_name(node), get_listen_ip(node).to_string(), kLabControlApiPort, kLabMetricsPort,
                    options_.settings, kUnusedClientPort, kLabEtcdPeerPort, options_.etcd_settings, shared_tables,
                    get_data_directory(node).string(), options_.election_timeout / 1ms));
  }
}

// The relays' reports are spread evenly over the interval.
Duration ControlCluster::send_next_report() {
  const std::scoped_lock lock(mesh_mutex_);
  const auto relay = static_cast<RelayId>(report_count_++ % mesh_.get_relay_count() + 1);
  if (std::optional<LoadReport> report = mesh_.build_report(relay)) {
    if (options_.complete_report) options_.complete_report(*report);
    const HttpRequest request{"POST",
                              std::string(kLoadReportPath),
                              {{"Authorization", "Bearer " + derive_load_report_token(keys_.get_active_key())}},
                              std::string(to_text(seal_load_report(*report, keys_)))};
    for (size_t node = 0; node < get_node_count(); ++node) {
      if (disconnected_relays_[node].contains(relay) || std::exchange(is_report_pending_[{relay, node}], true))
        continue;
      report_client_->send_request(get_url(node), request, 2s, [this, relay, node](const HttpResult& result) {
        const auto update = open_control_update(to_bytes(result.has_status(200) ? result.response->body : ""), keys_);
        const std::scoped_lock callback_lock(mesh_mutex_);
        is_report_pending_[{relay, node}] = false;
        if (!update) return;
        mesh_.get_report(relay).membership_version = update->membership_version;
        std::copy(update->revoked_calls.begin(), update->revoked_calls.end(),
                  std::back_inserter(received_updates_.revoked_calls));
        std::copy(update->rate_updates.begin(), update->rate_updates.end(),
                  std::back_inserter(received_updates_.rate_updates));
      });
    }
  }
  next_report_time_ += kLoadReportInterval / static_cast<int64_t>(mesh_.get_relay_count());
  return next_report_time_ - read_monotonic_clock();
}

std::string make_call_body(const std::string& first_region, const std::string& second_region, uint32_t video_kbit_s) {
  return fmt::format(R"({{"participants": [{{"id": "p1", "region": "{}", "video_kbit_s": [{}, 500]}}, )"
                     R"({{"id": "p2", "region": "{}", "video_kbit_s": []}}]}})",
                     first_region, video_kbit_s, second_region);
}

}  // namespace wovenline
