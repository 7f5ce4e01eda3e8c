#include "routing/probe_scheduler.h"

#include <algorithm>

namespace wovenline {
namespace {

// A little under the 100 ms between every second tick of the selector, so a late tick skips no probe.
constexpr Duration kActiveProbeInterval = 90ms;
// Every fourth tick. Three probes still report a priority limit within its lifetime.
constexpr Duration kFullLinkProbeInterval = 190ms;
constexpr Duration kBackupProbeInterval = 1s;
// Above the jitter of a wired path.
constexpr Duration kMaxNormalOverdueTime = 20ms;

// Bounds the probes of the backups beyond their routine ones. A failover needs a burst of them, but on a narrow link a
// lasting alert would fill the link with probes and so sustain itself.
constexpr double kExtraProbesPerSecond = 4;
constexpr double kMaxExtraProbeCount = 24;
// Bounds the routine probes of all backups that cross a full region pair. A second bucket of the same rate is kept for
// failures, in which flows move only to a path that answers. It holds one probe for each path.
constexpr double kFullLinkProbesPerSecond = 1;
constexpr double kMaxFullLinkProbeCount = 3;
constexpr double kMaxFailureProbeCount = kMaxPathCount;
// An interruption makes every standby an ingress for a few reports. Such an ingress gets a third of those budgets.
constexpr double kTokensWithoutAudio = 3;

bool is_probe_due(Instant now, const CandidatePath& path, const CandidatePaths& candidates) {
  if (path.is_free() || !path.metrics.usable) return false;
  const Instant last_send_time = path.probes.get_last_send_time();
  if (path.is_healthy() && last_send_time < candidates.get_last_failure_time()) return true;
  const bool needs_confirmation = path.is_healthy()
                                      ? candidates.is_failing() || path.get_overdue_time(now) > kMaxNormalOverdueTime
                                      : now - path.failure_start < kFailureDuration;
  const Duration audio_interval = path.metrics.crosses_full_region_pair ? kFullLinkProbeInterval : kActiveProbeInterval;
  const Duration interval = needs_confirmation   ? kActiveProbeInterval
                            : path.carries_audio ? audio_interval
                                                 : kBackupProbeInterval;
  return now - last_send_time >= interval;
}

}  // namespace

bool ProbeScheduler::take_backup_tokens(Instant now, const CandidatePath& path, bool has_audio, bool is_failing) {
  const double token_count = has_audio ? 1 : kTokensWithoutAudio;
  if (path.metrics.crosses_full_region_pair) {
    return full_link_probe_bucket_.take_tokens(now, token_count, kFullLinkProbesPerSecond, kMaxFullLinkProbeCount) ||
           (is_failing &&
            failure_probe_bucket_.take_tokens(now, token_count, kFullLinkProbesPerSecond, kMaxFailureProbeCount));
  }
  return now - path.probes.get_last_send_time() >= kBackupProbeInterval ||
         extra_probe_bucket_.take_tokens(now, token_count, kExtraProbesPerSecond, kMaxExtraProbeCount);
}

ProbedPathList ProbeScheduler::take_due_probes(Instant now, CandidatePaths& candidates) {
  ProbedPathList due_paths;
  for (CandidatePath& path : candidates.get_paths()) {
    if (is_probe_due(now, path, candidates)) due_paths.push_back(&path);
  }
  // The path that has waited longest gets the next token.
  std::sort(due_paths.begin(), due_paths.end(), [](const CandidatePath* left, const CandidatePath* right) {
    return std::pair(left->probes.get_last_send_time(), left) < std::pair(right->probes.get_last_send_time(), right);
  });
  const bool has_audio = candidates.has_path([](const CandidatePath& path) { return path.carries_audio; });
  ProbedPathList probed_paths;
  for (CandidatePath* path : due_paths) {
    if (!path->carries_audio && !take_backup_tokens(now, *path, has_audio, candidates.is_failing())) continue;
    path->probes.record_sent_probe(now);
    probed_paths.push_back(path);
  }
  return probed_paths;
}

}  // namespace wovenline
