#include "lab/checker/call_metrics.h"

#include <numeric>

namespace wovenline {
namespace {

// A degraded status is justified by a window below this share within kJustificationRange of it.
constexpr uint64_t kHealthyOnTimePercent = 99;
constexpr Duration kJustificationRange = 5s;
// How long after a bad window the receiver may still be told.
constexpr Duration kStatusAllowance = 1s;

// The last window overlaps its predecessor, so that it has the full length and ends with span.
std::vector<TimeSpan> list_covering_windows(const TimeSpan& span) {
  std::vector<TimeSpan> windows = span.split_into(kQualityWindow);
  if (!span.is_empty()) windows.push_back({std::max<Duration>(span.start, span.end - kQualityWindow), span.end});
  return windows;
}

std::vector<TimeSpan> list_windows_below(const FlowTrace& flow, std::vector<TimeSpan> windows, uint64_t percent) {
  std::erase_if(windows, [&](const TimeSpan& window) {
    return !flow.get_on_time_share(Layer::kAudio, window).is_below_percent(percent);
  });
  return windows;
}

bool overlaps_any(const TimeSpan& span, const std::vector<TimeSpan>& others) {
  return std::any_of(others.begin(), others.end(), [&](const TimeSpan& other) { return span.overlaps_with(other); });
}

std::vector<TimeSpan> list_counted_degraded_spans(const CallTraces& flows) {
  std::vector<TimeSpan> spans;
  for (const FlowTrace& flow : flows) {
    for (const TimeSpan& span : flow.list_degraded_spans()) {
      if (span.overlaps_with(flow.counted_span)) spans.push_back(span.intersect_with(flow.counted_span));
    }
  }
  return spans;
}

// When both participants had received audio. A flow that counts and delivers nothing waits until the end of the call.
std::optional<Duration> find_first_audio_time(const PlannedCall& planned_call, const CallTraces& flows) {
  std::optional<Duration> time;
  for (const FlowTrace& flow : flows) {
    if (!flow.audio_arrival_times.empty()) {
      time = std::max(time, std::optional(flow.audio_arrival_times.front()));
    } else if (!flow.counted_span.is_empty()) {
      time = planned_call.end_time;
    }
  }
  return time;
}

bool is_route_verified(const std::vector<RelayId>& route, size_t relay_count, const WireCounters& wire) {
  for (size_t index = 0; index < route.size(); ++index) {
    if (route[index] == kNoRelay || route[index] > relay_count) return false;
    if (index > 0 && !wire.has_carried(to_relay_index(route[index - 1]), to_relay_index(route[index]))) return false;
  }
  return !route.empty();
}

}  // namespace

bool is_falsely_degraded(const CallTraces& flows) {
  const std::vector<TimeSpan> degraded_spans = list_counted_degraded_spans(flows);
  if (degraded_spans.empty()) return false;
  for (const FlowTrace& flow : flows) {
    for (const TimeSpan& window :
         list_windows_below(flow, list_covering_windows(flow.counted_span), kHealthyOnTimePercent)) {
      if (overlaps_any({window.start - kJustificationRange, window.end + kJustificationRange}, degraded_spans)) {
        return false;
      }
    }
  }
  return true;
}

bool is_silently_starved(const FlowTrace& flow) {
  const std::vector<TimeSpan> degraded_spans = flow.list_degraded_spans();
  const std::vector<TimeSpan> bad_windows =
      list_windows_below(flow, flow.counted_span.split_into(kQualityWindow), kMinAudioOnTimePercent);
  return std::any_of(bad_windows.begin(), bad_windows.end(), [&](const TimeSpan& window) {
    return !overlaps_any({window.start, window.end + kStatusAllowance}, degraded_spans);
  });
}

void CallMetrics::add_request(const AdmissionRecord& call) {
  requested_count += call.outcome != AdmissionOutcome::kNotRequested;
  refused_count += call.outcome == AdmissionOutcome::kRefused;
}

void CallMetrics::add_admitted_call(const PlannedCall& planned_call, const AdmissionRecord& call,
                                    const CallTraces& flows) {
  ++admitted_count;
  unchecked_count += call.check == AdmissionCheck::kNoReply;
  degraded_count += !list_counted_degraded_spans(flows).empty();
  false_degraded_count += is_falsely_degraded(flows);
  admission_latency.add_value(call.decision_time - call.request_time);
  if (const auto time = find_first_audio_time(planned_call, flows)) {
    first_audio_latency.add_value(*time - call.decision_time);
  }
  const TimeSpan send_span{std::max<Duration>(call.decision_time, 0s), planned_call.end_time - kSenderStopMargin};
  if (!send_span.is_empty()) call_time += send_span.get_length();
}

void CallMetrics::merge_metrics(const CallMetrics& other) {
  requested_count += other.requested_count;
  admitted_count += other.admitted_count;
  refused_count += other.refused_count;
  unchecked_count += other.unchecked_count;
  degraded_count += other.degraded_count;
  false_degraded_count += other.false_degraded_count;
  admission_latency.merge_histogram(other.admission_latency);
  first_audio_latency.merge_histogram(other.first_audio_latency);
  call_time += other.call_time;
}

void ViolationCounts::add_flow(const FlowTrace& flow, size_t relay_count, const WireCounters* wire) {
  const ReceiverViolations& violations = flow.receiver->violations;
  add_count(Violation::kDuplicate, violations.duplicate);
  add_count(Violation::kCorrupted, violations.corrupted + flow.unsent_packet_count);
  add_count(Violation::kCrossCall, violations.cross_call);
  add_count(Violation::kLate, flow.late_packet_count);
  add_count(Violation::kOverSixRelays, violations.over_six_relays);
  add_count(Violation::kLoop, violations.loop);
  add_count(Violation::kSilentStarvation, is_silently_starved(flow));
  for (size_t index = 0; wire != nullptr && index < flow.receiver->routes.size(); ++index) {
    if (!is_route_verified(flow.receiver->routes[index], relay_count, *wire)) {
      add_count(Violation::kUnverifiedRoute, flow.route_packet_counts[index]);
    }
  }
}

void ViolationCounts::merge_counts(const ViolationCounts& other) {
  for (size_t index = 0; index < counts.size(); ++index) counts[index] += other.counts[index];
}

uint64_t ViolationCounts::get_total() const { return std::accumulate(counts.begin(), counts.end(), uint64_t{0}); }

}  // namespace wovenline
