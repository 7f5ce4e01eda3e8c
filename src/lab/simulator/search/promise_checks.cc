#include "lab/simulator/search/promise_checks.h"

#include <fmt/format.h>

#include "lab/simulator/search/path_oracle.h"
#include "lab/simulator/search/proof_oracle.h"

namespace wovenline {
namespace {

// Promise 3.
constexpr Duration kMaxAudioGap = 1s;
// Some audio gets through a path like this without any repair, with 50 ms to spare for the relays' clocks and batching.
constexpr PathRequirement kPathForResumption{.max_loss_fraction = 0.18, .max_delay = 350ms};
// 98% gets through a clean path of that delay, and through one with 15% loss and time for repair.
constexpr std::array<PathRequirement, 2> kPathsForQuality{
    {{.max_loss_fraction = 0, .max_delay = 350ms}, {.max_loss_fraction = 0.15, .max_delay = 250ms}}};
// The report's threshold for shedding.inversion_percent.
constexpr double kInversionPercent = 25;

class FlowChecker {
 public:
  FlowChecker(const Scenario& scenario, const CallPlan& plan, const FlowTrace& flow,
              std::vector<BrokenPromise>& breaches)
      : scenario_(scenario), plan_(plan), flow_(flow), breaches_(breaches) {}

  void check_gap(const TimeSpan& span) {
    const TimeSpan gap = flow_.find_longest_gap(span);
    if (gap.get_length() > kMaxAudioGap) add_breach("audio_gap", gap, "no audio");
  }

  // The windows start after the second that promise 3 allows for a failover.
  void check_quality(const TimeSpan& span) {
    for (const TimeSpan& window : TimeSpan{span.start + kMaxAudioGap, span.end}.split_into(kQualityWindow)) {
      const Share audio = flow_.get_on_time_share(Layer::kAudio, window);
      if (audio.is_below_percent(kMinAudioOnTimePercent)) {
        add_breach("audio_share", window, fmt::format("{} of {} audio packets on time", audio.count, audio.total));
      }
      double lowest_percent = 100;
      for (const Layer layer : kAllLayers) {
        const double percent = flow_.get_on_time_share(layer, window).get_percent().value_or(0);
        if (percent > lowest_percent + kInversionPercent) {
          add_breach("layer_order", window,
                     fmt::format("{} at {:.0f}% above a lower layer at {:.0f}%", get_layer_name(layer), percent,
                                 lowest_percent));
        }
        lowest_percent = std::min(lowest_percent, percent);
      }
    }
  }

 private:
  void add_breach(const std::string& kind, const TimeSpan& span, std::string observation) {
    if (std::any_of(breaches_.begin(), breaches_.end(), [&](const auto& breach) { return breach.kind == kind; }))
      return;
    const CallerIndex sender = flow_.sender_index;
    // No event lies within span, so a proof is easiest at its end.
    const auto has_proof = [&](bool trusts_rebooted_kernels) {
      return compute_min_provable_age(scenario_, plan_, sender, span.end - 1us, trusts_rebooted_kernels) <=
             kDeliveryDeadline;
    };
    if (!has_proof(true)) return;
    if (!has_proof(false)) observation += " (every proof needs the report of a rebooted kernel)";
    breaches_.push_back({kind, fmt::format("{} sender {} from {} to {}: {} from {:.2f} to {:.2f} s",
                                           format_call_id(get_call_index(sender)), sender % 2, get_region_name(sender),
                                           get_region_name(get_peer_index(sender)), observation, to_seconds(span.start),
                                           to_seconds(span.end))});
  }

  const std::string& get_region_name(CallerIndex caller) const {
    return plan_.region_names[plan_.get_caller(caller).region_index];
  }

  const Scenario& scenario_;
  const CallPlan& plan_;
  const FlowTrace& flow_;
  std::vector<BrokenPromise>& breaches_;
};

}  // namespace

std::vector<BrokenPromise> find_broken_promises(const Scenario& scenario, const CallPlan& plan, const RunRecord& record,
                                                const Json& report) {
  std::vector<BrokenPromise> breaches;
  for (const auto& [kind, count] : report.at("violations").items()) {
    if (count != 0) breaches.push_back({kind, fmt::format("violations.{} is {}", kind, count.dump())});
  }
  if (breaches.empty() && report.at("passed") == false)
    breaches.push_back({"expect", "a bound of [expect] does not hold"});
  PathOracle oracle(scenario, plan);
  const NetworkTimeline timeline(scenario, scenario.events);
  NetworkCursor network(timeline);
  for (CallerIndex sender = 0; sender < plan.get_caller_count(); ++sender) {
    if (record.calls[get_call_index(sender)].outcome != AdmissionOutcome::kAdmitted) continue;
    const FlowTrace flow(plan, record, sender, network);
    FlowChecker checker(scenario, plan, flow, breaches);
    for (const TimeSpan& span : oracle.list_spans_with_path(sender, kPathForResumption)) {
      if (span.overlaps_with(flow.counted_span)) checker.check_gap(span.intersect_with(flow.counted_span));
    }
    for (const PathRequirement& requirement : kPathsForQuality) {
      for (TimeSpan span : oracle.list_spans_with_path(sender, requirement)) {
        // What is in flight at the next event may be lost to it.
        span.end -= kDeliveryDeadline;
        checker.check_quality(span.intersect_with(flow.counted_span));
      }
    }
  }
  return breaches;
}

}  // namespace wovenline
