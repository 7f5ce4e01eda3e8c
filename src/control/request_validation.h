// The checks of a request that need no state.
#pragma once

#include "control/call_request.h"

namespace wovenline {

// Returns a message that names the first invalid field, or nullopt.
std::optional<std::string> find_invalid_field(const CallRequest& request);

// Equal for PUT bodies with the same meaning. Stored in records, so its value must never change.
uint64_t hash_participants(const std::array<Participant, 2>& participants);

}  // namespace wovenline
