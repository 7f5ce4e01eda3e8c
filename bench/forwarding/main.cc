// Usage: forwarding_peers coturn|turn|bare SCENARIO OUTPUT_DIRECTORY SOFTIRQ_PID
// Plays the scenario's calls through a peer's relays and the link emulator, and writes report.json with those fields
// of `wovenline run` that compare.py reads. Each caller uses the first relay of its region. SOFTIRQ_PID is 0 on
// loopback.
#include <csignal>
#include <future>
#include <iostream>
#include <list>
#include <nlohmann/json.hpp>

#include "bare_peer.h"
#include "common/input_error.h"
#include "coturn_peer.h"
#include "lab/addressing/block_reservation.h"
#include "lab/emulator/emulator.h"
#include "lab/emulator/worker_estimate.h"
#include "lab/scenario/scenario_parser.h"
#include "media_player.h"
#include "net/clocks.h"
#include "net/poller.h"
#include "runtime/support/child_process.h"
#include "runtime/support/files.h"
#include "runtime/support/process_limits.h"
#include "turn_peer.h"

namespace wovenline {
namespace {

// Without handshakes or rate estimates, the peers need only their ports opened.
constexpr Duration kWarmup = 1s;

std::vector<Duration> read_cpu_times_at(Instant time, const std::vector<pid_t>& pids) {
  std::this_thread::sleep_for(time - read_monotonic_clock());
  std::vector<Duration> cpu_times;
  for (const pid_t pid : pids) {
    clockid_t clock_id{};
    if (clock_getcpuclockid(pid, &clock_id) != 0) throw std::runtime_error("a peer's relay has exited");
    cpu_times.push_back(read_clock(clock_id));
  }
  return cpu_times;
}

nlohmann::json play_scenario(std::string_view contender, const Scenario& scenario,
                             const std::filesystem::path& directory, pid_t softirq_pid) {
  const BlockReservation reservation;
  const AddressPlan& addresses = reservation.get_plan();
  const CallPlan plan = make_call_plan(scenario, scenario.seed);
  // The peers send several times as many kernel messages as the emulator's own estimate assumes.
  EmulatorConfig config{.addresses = addresses,
                        .worker_count = 2 * choose_worker_count(scenario, 1, std::thread::hardware_concurrency())};
  PlainCallers callers;
  for (CallerIndex index = 0; index < plan.get_caller_count(); ++index) {
    config.planned_callers.push_back(get_caller_endpoint(plan, index));
    const RelayIndex relay = scenario.regions[plan.get_caller(index).region_index].first_relay;
    callers.emplace_back(get_planned_caller_ip(index),
                         SocketAddress{addresses.get_advertised_ip(relay), kLabRelayPort});
  }
  const size_t port_count = contender == "coturn" ? callers.size() : 0;
  for (size_t index = 0; index < port_count; ++index) config.relay_udp_ports.push_back(kFirstAllocationPort + index);
  Emulator emulator(scenario, config);
  emulator.start_workers();

  std::list<ChildProcess> relays;
  for (RelayIndex relay = 0; relay < scenario.relays.size(); ++relay) {
    const SocketAddress address{addresses.get_listen_ip(relay), kLabRelayPort};
    std::vector<std::string> arguments{get_executable_path(), "bare-relay", address.to_string()};
    if (contender == "coturn")
      arguments = make_coturn_arguments(address, scenario.relay_worker_count, port_count, directory);
    if (contender == "turn") arguments = make_turn_relay_arguments(scenario, addresses, relay, directory);
    relays.emplace_back(ChildProcessOptions{arguments, directory / (scenario.relays[relay].name + ".log")});
  }
  if (contender == "coturn") connect_through_coturn(callers);
  if (contender == "turn") connect_through_turn_relays(addresses, callers);
  if (contender == "bare") connect_through_bare_relays(callers);

  const Instant start_time = read_monotonic_clock() + kWarmup;
  const Instant end_time = start_time + scenario.duration;
  emulator.get_context().clock.set_start_time(start_time.time_since_epoch());
  auto playback = std::async(std::launch::async, [&] { return play_media(plan, callers, start_time, end_time); });
  std::vector<pid_t> pids(relays.size());
  std::transform(relays.begin(), relays.end(), pids.begin(), [](const ChildProcess& relay) { return relay.get_pid(); });
  if (softirq_pid != 0) pids.push_back(softirq_pid);
  const std::vector<Duration> start_cpu_times = read_cpu_times_at(start_time, pids);
  const std::vector<Duration> end_cpu_times = read_cpu_times_at(end_time, pids);
  const auto get_cores = [&](size_t index) {
    return to_seconds(end_cpu_times[index] - start_cpu_times[index]) / to_seconds(scenario.duration);
  };
  const PlaybackCounts counts = playback.get();

  nlohmann::json report{{"valid", counts.health.is_valid() && emulator.stop_workers().health.is_valid()},
                        {"softirq_cores", softirq_pid != 0 ? get_cores(relays.size()) : 0}};
  for (size_t index = 0; index < relays.size(); ++index)
    report["relay_cores"][scenario.relays[index].name] = get_cores(index);
  for (const Layer layer : kAllLayers) {
    const uint64_t offered = counts.offered[to_index(layer)];
    report[std::string(get_layer_name(layer))] = {
        {"offered", offered}, {"on_time_percent", 100.0 * counts.on_time[to_index(layer)] / offered}};
  }
  report["audio"]["latency_p50_ms"] = counts.audio_latency.get_percentile_ms(50).value_or(NAN);
  report["audio"]["latency_p99_ms"] = counts.audio_latency.get_percentile_ms(99).value_or(NAN);
  return report;
}

}  // namespace
}  // namespace wovenline

int main(int argument_count, char** arguments) try {
  using namespace wovenline;
  const std::string mode = argument_count > 1 ? arguments[1] : "";
  if (mode == "bare-relay" && argument_count == 3) run_bare_relay(SocketAddress::parse_text(arguments[2]).value());
  if ((mode != "coturn" && mode != "turn" && mode != "bare") || argument_count != 5) {
    throw InputError("usage: forwarding_peers coturn|turn|bare SCENARIO OUTPUT_DIRECTORY SOFTIRQ_PID");
  }
  raise_open_file_limit();
  const std::filesystem::path directory = std::filesystem::absolute(arguments[3]);
  std::filesystem::create_directories(directory);
  write_file_atomically(directory / "report.json",
                        play_scenario(mode, load_scenario(arguments[2]), directory, std::stoi(arguments[4])).dump(2));
  return 0;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 2;
}
