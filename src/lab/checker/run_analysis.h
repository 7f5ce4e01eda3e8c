// Checks a whole RunRecord. The result does not depend on the number of threads.
#pragma once

#include "lab/checker/call_metrics.h"
#include "lab/checker/media_metrics.h"
#include "lab/checker/timeline.h"

namespace wovenline {

struct BadWindow {
  // The median send time of its missed audio packets.
  Duration loss_time{};
  // Of the last packet delivered in the second before the first missed one; empty if there is none.
  std::vector<RelayId> route;
};

// What went wrong in one flow, to choose the flows that a report describes.
struct FlowFaults {
  uint64_t violation_count = 0;
  bool falsely_degraded = false;
  uint64_t missed_audio_count = 0;
  Duration longest_gap{};
  uint64_t move_count = 0;
  std::vector<BadWindow> bad_windows;
};

// The calls that were requested, and the packets that were offered, in one span of time.
struct SpanMetrics {
  void merge_metrics(const SpanMetrics& other);

  CallMetrics calls;
  MediaMetrics media;
};

struct RunAnalysis {
  explicit RunAnalysis(const Scenario& scenario);
  void merge_analysis(const RunAnalysis& other);

  ViolationCounts violations;
  // Per span and group. Span 0 is the whole run, and span i + 1 is window i.
  std::vector<std::vector<SpanMetrics>> spans;
  Timeline timeline;
  // Indexed by sender.
  std::vector<FlowFaults> flow_faults;
};

// With null wire, routes are not verified.
RunAnalysis analyze_run(const Scenario& scenario, const CallPlan& plan, const RunRecord& record,
                        const WireCounters* wire, size_t thread_count);

}  // namespace wovenline
