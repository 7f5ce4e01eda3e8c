// What a node has learnt of calls from reports alone. No disk has it, so a node that restarts copies it from the
// others.
#pragma once

#include "control/recent_hang_up.h"

namespace wovenline {

struct ObservedHangUp {
  CallId call_id = 0;
  RecentHangUp hang_up;

  auto tie_fields() { return std::tuple(field<1>(call_id), field<2>(hang_up)); }
};

struct ObservedDegradation {
  CallId call_id = 0;
  ParticipantIndex participant = 0;
  Duration age{};

  bool is_well_formed() const { return participant < 2; }
  auto tie_fields() { return std::tuple(field<1>(call_id), field<2>(participant), field<3>(age)); }
};

// The calls that may still be live on a relay whose reports have stopped. See HeldCalls.
struct ObservedListing {
  RelayId relay = kNoRelay;
  Duration report_age{};
  std::vector<CallId> call_ids;

  auto tie_fields() { return std::tuple(field<1>(relay), field<2>(report_age), field<3>(call_ids)); }
};

// One page: the hang-ups of some shards, and the other observations of the same share of all call IDs.
struct CallObservations {
  std::vector<ObservedHangUp> hang_ups;
  std::vector<ObservedDegradation> degradations;
  std::vector<ObservedListing> listings;
  // The first shard of the next page; 0 on the last page.
  uint32_t next_shard_index = 0;

  auto tie_fields() {
    return std::tuple(field<1>(hang_ups), field<2>(degradations), field<3>(listings), field<4>(next_shard_index));
  }
};

// Both ends are included.
struct CallIdRange {
  CallId first_id = 0;
  CallId last_id = 0;
};

}  // namespace wovenline
