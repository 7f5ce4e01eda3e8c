// The traffic policy on the command line.
#pragma once

#include <ostream>

#include "runtime/operator/control_client.h"

namespace wovenline {

// kind is "relay", "region" or "link". fields holds those of a rule in /v1/policy. Returns the new policy.
nlohmann::json change_policy_rule(ControlClient& client, const std::string& kind, const std::vector<std::string>& names,
                                  nlohmann::json fields);
void print_policy_view(std::ostream& output, const nlohmann::json& policy);

}  // namespace wovenline
