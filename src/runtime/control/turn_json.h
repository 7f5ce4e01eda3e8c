// The fields of the control API for a participant that uses TURN (docs/turn.md).
#pragma once

#include <nlohmann/json.hpp>

#include "control/call_reply.h"

namespace wovenline {

// Returns RateChange::turn_audio_types. Throws InputError, naming field.
std::optional<std::optional<PayloadTypeSet>> read_transport(const nlohmann::json& participant, std::string_view field,
                                                            bool is_put);

// The iceServers of an RTCConfiguration, for the TURN participant of ticket. See ControlConfig::turn_tls_address.
nlohmann::json describe_ice_servers(const CallReply& reply, const Ticket& ticket, const MeshKeys& keys,
                                    std::string_view turn_tls_address);

}  // namespace wovenline
