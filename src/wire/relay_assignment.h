// A relay without a configured ID posts its region and addresses to kRelayAssignmentPath on any control node, and gets
// a generation: the number of that assignment in the ledger. Its ID follows from the generation.
#pragma once

#include <string>
#include <string_view>

#include "wire/relay_contact.h"

namespace wovenline {

// The request is a sealed AssignmentRequest, and the response {"generation": NUMBER}.
inline constexpr std::string_view kRelayAssignmentPath = "/internal/v1/relay-assignment";

struct AssignmentRequest {
  std::string region;
  InlineVector<SocketAddress, 2> addresses;

  bool is_well_formed() const { return !region.empty() && region.size() <= kMaxNameSize && !addresses.empty(); }
  auto tie_fields() { return std::tuple(field<1>(region), field<2>(addresses)); }
};

// The upper half of the IDs in turn, so that one is reused as late as possible. `wovenline init` counts from 1.
constexpr RelayId get_assigned_relay_id(uint32_t generation) { return 0x8000 | (generation & 0x7fff); }

inline std::string make_default_relay_name(RelayId relay) { return "relay-" + std::to_string(relay); }

}  // namespace wovenline
