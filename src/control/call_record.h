// All that the ledger stores about one admitted call. Its tickets are a function of this record.
#pragma once

#include "control/call_request.h"

namespace wovenline {

// The primary, a standby in its region and one outside it where those exist, then spares.
using RelayList = InlineVector<RelayId, kMaxTicketRelayCount>;
using Placement = std::array<RelayList, 2>;

struct CallRecord {
  CallId call_id = 0;
  std::string call_name;
  // The source of the end-to-end key and both proof keys. It never leaves the control nodes.
  std::array<uint8_t, 16> secret{};
  // The mesh key that seals the grants for as long as it is accepted.
  KeyId key_id = 0;
  uint16_t revision = 0;
  // Stored in whole seconds.
  MeshTime expiry_time;
  // Identifies the body of the PUT, so that a repeat is still recognized after a PATCH.
  uint64_t request_hash = 0;
  std::array<Participant, 2> participants;
  Placement placement;
  // The call was released as abandoned, but may be live on a relay that has expired. It reserves nothing.
  bool is_released = false;

  bool operator==(const CallRecord&) const = default;
};

ByteVector encode_record(const CallRecord& record);
std::optional<CallRecord> decode_record(Bytes encoded_record);
// The call_name inside a valid encoded record.
std::string_view get_encoded_call_name(Bytes encoded_record);

}  // namespace wovenline
