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
// A shorter window has too few packets to give the flow's rate.
constexpr Duration kMinWindowLength = 500ms;

// spans ascend, and do not overlap.
TimeSpan find_longest_union(const std::vector<TimeSpan>& spans) {
  TimeSpan longest{};
  TimeSpan current{};
  for (const TimeSpan& span : spans) {
    current = {span.start == current.end ? current.start : span.start, span.end};
    if (current.get_length() > longest.get_length()) longest = current;
  }
  return longest;
}

class FlowChecker {
 public:
  FlowChecker(const Scenario& scenario, const CallPlan& plan, const FlowTrace& flow,
              std::vector<BrokenPromise>& breaches, ExcuseCounts& excuses)
      : scenario_(scenario), plan_(plan), flow_(flow), breaches_(breaches), excuses_(excuses) {}

  // path_spans ascend. A gap is judged whole across the events between them.
  void check_gaps(const std::vector<TimeSpan>& path_spans) {
    for (std::vector<TimeSpan> unchecked{flow_.counted_span}; !unchecked.empty();) {
      const TimeSpan span = unchecked.back();
      unchecked.pop_back();
      const TimeSpan gap = flow_.find_longest_gap(span);
      if (gap.get_length() <= kMaxAudioGap) continue;
      check_gap(gap, path_spans);
      unchecked.insert(unchecked.end(), {{span.start, gap.start}, {gap.end, span.end}});
    }
  }

  // The windows start after the second that promise 3 allows for a failover.
  void check_quality(const TimeSpan& span) {
    for (Duration start_time = span.start + kMaxAudioGap; start_time < span.end; start_time += kQualityWindow) {
      const TimeSpan window{start_time, std::min(start_time + kQualityWindow, span.end)};
      if (window.get_length() < kMinWindowLength) break;
      // A shorter window is judged as if the rest of a whole one had no loss.
      const Share audio = flow_.get_on_time_share(Layer::kAudio, window);
      const uint64_t added_count = audio.total * (kQualityWindow - window.get_length()) / window.get_length();
      if (Share{audio.count + added_count, audio.total + added_count}.is_below_percent(kMinAudioOnTimePercent) &&
          has_proof(window)) {
        has_share_breach_ = true;
        add_breach("audio_share", window, fmt::format("{} of {} audio packets on time", audio.count, audio.total));
      }
      if (window.get_length() < kQualityWindow) break;
      double lowest_percent = 100;
      for (const Layer layer : kAllLayers) {
        const double percent = flow_.get_on_time_share(layer, window).get_percent().value_or(0);
        if (percent > lowest_percent + kInversionPercent && has_proof(window)) {
          add_breach("layer_order", window,
                     fmt::format("{} at {:.0f}% above a lower layer at {:.0f}%", get_layer_name(layer), percent,
                                 lowest_percent));
        }
        lowest_percent = std::min(lowest_percent, percent);
      }
    }
  }

  // Follows all calls of check_quality.
  void count_unjudged_windows() {
    if (has_share_breach_) return;
    for (const TimeSpan& window : flow_.counted_span.split_into(kQualityWindow))
      excuses_.bad_window_count +=
          flow_.get_on_time_share(Layer::kAudio, window).is_below_percent(kMinAudioOnTimePercent);
  }

 private:
  void check_gap(const TimeSpan& gap, const std::vector<TimeSpan>& path_spans) {
    std::vector<TimeSpan> parts;
    for (const TimeSpan& span : path_spans) {
      if (span.overlaps_with(gap)) parts.push_back(span.intersect_with(gap));
    }
    const bool has_path = find_longest_union(parts).get_length() > kMaxAudioGap;
    std::erase_if(parts, [this](const TimeSpan& part) { return !has_proof(part); });
    const TimeSpan unexcused = find_longest_union(parts);
    if (unexcused.get_length() > kMaxAudioGap) return add_breach("audio_gap", unexcused, "no audio");
    ++(has_path ? excuses_.unprovable_gap_count : excuses_.pathless_gap_count);
  }

  // Between two events, a proof is easiest at the end.
  bool has_proof(const TimeSpan& span, bool trusts_rebooted_kernels = true) const {
    return compute_min_provable_age(scenario_, plan_, flow_.sender_index, span.end - 1us, trusts_rebooted_kernels) <=
           kDeliveryDeadline;
  }

  void add_breach(const std::string& kind, const TimeSpan& span, std::string observation) {
    if (std::any_of(breaches_.begin(), breaches_.end(), [&](const auto& breach) { return breach.kind == kind; }))
      return;
    const CallerIndex sender = flow_.sender_index;
    if (!has_proof(span, /*trusts_rebooted_kernels=*/false))
      observation += " (every proof needs the report of a rebooted kernel)";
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
  ExcuseCounts& excuses_;
  bool has_share_breach_ = false;
};

}  // namespace

std::vector<BrokenPromise> find_broken_promises(const Scenario& scenario, const CallPlan& plan, const RunRecord& record,
                                                const Json& report, ExcuseCounts* excuses) {
  ExcuseCounts unused_excuses;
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
    FlowChecker checker(scenario, plan, flow, breaches, excuses != nullptr ? *excuses : unused_excuses);
    checker.check_gaps(oracle.list_spans_with_path(sender, kPathForResumption));
    for (const PathRequirement& requirement : kPathsForQuality) {
      for (TimeSpan span : oracle.list_spans_with_path(sender, requirement)) {
        // What is in flight at the next event may be lost to it.
        span.end -= kDeliveryDeadline;
        checker.check_quality(span.intersect_with(flow.counted_span));
      }
    }
    checker.count_unjudged_windows();
  }
  return breaches;
}

}  // namespace wovenline
