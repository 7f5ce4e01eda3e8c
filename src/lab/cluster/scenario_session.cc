#include "lab/cluster/scenario_session.h"

#include <fmt/core.h>
#include <unistd.h>

#include <iostream>

#include "lab/addressing/http_endpoints.h"
#include "runtime/support/process_limits.h"

namespace wovenline {
namespace {

constexpr Duration kMaxSleepDuration = 20ms;
constexpr Duration kTerminalProgressInterval = 250ms;
constexpr Duration kLogProgressInterval = 5s;
// A caller costs the load generator about twice what it costs a relay.
constexpr double kLoadCoreShareWithoutEmulator = 0.7;
// Returns to the start of the terminal's line and erases it.
constexpr std::string_view kEraseLine = "\r\033[K";

LoadConfig make_load_config(const Cluster& cluster, const ClusterOptions& options) {
  const MachineLayout& layout = cluster.get_layout();
  const MachineIndex local_machine = layout.get_local_index();
  const std::vector<MachineIndex>& requesters = layout.get_caller_machines();
  LoadConfig config{.control_urls = cluster.get_control_urls(),
                    .api_token = cluster.get_api_token(),
                    .backend_ip = cluster.get_addresses().get_service_ip(),
                    .start_time = std::chrono::steady_clock::time_point(cluster.get_start_time().time_since_epoch()),
                    .endless = options.is_endless,
                    .share_index = static_cast<size_t>(std::find(requesters.begin(), requesters.end(), local_machine) -
                                                       requesters.begin()),
                    .share_count = requesters.size(),
                    .player_count = requesters.size()};
  if (options.multiplexes_callers) config.caller_stream_name = cluster.get_addresses().get_caller_stream_name();
  if (options.bypasses_emulator) config.max_core_share = kLoadCoreShareWithoutEmulator;
  if (layout.get_attached_caller_machines().empty()) return config;
  config.player_count = layout.get_attached_caller_machines().size();
  if (layout.has_attached_callers(local_machine))
    config.handover_address = layout.get_address(local_machine, MachinePort::kCallHandover);
  for (RelayIndex relay = 0; relay < cluster.get_scenario().relays.size(); ++relay) {
    const MachineIndex machine = layout.get_node_machine(relay);
    const SocketAddress address = layout.get_address(machine, MachinePort::kCallHandover);
    const bool takes_calls = machine != local_machine && layout.has_attached_callers(machine);
    config.handover_urls.push_back(takes_calls ? format_http_url(address.ip, address.port) : "");
  }
  return config;
}

}  // namespace

ScenarioSession::ScenarioSession(const Scenario& scenario, const CallPlan& plan, const ClusterOptions& options,
                                 InterruptibleWaiter& waiter)
    : waiter_(waiter),
      is_endless_(options.is_endless),
      has_terminal_(isatty(STDERR_FILENO) != 0),
      cluster_(scenario, options, waiter),
      player_(cluster_, [this](const std::string& line) { print_line(line); }) {
  reserve_file_descriptors();
  cluster_.start_warmup();
  if (!is_endless_) player_.add_events(scenario.events, 0us);
  load_ = std::async(std::launch::async, [this, &plan, config = make_load_config(cluster_, options)] {
    return run_load(plan, config, stop_requested_, progress_);
  });
}

ScenarioSession::~ScenarioSession() {
  stop_requested_ = true;
  if (load_.valid()) load_.wait();
  if (has_terminal_) std::cerr << kEraseLine;
}

void ScenarioSession::run_once(Duration limit) {
  player_.play_due_steps();
  cluster_.supervise_processes();
  if (!is_endless_) print_progress();
  const Duration now = cluster_.get_scenario_time();
  waiter_.sleep_for(std::min({limit, player_.get_next_step_time().value_or(limit), now + kMaxSleepDuration}) - now);
}

bool ScenarioSession::has_load_ended() const {
  return load_.valid() && load_.wait_for(0s) == std::future_status::ready;
}

void ScenarioSession::print_progress() {
  const Duration now = cluster_.get_scenario_time();
  if (now < next_progress_time_) return;
  next_progress_time_ = now + (has_terminal_ ? kTerminalProgressInterval : kLogProgressInterval);
  const double duration_s = to_seconds(cluster_.get_scenario().duration);
  const std::string text = fmt::format(
      "{}: {} calls admitted, {} refused, {} audio packets delivered",
      now < 0us ? "warm-up" : fmt::format("{:.0f} of {:g} s", std::min(to_seconds(now), duration_s), duration_s),
      progress_.admitted_calls.load(), progress_.refused_calls.load(), progress_.delivered_audio.load());
  std::cerr << (has_terminal_ ? std::string(kEraseLine) + text : text + "\n");
}

void ScenarioSession::print_line(const std::string& text) const {
  std::cerr << fmt::format("{}{:.1f} s: {}\n", has_terminal_ ? kEraseLine : "",
                           to_seconds(cluster_.get_scenario_time()), text);
}

}  // namespace wovenline
