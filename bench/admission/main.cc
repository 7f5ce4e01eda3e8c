// Measures admission through the HTTP API of real control nodes, while 320 synthetic relays report their calls.
#include <absl/flags/flag.h>
#include <absl/flags/parse.h>
#include <fmt/format.h>

#include <csignal>
#include <future>

#include "admission_load.h"
#include "event_reader.h"
#include "net/clocks.h"
#include "resource_usage.h"
#include "runtime/support/files.h"
#include "runtime/support/process_limits.h"

ABSL_FLAG(std::string, output, "admission.json", "The result file");
ABSL_FLAG(std::vector<std::string>, nodes, (std::vector<std::string>{"3", "5"}), "The cluster sizes to measure");
ABSL_FLAG(uint32_t, calls, 1'500'000, "The calls to hold");
ABSL_FLAG(uint32_t, sustained_seconds, 60, "The length of the sustained phase; etcd compacts every 10 s");
ABSL_FLAG(uint32_t, burst_seconds, 10, "The length of the burst");
ABSL_FLAG(uint32_t, event_seconds, 60, "How long a reader of the event stream is absent; 0 omits that run");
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

// As docs/call-records.md advises a backend.
constexpr Duration kEventPollInterval = 200ms;
// Twice the time within which a record follows its deletion.
constexpr Duration kEventTimeout = 30s;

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
  CallPopulation population(kBenchRegionCount * kRelaysPerRegion, /*reports_sessions=*/false);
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

uint64_t measure_directory_size(const std::filesystem::path& directory) {
  uint64_t size = 0;
  for (const auto& file : std::filesystem::directory_iterator(directory)) size += file.file_size();
  return size;
}

// Returns how long it took until the last record.
Duration read_remaining_events(EventReader& reader, size_t ended_call_count) {
  const Instant start_time = read_monotonic_clock();
  Instant progress_time = start_time;
  while (reader.get_record_count() < ended_call_count && read_monotonic_clock() - progress_time < kEventTimeout) {
    const size_t previous_count = reader.get_record_count();
    const bool has_more = reader.read_page();
    if (reader.get_record_count() > previous_count) progress_time = read_monotonic_clock();
    if (!has_more) std::this_thread::sleep_for(kEventPollInterval);
  }
  return progress_time - start_time;
}

// Calls end at kSustainedRate for duration. One reader follows the stream, and another starts only afterwards. Both
// begin on the leader, which crashes and restarts in the middle.
json measure_event_stream(Duration duration) {
  CallPopulation population(kBenchRegionCount * kRelaysPerRegion, /*reports_sessions=*/true);
  ControlCluster cluster({.settings = absl::GetFlag(FLAGS_settings),
                          .admission_settings = "idle_timeout_s = 3600",
                          .mesh = build_mesh(),
                          .complete_report = [&](LoadReport& report) { population.complete_report(report); }});
  cluster.bootstrap_nodes();
  AdmissionLoad load(cluster, population);
  load.run_phase({from_seconds(absl::GetFlag(FLAGS_calls) / kBurstRate), kBurstRate});
  EventReader live_reader(cluster);
  EventReader absent_reader(cluster);
  std::jthread reader_thread([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (!live_reader.read_page()) std::this_thread::sleep_for(kEventPollInterval);
    }
  });
  // A node ends with the thread that has started it, so this thread restarts the leader.
  auto phase = std::async(std::launch::async, [&] {
    return load.run_phase({duration, kSustainedRate, kSustainedRate});
  });
  std::this_thread::sleep_for(duration / 2);
  const size_t leader = cluster.wait_for_leader();
  cluster.kill_node(leader);
  cluster.start_node(leader);
  const PhaseResult result = phase.get();
  reader_thread = {};

  const size_t call_count = result.releases.size();
  const Duration delay = read_remaining_events(live_reader, call_count);
  const Duration backlog_duration = read_remaining_events(absent_reader, call_count);
  const auto event_directory = cluster.get_data_directory((leader + 1) % cluster.get_node_count()) / "events";
  return summarize_phase("event_stream", result,
                         {{"live_reader", live_reader.summarize_events(call_count)},
                          {"absent_reader", absent_reader.summarize_events(call_count)},
                          {"last_record_delay_ms", delay / 1ms},
                          {"backlog_records_per_second", std::round(call_count / to_seconds(backlog_duration))},
                          {"stored_bytes_per_call", measure_directory_size(event_directory) / call_count}});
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
  bool has_loss = result.value("lost_admissions", 0) > 0 || result.value("lost_releases", 0) > 0;
  if (const std::chrono::seconds duration(absl::GetFlag(FLAGS_event_seconds)); duration > 0s) {
    const json& stream = result["event_stream"] = measure_event_stream(duration);
    has_loss |= stream["live_reader"]["missing_records"] != 0 || stream["absent_reader"]["missing_records"] != 0;
  }
  write_file_atomically(absl::GetFlag(FLAGS_output), result.dump(2) + "\n");
  for (const char* key : {"runs", "event_stream"}) result.erase(key);
  fmt::print("{}\n", result.dump(2));
  return has_loss ? 1 : 0;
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
