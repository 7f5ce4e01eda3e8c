#pragma once

#include "relay/flow_rank.h"
#include "wire/policer.h"
#include "wire/reception_counts.h"

namespace wovenline {

// What all sessions of one participant at this relay share. It outlives them, so neither a redial nor a restart of the
// caller resets it.
struct ParticipantState {
  ParticipantState(CallId call_id, Instant now) : rank(call_id, now) {}

  Policer policer;
  FlowRank rank;
  TokenBucket control_message_bucket;
  TokenBucket echo_bucket;
  // The highest revision of any session's grant, and its rates.
  uint16_t revision = 0;
  LayerRates rates_kbit_s{};
  // What this or another relay has added to its metrics for the instance counted_instance_id.
  ReceptionCounts counted_quality;
  uint32_t counted_instance_id = 0;
};

}  // namespace wovenline
