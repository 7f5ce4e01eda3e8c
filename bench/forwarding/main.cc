// Usage: forwarding_peers coturn|bare SCENARIO OUTPUT_DIRECTORY
// Plays the scenario's calls through a peer's relays and the link emulator, and writes report.json with those fields
// of `wovenline run` that compare.py reads. Each caller uses the first relay of its region.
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

namespace wovenline {
namespace {

// Without handshakes or rate estimates, the peers need only their ports opened.
constexpr Duration kWarmup = 1s;

Duration read_cpu_time_at(Instant time, const std::list<ChildProcess>& processes) {
  std::this_thread::sleep_for(time - read_monotonic_clock());
  Duration total{};
  for (const ChildProcess& process : processes) {
    clockid_t clock_id{};
    if (clock_getcpuclockid(process.get_pid(), &clock_id) != 0) throw std::runtime_error("a peer's relay has exited");
    total += read_clock(clock_id);
  }
  return total;
}

nlohmann::json play_scenario(bool uses_coturn, const Scenario& scenario, const std::filesystem::path& directory) {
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
  const size_t port_count = uses_coturn ? callers.size() : 0;
  for (size_t index = 0; index < port_count; ++index) config.relay_udp_ports.push_back(kFirstAllocationPort + index);
  Emulator emulator(scenario, config);
  emulator.start_workers();

  std::list<ChildProcess> relays;
  for (RelayIndex relay = 0; relay < scenario.relays.size(); ++relay) {
    const SocketAddress address{addresses.get_listen_ip(relay), kLabRelayPort};
    relays.emplace_back(ChildProcessOptions{
        uses_coturn ? make_coturn_arguments(address, scenario.relay_worker_count, port_count, directory)
                    : std::vector<std::string>{get_executable_path(), "bare-relay", address.to_string()},
        directory / (scenario.relays[relay].name + ".log")});
  }
  uses_coturn ? connect_through_coturn(callers) : connect_through_bare_relays(callers);

  const Instant start_time = read_monotonic_clock() + kWarmup;
  const Instant end_time = start_time + scenario.duration;
  emulator.get_context().clock.set_start_time(start_time.time_since_epoch());
  auto playback = std::async(std::launch::async, [&] { return play_media(plan, callers, start_time, end_time); });
  const Duration start_cpu_time = read_cpu_time_at(start_time, relays);
  const double cpu_seconds = to_seconds(read_cpu_time_at(end_time, relays) - start_cpu_time);
  const PlaybackCounts counts = playback.get();

  nlohmann::json report{{"valid", counts.health.is_valid() && emulator.stop_workers().health.is_valid()},
                        {"cpu",
                         {{"relay_seconds", cpu_seconds},
                          {"calls_per_core", plan.calls.size() * to_seconds(scenario.duration) / cpu_seconds}}}};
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
  if ((mode != "coturn" && mode != "bare") || argument_count != 4) {
    throw InputError("usage: forwarding_peers coturn|bare SCENARIO OUTPUT_DIRECTORY");
  }
  raise_open_file_limit();
  const std::filesystem::path directory = std::filesystem::absolute(arguments[3]);
  std::filesystem::create_directories(directory);
  write_file_atomically(directory / "report.json",
                        play_scenario(mode == "coturn", load_scenario(arguments[2]), directory).dump(2));
  return 0;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 2;
}
