#include "lab/checker/run_analysis.h"

#include <future>

#include "common/input_error.h"

namespace wovenline {
namespace {

// Below this many calls per thread, starting the thread costs more than it saves.
constexpr size_t kMinCallsPerThread = 50;

std::vector<BadWindow> list_bad_windows(const FlowTrace& flow) {
  std::vector<BadWindow> bad_windows;
  for (const TimeSpan& window : flow.counted_span.split_into(kQualityWindow)) {
    if (!flow.get_on_time_share(Layer::kAudio, window).is_below_percent(kMinAudioOnTimePercent)) continue;
    std::vector<Duration> loss_times;
    for (const FrameOutcome& packet : flow.get_frames(Layer::kAudio, window)) {
      if (packet.on_time_count == 0) loss_times.push_back(packet.send_time);
    }
    bad_windows.push_back({loss_times[loss_times.size() / 2]});
    for (const FrameOutcome& packet : flow.get_frames(Layer::kAudio, {loss_times.front() - 1s, loss_times.front()})) {
      if (packet.delivered_count != 0) bad_windows.back().route = flow.receiver->routes[packet.route_index];
    }
  }
  return bad_windows;
}

FlowFaults summarize_faults(const FlowTrace& flow, const ViolationCounts& violations, bool falsely_degraded) {
  const Share audio = flow.get_on_time_share(Layer::kAudio, flow.counted_span);
  return {violations.get_total(),
          falsely_degraded,
          audio.total - audio.count,
          flow.find_longest_gap(flow.counted_span).get_length(),
          std::max<size_t>(flow.route_changes.size(), 1) - 1,
          list_bad_windows(flow)};
}

// flows is null unless the call was admitted.
void add_call(const Scenario& scenario, const PlannedCall& planned_call, const AdmissionRecord& call,
              const CallTraces* flows, RunAnalysis& analysis) {
  for (size_t index = 0; index < analysis.spans.size(); ++index) {
    const TimeSpan span = index == 0
                              ? TimeSpan{0s, kNever.time_since_epoch()}
                              : TimeSpan{scenario.windows[index - 1].start_time, scenario.windows[index - 1].end_time};
    const bool is_requested_in_span = index == 0 || span.contains_time(planned_call.request_time);
    SpanMetrics& metrics = analysis.spans[index][planned_call.group_index];
    if (is_requested_in_span) metrics.calls.add_request(call);
    if (flows == nullptr) continue;
    if (is_requested_in_span) metrics.calls.add_admitted_call(planned_call, call, *flows);
    metrics.media.add_call(*flows, span);
  }
}

}  // namespace

void SpanMetrics::merge_metrics(const SpanMetrics& other) {
  calls.merge_metrics(other.calls);
  media.merge_metrics(other.media);
}

RunAnalysis::RunAnalysis(const Scenario& scenario)
    : spans(1 + scenario.windows.size(), std::vector<SpanMetrics>(scenario.groups.size())),
      timeline(scenario.duration) {}

void RunAnalysis::merge_analysis(const RunAnalysis& other) {
  violations.merge_counts(other.violations);
  for (size_t span = 0; span < spans.size(); ++span) {
    for (size_t group = 0; group < spans[span].size(); ++group)
      spans[span][group].merge_metrics(other.spans[span][group]);
  }
  timeline.merge_timeline(other.timeline);
}

RunAnalysis analyze_run(const Scenario& scenario, const CallPlan& plan, const RunRecord& record,
                        const WireCounters* wire, size_t thread_count) {
  if (record.calls.size() != plan.calls.size()) {
    throw InputError("the record holds " + std::to_string(record.calls.size()) + " calls and the plan " +
                     std::to_string(plan.calls.size()) + ": the scenario or the seed differs");
  }
  thread_count = std::max<size_t>(1, std::min(thread_count, plan.calls.size() / kMinCallsPerThread));
  const NetworkTimeline network(scenario, scenario.events);
  RunAnalysis total(scenario);
  total.flow_faults.resize(plan.get_caller_count());

  const auto analyze_calls = [&](size_t first_call_index) {
    RunAnalysis analysis(scenario);
    NetworkCursor cursor(network);
    for (size_t call_index = first_call_index; call_index < plan.calls.size(); call_index += thread_count) {
      const PlannedCall& planned_call = plan.calls[call_index];
      const AdmissionRecord& call = record.calls[call_index];
      if (call.outcome != AdmissionOutcome::kAdmitted) {
        add_call(scenario, planned_call, call, nullptr, analysis);
        continue;
      }

      const CallTraces flows{FlowTrace(plan, record, get_caller_index(call_index, 0), cursor),
                             FlowTrace(plan, record, get_caller_index(call_index, 1), cursor)};
      add_call(scenario, planned_call, call, &flows, analysis);
      analysis.violations.add_count(Violation::kLostAdmission, call.check == AdmissionCheck::kLost);
      const bool falsely_degraded = is_falsely_degraded(flows);
      for (const FlowTrace& flow : flows) {
        ViolationCounts violations;
        violations.add_flow(flow, scenario.relays.size(), wire);
        analysis.violations.merge_counts(violations);
        analysis.timeline.add_flow(scenario, plan, flow);
        total.flow_faults[flow.sender_index] = summarize_faults(flow, violations, falsely_degraded);
      }
    }
    return analysis;
  };

  std::vector<std::future<RunAnalysis>> parts;
  for (size_t index = 0; index < thread_count; ++index) {
    parts.push_back(std::async(std::launch::async, analyze_calls, index));
  }
  for (std::future<RunAnalysis>& part : parts) total.merge_analysis(part.get());
  return total;
}

}  // namespace wovenline
