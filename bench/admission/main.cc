// Measures admission through the HTTP API of real control nodes, while 320 synthetic relays report their calls.
#include <absl/flags/flag.h>
#include <absl/flags/parse.h>
#include <fmt/format.h>

#include <csignal>

#include "admission_load.h"
#include "net/clocks.h"
#include "resource_usage.h"
#include "runtime/support/files.h"
#include "runtime/support/process_limits.h"

ABSL_FLAG(std::string, output, "admission.json", "The result file");
ABSL_FLAG(std::vector<std::string>, nodes, (std::vector<std::string>{"3", "5"}), "The cluster sizes to measure");
ABSL_FLAG(uint32_t, calls, 1'500'000, "The calls to hold");
ABSL_FLAG(uint32_t, sustained_seconds, 60, "The length of the sustained phase; etcd compacts every 10 s");
ABSL_FLAG(uint32_t, burst_seconds, 10, "The length of the burst");
ABSL_FLAG(std::string, settings, "", "Top-level TOML lines for each control node, such as 'threads = 8'");

namespace wovenline {
namespace {

using nlohmann::json;

constexpr size_t kRelaysPerRegion = 8;
// 1.5 million calls use half of this.
constexpr uint32_t kRelayCapacity = 20'000;
constexpr double kSustainedRate = 8000;
// Above the goal of 50,000, because the achieved rate is always a little below the offered one.
constexpr double kBurstRate = 55'000;

constexpr Duration kFailoverPhaseDuration = 5s;
constexpr Duration kCrashTime = 1s;

SyntheticMesh build_mesh() {
  SyntheticMesh mesh;
  for (size_t index = 0; index < kBenchRegionCount; ++index) {
    mesh.add_region(get_region_name(index), kRelaysPerRegion, kRelayCapacity);
    for (size_t other = 0; other < index; ++other)
      mesh.link_regions(get_region_name(index), get_region_name(other), 4ms * static_cast<int>(index - other), true);
  }
  return mesh;
}

double get_latency_ms(std::vector<RequestTiming> timings, double quantile) {
  const auto selected = timings.begin() + static_cast<ptrdiff_t>(quantile * (timings.size() - 1));
  std::nth_element(timings.begin(), selected, timings.end(),
                   [](const RequestTiming& first, const RequestTiming& second) {
                     return first.end_time - first.start_time < second.end_time - second.start_time;
                   });
  return to_milliseconds(selected->end_time - selected->start_time);
}

json summarize_phase(std::string_view name, const PhaseResult& result, json summary = {}) {
  summary["retries"] = result.retry_count;
  summary["failures"] = result.failure_count;
  for (const auto& [kind, timings] :
       {std::pair("admissions", &result.admissions), std::pair("releases", &result.releases)}) {
    if (timings->empty()) continue;
    summary[kind] = {{"count", timings->size()},
                     {"per_second", std::round(timings->size() / to_seconds(timings->back().end_time))},
                     {"p50_ms", get_latency_ms(*timings, 0.5)},
                     {"p99_ms", get_latency_ms(*timings, 0.99)},
                     {"max_ms", get_latency_ms(*timings, 1)}};
  }
  fmt::print("{}: {}\n", name, summary.dump());
  std::fflush(stdout);
  return summary;
}

// The longest time without an acknowledged admission, from the crash on.
Duration find_longest_gap(const std::vector<RequestTiming>& admissions) {
  Duration longest{};
  Duration previous = kCrashTime;
  for (const RequestTiming& timing : admissions) {
    longest = std::max(longest, timing.end_time - previous);
    previous = std::max(previous, timing.end_time);
  }
  return longest;
}

// Compares the listing of the cluster with what was acknowledged.
json audit_calls(ControlCluster& cluster, const CallPopulation& population) {
  std::vector<bool> missing = population.get_held_calls();
  size_t undeleted_count = 0;
  size_t abandoned_count = 0;
  for (json cursor = ""; !cursor.is_null();) {
    const json page =
        json::parse(cluster.send_until_decided("GET", "/v1/calls?limit=1000&cursor=" + cursor.get<std::string>()).body);
    for (const json& call : page.at("calls")) {
      const uint64_t number = parse_call_number(call.at("call_id"));
      if (number < missing.size() && missing[number]) {
        missing[number] = false;
      } else {
        ++(CallPopulation::is_abandoned(number) ? abandoned_count : undeleted_count);
      }
    }
    cursor = page.at("next_cursor");
  }
  return {{"lost_admissions", std::count(missing.begin(), missing.end(), true)},
          {"lost_releases", undeleted_count},
          {"abandoned_calls_not_yet_released", abandoned_count}};
}

json measure_cluster(size_t node_count) {
  fmt::print("{} nodes\n", node_count);
  CallPopulation population(kBenchRegionCount * kRelaysPerRegion);
  ControlCluster cluster({.node_count = node_count,
                          .settings = absl::GetFlag(FLAGS_settings),
                          .admission_settings = "idle_timeout_s = 20",
                          .mesh = build_mesh(),
                          .complete_report = [&](LoadReport& report) { population.complete_report(report); }});
  cluster.bootstrap_nodes();
  AdmissionLoad load(cluster, population);
  json run{{"nodes", node_count}};
  const auto measure_phase = [&](const char* name, const LoadPhase& phase) {
    const std::vector<NodeUsage> usage = read_usage(cluster);
    const Instant start_time = read_monotonic_clock();
    const PhaseResult result = load.run_phase(phase);
    run[name] =
        summarize_phase(name, result, compare_usage(usage, read_usage(cluster), read_monotonic_clock() - start_time));
  };
  // The extra calls make up for those that are abandoned.
  measure_phase("fill", {from_seconds(absl::GetFlag(FLAGS_calls) * 1.002 / kBurstRate), kBurstRate});
  measure_phase("sustained",
                {std::chrono::seconds(absl::GetFlag(FLAGS_sustained_seconds)), kSustainedRate, kSustainedRate});
  run["held_calls"] = population.get_held_count();
  measure_phase("burst", {std::chrono::seconds(absl::GetFlag(FLAGS_burst_seconds)), kBurstRate, kSustainedRate});
  for (const NodeUsage& usage : read_usage(cluster)) {
    run["peak_control_mib"] = std::max(run.value("peak_control_mib", 0.0), usage.peak_control_mib);
    run["peak_etcd_mib"] = std::max(run.value("peak_etcd_mib", 0.0), usage.peak_etcd_mib);
  }

  const size_t leader = cluster.wait_for_leader();
  std::jthread crash([&] {
    std::this_thread::sleep_for(kCrashTime);
    cluster.get_process(leader).send_signal(SIGKILL);
  });
  const PhaseResult failover = load.run_phase({kFailoverPhaseDuration, kSustainedRate, kSustainedRate});
  crash.join();
  run["failover"] = summarize_phase("failover", failover);
  run["leader_failover_ms"] = to_milliseconds(find_longest_gap(failover.admissions));

  cluster.kill_node(leader);
  const Instant restart_time = read_monotonic_clock();
  cluster.start_node(leader);
  cluster.wait_until_ready(300s);
  run["rejoin_ms"] = (read_monotonic_clock() - restart_time) / 1ms;

  // Afterwards every call comes from the disks.
  for (size_t node = 0; node < node_count; ++node) cluster.kill_node(node);
  const Instant cold_start_time = read_monotonic_clock();
  for (size_t node = 0; node < node_count; ++node) cluster.start_node(node);
  cluster.send_until_decided("GET", "/v1/calls?limit=1");
  run["cold_start_ms"] = (read_monotonic_clock() - cold_start_time) / 1ms;
  run.update(audit_calls(cluster, population));
  run["sustained_p99_ms"] = std::max(run["sustained"]["admissions"]["p99_ms"], run["sustained"]["releases"]["p99_ms"]);
  run["burst_per_second"] = run["burst"]["admissions"]["per_second"];
  return run;
}

// The top-level figures are the worst of all runs.
int run_benchmark() {
  raise_open_file_limit();
  json result{{"method", "real processes on one machine; synthetic load reports of 320 relays"},
              {"cores", std::thread::hardware_concurrency()}};
  for (const std::string& node_count : absl::GetFlag(FLAGS_nodes)) {
    const json run = measure_cluster(std::stoul(node_count));
    result["runs"].push_back(run);
    for (const char* key : {"held_calls", "burst_per_second"})
      result[key] = std::min(result.value(key, run[key]), run[key]);
    for (const char* key : {"sustained_p99_ms", "leader_failover_ms", "lost_admissions", "lost_releases",
                            "peak_control_mib", "peak_etcd_mib", "rejoin_ms", "cold_start_ms"}) {
      result[key] = std::max(result.value(key, run[key]), run[key]);
    }
  }
  write_file_atomically(absl::GetFlag(FLAGS_output), result.dump(2) + "\n");
  result.erase("runs");
  fmt::print("{}\n", result.dump(2));
  return result["lost_admissions"] == 0 && result["lost_releases"] == 0 ? 0 : 1;
}

}  // namespace
}  // namespace wovenline

int main(int argument_count, char** arguments) try {
  absl::ParseCommandLine(argument_count, arguments);
  return wovenline::run_benchmark();
} catch (const std::exception& error) {
  std::fprintf(stderr, "admission_bench: %s\n", error.what());
  return 1;
}
