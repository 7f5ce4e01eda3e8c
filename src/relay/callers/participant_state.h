#pragma once

#include "relay/flow_rank.h"
#include "wire/instance_order.h"
#include "wire/policer.h"
#include "wire/reception_counts.h"

namespace wovenline {

class CallerSession;

// What all sessions of one participant at this relay share. It outlives them, so neither a redial nor a restart of the
// caller resets it.
struct ParticipantState {
  ParticipantState(CallId call_id, Instant now) : rank(call_id, now) {}

  // One for each instance that has a link.
  std::vector<CallerSession*> sessions;
  // The one that receives the peer's packets, or null.
  CallerSession* current_session = nullptr;
  // That of the last current_session, or 0.
  InstanceId current_instance_id = 0;
  // The closed instances to which this relay has delivered had stopped by this time.
  Instant reception_end_time = kDistantPast;
  Policer policer;
  FlowRank rank;
  TokenBucket control_message_bucket;
  TokenBucket echo_bucket;
  // The highest revision of any session's grant, and its rates.
  uint16_t revision = 0;
  LayerRates rates_kbit_s{};
  // What this or another relay has added to its metrics for the instance counted_instance_id.
  ReceptionCounts counted_quality;
  InstanceId counted_instance_id = 0;
};

}  // namespace wovenline
