// Collects what relays know of the few calls that an operator is looking at. Control nodes cannot dial relays, so the
// question travels in the replies to load reports, and the answer in the next reports.
#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "wire/load_report.h"

namespace wovenline {

// Thread-safe.
class CallInspector {
 public:
  // Starts or prolongs the inspection of the call, and returns the callers that relays have described in the last
  // seconds, each with its "relay". The first answers arrive within two kLoadReportInterval.
  nlohmann::json inspect_call(Instant now, CallId call_id);
  // Stores the report's answers, and returns the calls to ask about.
  std::vector<CallId> exchange_with_relay(Instant now, const LoadReport& report);

 private:
  struct Answer {
    Instant time;
    nlohmann::json callers;
  };
  struct Inspection {
    Instant end_time;
    // By relay name.
    std::map<std::string, Answer> answers;
  };

  std::mutex mutex_;
  std::map<CallId, Inspection> inspections_;
};

}  // namespace wovenline
