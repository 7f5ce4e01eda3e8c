#include "lab/checker/run_analysis.h"

#include <future>

#include "common/input_error.h"

namespace wovenline {
namespace {

// Below this many calls per thread, starting the thread costs more than it saves.
constexpr size_t kMinCallsPerThread = 50;

FlowFaults summarize_faults(const FlowTrace& flow, const ViolationCounts& violations, bool falsely_degraded) {
  const Share audio = flow.get_on_time_share(Layer::kAudio, flow.counted_span);
  return {violations.get_total(), falsely_degraded, audio.total - audio.count,
          flow.find_longest_gap(flow.counted_span).get_length(), std::max<size_t>(flow.route_changes.size(), 1) - 1};
}

void add_media(const Scenario& scenario, GroupIndex group_index, const FlowTrace& flow, RunAnalysis& analysis) {
  analysis.media[0][group_index].add_flow(flow, {0s, kNever.time_since_epoch()});
  for (size_t index = 0; index < scenario.windows.size(); ++index) {
    const ReportWindow& window = scenario.windows[index];
    analysis.media[index + 1][group_index].add_flow(flow, {window.start_time, window.end_time});
  }
}

}  // namespace

RunAnalysis::RunAnalysis(const Scenario& scenario)
    : calls(scenario.groups.size()),
      media(1 + scenario.windows.size(), std::vector<MediaMetrics>(scenario.groups.size())),
      timeline(scenario.duration) {}

void RunAnalysis::merge_analysis(const RunAnalysis& other) {
  violations.merge_counts(other.violations);
  for (size_t group = 0; group < calls.size(); ++group) {
    calls[group].merge_metrics(other.calls[group]);
    for (size_t span = 0; span < media.size(); ++span) media[span][group].merge_metrics(other.media[span][group]);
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
      analysis.calls[planned_call.group_index].add_request(call);
      if (call.outcome != AdmissionOutcome::kAdmitted) continue;

      const CallTraces flows{FlowTrace(plan, record, get_caller_index(call_index, 0), cursor),
                             FlowTrace(plan, record, get_caller_index(call_index, 1), cursor)};
      analysis.calls[planned_call.group_index].add_admitted_call(planned_call, call, flows);
      analysis.violations.add_count(Violation::kLostAdmission, call.check == AdmissionCheck::kLost);
      const bool falsely_degraded = is_falsely_degraded(flows);
      for (const FlowTrace& flow : flows) {
        ViolationCounts violations;
        violations.add_flow(flow, scenario.relays.size(), wire);
        analysis.violations.merge_counts(violations);
        add_media(scenario, planned_call.group_index, flow, analysis);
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
