// The parts of build_report and write_report.
#pragma once

#include "lab/checker/run_analysis.h"
#include "lab/report/report.h"

namespace wovenline {

template <typename Value>
Json to_nullable(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

// One entry per bound: field, min, max, value and met. A null value meets no bound.
Json evaluate_bounds(const std::vector<FieldBound>& bounds, const Json& report);

// The flows with the most violations, missed audio, gap and moves, each with the times of its losses.
Json describe_worst_flows(const Scenario& scenario, const CallPlan& plan, const RunRecord& record,
                          const std::vector<FlowFaults>& flow_faults);

// The seconds whose losses caused the most bad windows, each with the relays that most of those flows crossed.
Json describe_worst_seconds(const Scenario& scenario, const std::vector<FlowFaults>& flow_faults);

Json describe_health(const ToolHealth& health);

Json describe_timeline(const Scenario& scenario, const Timeline& timeline, const WireCounters* wire);

// "PASSED", "FAILED" or "INVALID", and the cause.
std::string format_verdict(const Json& report);
std::string format_summary(const Json& report);
std::string render_page(const Json& report);

}  // namespace wovenline
