#include "lab/load/load_generator.h"

#include <deque>
#include <thread>

#include "lab/addressing/machine_layout.h"
#include "lab/load/admission_driver.h"
#include "lab/load/call_handover.h"
#include "lab/load/media_worker.h"
#include "runtime/support/process_limits.h"

namespace wovenline {
namespace {

// A frame costs about 25 us in system calls of its sender and receiver, so this keeps a thread under half busy.
constexpr double kFramesPerSecondPerThread = 15'000;
// How soon a stop request or a worker's error is noticed.
constexpr Duration kStopCheckInterval = 50ms;

size_t choose_thread_count(const CallPlan& plan, const LoadConfig& config) {
  if (config.thread_count != 0) return config.thread_count;
  std::vector<uint32_t> slot_counts(plan.profiles.size());
  for (const PlannedCall& call : plan.calls) {
    slot_counts[call.group_index] = std::max(slot_counts[call.group_index], call.slot + 1);
  }
  double frames_per_second = 0;
  for (size_t group = 0; group < plan.profiles.size(); ++group) {
    const MediaProfile& profile = plan.profiles[group];
    frames_per_second += 2.0 * slot_counts[group] * profile.rate_multiplier *
                         (profile.get_audio_packets_per_second() + kVideoFramesPerSecond * profile.video_kbit_s.size());
  }
  const auto max_thread_count =
      static_cast<size_t>(std::max(1.0, config.max_core_share * std::thread::hardware_concurrency()));
  return std::min(
      1 + static_cast<size_t>(frames_per_second * estimate_peak_share(config.player_count) / kFramesPerSecondPerThread),
      max_thread_count);
}

}  // namespace

RunRecord run_load(const CallPlan& plan, const LoadConfig& config, const std::atomic<bool>& stop_requested,
                   LoadProgress& progress) {
  if (config.control_urls.empty() || config.share_index > config.share_count) {
    throw std::invalid_argument("LoadConfig needs a control URL, and share_index of at most share_count");
  }
  raise_open_file_limit();
  RunRecord record(plan);
  const LoadContext context{plan, config, record, progress};
  std::deque<MediaWorker> workers;
  for (size_t count = choose_thread_count(plan, config); count > 0; --count) workers.emplace_back(context);

  size_t started_count = 0;
  std::optional<CallHandover> handover;
  handover.emplace(context,
                   [&](AdmittedCall call) { workers[started_count++ % workers.size()].add_call(std::move(call)); });
  AdmissionDriver admissions(context, [&](AdmittedCall call) { handover->start_call(std::move(call)); });

  const auto is_running = [&] {
    return !stop_requested && std::none_of(workers.begin(), workers.end(), std::mem_fn(&MediaWorker::has_stopped));
  };
  while (is_running() && (config.endless || admissions.has_open_requests() || context.read_time() < plan.duration)) {
    admissions.process_requests(kStopCheckInterval);
    handover->require_success();
  }
  handover.reset();
  for (MediaWorker& worker : workers) record.load_health.merge_health(worker.stop_worker());
  return record;
}

}  // namespace wovenline
