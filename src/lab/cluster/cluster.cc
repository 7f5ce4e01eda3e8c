#include "lab/cluster/cluster.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <iostream>

#include "common/input_error.h"
#include "lab/addressing/http_endpoints.h"
#include "lab/cluster/readiness.h"
#include "lab/network/network_state.h"
#include "net/udp_socket.h"
#include "runtime/http/server_proof.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Far above the seconds that 320 relays need on a busy machine.
constexpr Duration kStartTimeout = 120s;
// A mesh whose links lose so much that it never settles is measured as it is.
constexpr Duration kConvergenceTimeout = 30s;
constexpr Duration kReadinessInterval = 200ms;
constexpr Duration kNodeCheckInterval = 100ms;
// Time for every machine to learn the start and to set up its callers.
constexpr Duration kStartMargin = 200ms;
// Relays are given a new clock offset only when it has changed by this much.
constexpr Duration kClockOffsetTolerance = 250us;
// With more relay threads than cores, equal shares would starve the emulator, through which all of them send.
// See journal/emulator.md.
constexpr int kOversubscribedRelayNiceness = 10;

bool needs_old_disks(const Scenario& scenario) {
  return std::any_of(scenario.events.begin(), scenario.events.end(),
                     [](const Event& event) { return event.disk == DiskState::kOld; });
}

void warn_of_small_socket_buffers() {
  const size_t expected_size = UdpSocketOptions{}.buffer_size;
  if (size_t size = 0; std::ifstream("/proc/sys/net/core/rmem_max") >> size && size < expected_size) {
    std::cerr << "note: net.core.rmem_max is " << size << "; with hundreds of calls, raise it to " << expected_size
              << " or the lab loses packets by itself\n";
  }
}

// Equal on machines that were given the same program, scenario, seed and machines.
std::string describe_run(const Scenario& scenario, const ClusterOptions& options) {
  const auto hash_file = [](const std::filesystem::path& path) {
    return std::to_string(std::hash<std::string>()(read_file(path, SIZE_MAX / 2)));
  };
  std::string description = "program " + hash_file(get_executable_path()) + ", scenario " +
                            hash_file(options.scenario_file) + ", seed " + std::to_string(scenario.seed) +
                            ", machines " + absl::StrJoin(options.machines, ",");
  for (const std::string& path : scenario.list_referenced_files())
    description += (path == scenario.rtt_matrix_path ? ", rtt_matrix " : ", trace ") + hash_file(path);
  return description;
}

// The emulator reads path again. A path through a file descriptor, such as /dev/stdin, names another file there.
void require_shared_file(const std::string& path) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_MAGICLINKS};
  const auto descriptor = static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof(how)));
  if (descriptor >= 0) close(descriptor);
  if ((descriptor < 0 && errno == ELOOP) || !std::filesystem::is_regular_file(path))
    throw InputError(path + " must be the name of a regular file, because the emulator reads it again");
}

}  // namespace

Cluster::Cluster(const Scenario& scenario, const ClusterOptions& options, InterruptibleWaiter& waiter)
    : scenario_(scenario),
      waiter_(waiter),
      layout_(scenario, options.machines, options.machine_index),
      directory_(options.directory, scenario),
      machines_(layout_, waiter),
      nodes_(get_node_count(scenario)) {
  if (nodes_.size() > AddressPlan::kRangeSize || scenario.regions.size() > AddressPlan::kRangeSize) {
    throw InputError("a cluster of processes has at most " + std::to_string(AddressPlan::kRangeSize) +
                     " nodes and regions");
  }
  require_shared_file(options.scenario_file);
  std::ranges::for_each(scenario.list_referenced_files(), require_shared_file);
  reject_simulation_only_events(scenario.events);
  warn_of_small_socket_buffers();
  agree_on_setup(options);
  directory_.write_configuration(get_addresses(), secrets_, options.bypasses_emulator);
  control_monitor_.emplace(get_control_urls(), secrets_.api_token);
  start_emulator(options);
  start_nodes();
  machines_.wait_at_barrier("nodes");
  if (find_node(get_control_node_index(scenario, 0)) != nullptr) bootstrap_control_nodes();
  wait_for_control_nodes();
  if (options.is_endless || needs_old_disks(scenario)) save_old_disks();
  wait_for_relays();
  machines_.wait_at_barrier("relays");
  wait_for_control_nodes();
}

void Cluster::agree_on_setup(const ClusterOptions& options) {
  const std::string description = layout_.is_distributed() ? describe_run(scenario_, options) : "";
  json setup;
  if (machines_.is_coordinator()) {
    const ClusterSecrets secrets = generate_cluster_secrets();
    setup = {{"run", description},
             {"block", reservation_.emplace().get_plan().get_block()},
             {"key_id", secrets.mesh_key.id},
             {"key", secrets.mesh_key.secret},
             {"api_token", secrets.api_token}};
  }
  setup = json::parse(machines_.broadcast_value("setup", setup.dump()));
  if (setup["run"] != description) {
    throw InputError("machine 0 has " + setup["run"].get<std::string>() + ", but this machine has " + description);
  }
  if (!reservation_) reservation_.emplace(setup["block"].get<uint8_t>());
  secrets_ = {{setup["key_id"], setup["key"]}, setup["api_token"]};
}

void Cluster::start_emulator(const ClusterOptions& options) {
  emulator_.emplace(EmulatorOptions{.scenario_file = options.scenario_file,
                                    .seed = options.seed,
                                    .address_block = get_addresses().get_block(),
                                    .token_file = directory_.get_token_file(),
                                    .worker_count = options.emulator_worker_count,
                                    .is_endless = options.is_endless,
                                    .machines = options.machines,
                                    .machine_index = options.machine_index},
                    directory_.get_log_file("emulator"), waiter_);
  machines_.wait_at_barrier("emulators");
  emulator_->post_request("/workers", {{"expects_caller_streams", options.multiplexes_callers}});
}

void Cluster::start_nodes() {
  const size_t relay_thread_count =
      scenario_.relays.size() * scenario_.relay_worker_count / layout_.get_machine_count();
  const int relay_niceness =
      relay_thread_count > std::thread::hardware_concurrency() ? kOversubscribedRelayNiceness : 0;
  for (LabNodeIndex node = 0; node < nodes_.size(); ++node) {
    if (!layout_.is_local_node(node)) continue;
    const bool is_relay = node < scenario_.relays.size();
    const auto register_process = [this, node, is_relay](pid_t pid) {
      if (!is_relay) emulator_->post_request("/process", {{"node_index", node}, {"pid", pid}});
    };
    nodes_[node] = std::make_unique<NodeProcess>(
        directory_, NodeProcess::Config{node, is_relay, is_relay ? relay_niceness : 0, register_process,
                                        combine_hashes(scenario_.seed, node)});
  }
  supervise_processes();
}

void Cluster::apply_event(LabNodeIndex node, const Event& event, bool is_undo, double busiest_use) {
  if (!nodes_[node]) return;
  nodes_[node]->apply_event(event, is_undo, busiest_use);
  if (is_undo) nodes_[node]->start_if_due();
  update_black_hole(node);
}

// One request at a time, so that none overtakes another. A restarted relay has a new pid, and is told again.
void Cluster::update_black_hole(LabNodeIndex node) {
  const std::optional<pid_t> pid = nodes_[node] ? nodes_[node]->get_pid() : std::nullopt;
  BlackHoleState& state = black_holes_[node];
  if (!pid || state.has_pending_request) return;
  const bool is_enabled = nodes_[node]->is_black_hole();
  if (is_enabled == (state.enabled_pid == *pid)) return;
  state.has_pending_request = true;
  client_.send_request(get_admin_url(node), {"POST", is_enabled ? "/black_hole?enabled=1" : "/black_hole?enabled=0"},
                       kStartTimeout, [&state, enabled_pid = is_enabled ? *pid : 0](const HttpResult& result) {
                         if (result.response) state.enabled_pid = enabled_pid;
                         state.has_pending_request = false;
                       });
}

void Cluster::bootstrap_control_nodes() {
  const std::filesystem::path log_file = directory_.get_log_file("bootstrap");
  ChildProcess bootstrap({.arguments = {get_executable_path(), "control", "bootstrap", "--config",
                                        directory_.get_config_file(get_control_node_index(scenario_, 0))},
                          .log_file = log_file});
  wait_for_condition("the control cluster to be created", [&] { return !bootstrap.is_running(); });
  if (bootstrap.wait_for_exit(0us) != 0)
    throw std::runtime_error("`control bootstrap` failed" + read_log_tail(log_file));
}

void Cluster::wait_for_condition(const std::string& description, const std::function<bool()>& condition) {
  const auto check_condition = [&] {
    supervise_processes();
    if (!warnings_.empty()) throw std::runtime_error("a node failed while the cluster was starting");
    return condition();
  };
  if (!waiter_.wait_until(check_condition, kStartTimeout, kReadinessInterval)) {
    throw std::runtime_error("timed out waiting for " + description + "; the logs are in " +
                             directory_.get_root().string());
  }
}

void Cluster::wait_for_relays() {
  std::vector<std::string> urls;
  for (RelayIndex relay = 0; relay < scenario_.relays.size(); ++relay) {
    if (nodes_[relay]) urls.push_back(get_admin_url(relay));
  }
  wait_for_condition("the relays to be ready", [&] {
    const std::vector<json> replies = fetch_from_all(client_, urls, {.target = "/readyz"});
    return std::find(replies.begin(), replies.end(), nullptr) == replies.end();
  });
  ConvergenceDetector detector;
  const Instant end_time = read_monotonic_clock() + kConvergenceTimeout;
  wait_for_condition("routing to converge", [&] {
    const Instant now = read_monotonic_clock();
    return detector.observe_statuses(now, fetch_from_all(client_, urls, {.target = "/status"})) || now > end_time;
  });
}

// A relay that has no path to the control nodes never reports, so only those with one are waited for.
void Cluster::wait_for_control_nodes() {
  const NetworkState network(scenario_, {});
  HttpClient api_client({.create_challenge = make_api_challenge_factory(secrets_.api_token)});
  wait_for_condition("the control nodes to be ready and to hear from the relays", [&] {
    const std::optional<uint32_t> leader = get_leader_index();
    const std::vector<json> replies = fetch_from_all(client_, get_control_urls(), {.target = "/ready"});
    if (!leader || std::find(replies.begin(), replies.end(), nullptr) != replies.end()) return false;
    size_t expected_count = 0;
    for (RelayIndex relay = 0; relay < scenario_.relays.size(); ++relay) {
      expected_count +=
          network.get_stream_delay(Endpoint::for_relay(scenario_, relay), Endpoint::for_control(scenario_, *leader))
              .has_value();
    }
    const json status = fetch_from_all(api_client, {get_control_urls()[*leader]},
                                       {.target = "/v1/status", .headers = make_bearer_headers(secrets_.api_token)})[0];
    return status.is_object() && (expected_count == 0 || status.value("ready_relay_count", json()) >= expected_count);
  });
}

void Cluster::save_old_disks() {
  for (LabNodeIndex node = scenario_.relays.size(); node < nodes_.size(); ++node) {
    if (nodes_[node]) nodes_[node]->save_old_disk();
  }
}

void Cluster::start_warmup() {
  machines_.wait_at_barrier("ready");
  const Duration proposed_time = read_clock(CLOCK_MONOTONIC) + kStartMargin + scenario_.warmup;
  start_time_ = Duration{std::stoll(machines_.broadcast_value("start", std::to_string(proposed_time.count())))};
  emulator_->post_request("/clock", {{"start_time_us", start_time_.count()}});
}

void Cluster::align_clocks() {
  const ClockOffsets offsets = machines_.get_clock_offsets();
  if (offsets.monotonic != clock_offsets_.monotonic) {
    clock_offsets_.monotonic = offsets.monotonic;
    emulator_->post_request("/clock", {{"cluster_offset_us", offsets.monotonic.count()}});
  }
  if (std::chrono::abs(offsets.wall - clock_offsets_.wall) < kClockOffsetTolerance) return;
  clock_offsets_.wall = offsets.wall;
  for (const auto& node : nodes_) {
    if (node) node->set_machine_clock_offset(offsets.wall);
  }
}

void Cluster::supervise_processes() {
  // After the start, machine 0 names the leader for all.
  if (machines_.is_coordinator() || start_time_ == 0us) control_monitor_->poll_nodes();
  if (read_monotonic_clock() < next_node_check_time_) return;
  emulator_->require_running();
  align_clocks();
  for (LabNodeIndex node = 0; node < nodes_.size(); ++node) {
    if (const std::optional<int> status = nodes_[node] ? nodes_[node]->reconcile_process() : std::nullopt) {
      warnings_.push_back(get_node_name(scenario_, node) + " exited unexpectedly with status " +
                          std::to_string(*status));
      std::cerr << "warning: " << warnings_.back() << read_log_tail(directory_.get_log_file(node)) << '\n';
    }
    update_black_hole(node);
  }
  next_node_check_time_ = read_monotonic_clock() + kNodeCheckInterval;
}

// Another machine's nodes are reached through the emulator.
std::vector<std::string> Cluster::get_control_urls() const {
  std::vector<std::string> urls;
  for (LabNodeIndex node = scenario_.relays.size(); node < nodes_.size(); ++node) {
    const bool is_local = layout_.is_local_node(node);
    urls.push_back(format_http_url(
        is_local ? get_addresses().get_listen_ip(node) : get_addresses().get_advertised_ip(node), kLabControlApiPort));
  }
  return urls;
}

std::string Cluster::get_admin_url(LabNodeIndex node) const {
  return format_http_url(get_addresses().get_listen_ip(node), kLabMetricsPort);
}

}  // namespace wovenline
