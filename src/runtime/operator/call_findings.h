#pragma once

#include <nlohmann/json.hpp>

namespace wovenline {

// Loss below this is repaired without a visible effect.
inline constexpr double kNotableLossPercent = 2;

// Sentences on what harms a live call. call is the reply of GET /v1/calls/{call_id}/diagnostics.
// unobserved_relays names those that may have its callers, but have no current report.
// pending_answer_count further relays have not described the call yet.
nlohmann::json list_call_findings(const nlohmann::json& call, const nlohmann::json& unobserved_relays,
                                  size_t pending_answer_count);

}  // namespace wovenline
