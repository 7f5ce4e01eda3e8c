#include "runtime/control/call_inspector.h"

namespace wovenline {
namespace {

// Longer than the interval of `watch`, so that a repeated command has current answers at once.
constexpr Duration kInspectionDuration = 10s;
// A relay that has not repeated its answer for this long no longer has the call.
constexpr Duration kAnswerLifetime = 3 * kLoadReportInterval;

}  // namespace

nlohmann::json CallInspector::inspect_call(Instant now, CallId call_id) {
  const std::scoped_lock lock(mutex_);
  if (inspections_.size() == kMaxInspectedCallCount && !inspections_.contains(call_id)) {
    inspections_.erase(std::min_element(
        inspections_.begin(), inspections_.end(),
        [](const auto& first, const auto& second) { return first.second.end_time < second.second.end_time; }));
  }
  Inspection& inspection = inspections_[call_id];
  inspection.end_time = now + kInspectionDuration;
  nlohmann::json callers = nlohmann::json::array();
  for (const auto& [relay_name, answer] : inspection.answers) {
    for (nlohmann::json caller : answer.callers) {
      if (now > answer.time + kAnswerLifetime || !caller.is_object()) continue;
      caller["relay"] = relay_name;
      callers.push_back(std::move(caller));
    }
  }
  return callers;
}

std::vector<CallId> CallInspector::exchange_with_relay(Instant now, const LoadReport& report) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(inspections_, [&](const auto& entry) { return entry.second.end_time < now; });
  for (const CallDescription& description : report.call_descriptions) {
    if (const auto entry = inspections_.find(description.call_id); entry != inspections_.end()) {
      entry->second.answers[report.contact.name] = {now,
                                                    nlohmann::json::parse(description.callers_json, nullptr, false)};
    }
  }
  std::vector<CallId> call_ids;
  call_ids.reserve(inspections_.size());
  for (const auto& entry : inspections_) call_ids.push_back(entry.first);
  return call_ids;
}

}  // namespace wovenline
