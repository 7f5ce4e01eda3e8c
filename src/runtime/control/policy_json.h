// The JSON of /v1/policy.
#pragma once

#include <nlohmann/json.hpp>

#include "control/policy_change.h"

namespace wovenline {

// Throws InputError, which names the field.
std::vector<PolicyChange> parse_policy_changes(std::string_view body);
// The result is valid as the `rules` of a request.
nlohmann::json describe_policy_rules(const TrafficPolicy& policy);

}  // namespace wovenline
