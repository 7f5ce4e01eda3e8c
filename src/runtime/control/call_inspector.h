// Collects what relays know of the few calls that an operator is looking at. Control nodes cannot dial relays, so the
// question travels in the replies to load reports, and the answer in the next reports.
#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "wire/load_report.h"

namespace wovenline {

struct InspectionResult {
  // Each has its "relay".
  nlohmann::json callers = nlohmann::json::array();
  // Those with a current answer, which may be that they have no caller.
  std::set<RelayId> answering_relays;
};

// Thread-safe.
class CallInspector {
 public:
  // Starts or prolongs the inspection of the call, unless kMaxInspectedCallCount others are running.
  // The first answers arrive within two kLoadReportInterval.
  InspectionResult inspect_call(Instant now, CallId call_id);
  // Stores the report's answers, and returns the calls to ask about.
  std::vector<CallId> exchange_with_relay(Instant now, const LoadReport& report);

 private:
  struct Answer {
    Instant time;
    nlohmann::json callers;
  };
  struct Inspection {
    Instant end_time;
    std::map<RelayId, Answer> answers;
  };

  std::mutex mutex_;
  std::map<CallId, Inspection> inspections_;
};

}  // namespace wovenline
