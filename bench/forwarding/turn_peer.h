// Wovenline's relays as a contender for the TURN clients of coturn_peer.h. The benchmark issues their credentials.
#pragma once

#include <filesystem>

#include "lab/addressing/address_plan.h"
#include "lab/scenario/scenario.h"
#include "plain_caller.h"

namespace wovenline {

// Writes the relay's configuration into directory.
std::vector<std::string> make_turn_relay_arguments(const Scenario& scenario, const AddressPlan& addresses,
                                                   RelayIndex relay, const std::filesystem::path& directory);

void connect_through_turn_relays(const AddressPlan& addresses, PlainCallers& callers);

}  // namespace wovenline
