// What `wovenline call` shows: a live call, or else the records of ended calls.
#pragma once

#include <ostream>

#include "runtime/operator/control_client.h"

namespace wovenline {

// Both throw InputError if call_id is unknown.
nlohmann::json fetch_call_view(ControlClient& client, const std::string& call_id);
nlohmann::json read_call_view(const std::vector<std::string>& record_paths, const std::string& call_id);
void print_call_view(std::ostream& output, const nlohmann::json& view);

}  // namespace wovenline
