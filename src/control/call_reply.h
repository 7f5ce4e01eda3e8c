// The result of a request, and the tickets that follow from it.
#pragma once

#include <map>

#include "control/call_record.h"

namespace wovenline {

// Every relay that the ledger knows.
using RelayDirectory = std::map<RelayId, RelayContact>;

// The entry of a relay that only its neighbours have reported.
inline RelayContact make_placeholder_contact(RelayId id) { return {id, "#" + std::to_string(id), "(unknown)"}; }
inline bool is_placeholder(const RelayContact& contact) { return contact.addresses.empty(); }

struct CallReply {
  CallOutcome outcome = CallOutcome::kUnavailable;
  // For outcomes of 400 and above.
  CallError error;
  // For kOk and kCreated.
  CallRecord record;
  std::shared_ptr<const RelayDirectory> directory;
  // The relay that serves each TURN participant, or kNoRelay.
  std::array<RelayId, 2> turn_relays{};
};

// A reply that denies a request.
CallReply make_error_reply(CallOutcome outcome, std::string code, std::string message);

// For a reply of kOk or kCreated. Equal records, directories and keys give equal tickets. Thread-safe.
std::array<Ticket, 2> issue_tickets(const CallReply& reply, const MeshKeys& keys);

}  // namespace wovenline
