#include "runtime/control/call_inspector.h"

#include "common/limit_counter.h"
#include "control/relay_registry.h"

namespace wovenline {
namespace {

// Longer than the interval of `watch`, so that a repeated command has current answers at once.
constexpr Duration kInspectionDuration = 10s;

const LimitCounter kInspectionLimit("inspected_calls", "diagnostics show the callers of further calls as unknown");

nlohmann::json parse_callers(const CallDescription& description, const std::string& relay_name) {
  nlohmann::json callers;
  for (const nlohmann::json& caller : nlohmann::json::parse(description.callers_json, nullptr, false)) {
    if (caller.is_object()) callers.emplace_back(caller)["relay"] = relay_name;
  }
  return callers;
}

}  // namespace

InspectionResult CallInspector::inspect_call(Instant now, CallId call_id) {
  const std::scoped_lock lock(mutex_);
  if (!inspections_.contains(call_id) && !kInspectionLimit.check_capacity(inspections_.size(), kMaxInspectedCallCount))
    return {};
  Inspection& inspection = inspections_[call_id];
  inspection.end_time = now + kInspectionDuration;
  InspectionResult result;
  for (const auto& [relay, answer] : inspection.answers) {
    if (now - answer.time > kSilenceTimeout) continue;
    result.answering_relays.insert(relay);
    for (const nlohmann::json& caller : answer.callers) result.callers.push_back(caller);
  }
  return result;
}

std::vector<CallId> CallInspector::exchange_with_relay(Instant now, const LoadReport& report) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(inspections_, [&](const auto& entry) { return entry.second.end_time < now; });
  for (const CallDescription& description : report.call_descriptions) {
    if (const auto entry = inspections_.find(description.call_id); entry != inspections_.end()) {
      entry->second.answers[report.contact.id] = {now, parse_callers(description, report.contact.name)};
    }
  }
  std::vector<CallId> call_ids;
  call_ids.reserve(inspections_.size());
  for (const auto& entry : inspections_) call_ids.push_back(entry.first);
  return call_ids;
}

}  // namespace wovenline
