// What the ledger stores about relays and regions that no longer report, so that a restarted node knows it too.
#pragma once

#include <string>
#include <vector>

#include "wire/relay_contact.h"

namespace wovenline {

// The holder of a name that a rule of the policy drains.
struct ExpiredRelay {
  RelayContact contact;
  uint32_t generation = 0;

  bool operator==(const ExpiredRelay&) const = default;
  auto tie_fields() { return std::tuple(field<1>(contact), field<2>(generation)); }
};

// The last measurement between a region without a live relay and one of its nearest neighbours.
struct RegionDelay {
  std::string region;
  std::string neighbour;
  Duration delay{};

  bool operator==(const RegionDelay&) const = default;
  auto tie_fields() { return std::tuple(field<1>(region), field<2>(neighbour), field<3>(delay)); }
};

// The calls that were live in a relay's last reports, and that no other relay has reported since.
struct HeldCallList {
  RelayId relay = kNoRelay;
  // In ascending order.
  std::vector<CallId> call_ids;

  bool operator==(const HeldCallList&) const = default;
  auto tie_fields() { return std::tuple(field<1>(relay), field<2>(call_ids)); }
};

struct FleetHistory {
  // The relays of the directory whose last report was of a drain.
  std::vector<RelayId> drained_relays;
  std::vector<ExpiredRelay> expired_relays;
  std::vector<RegionDelay> region_delays;
  std::vector<HeldCallList> held_calls;

  bool operator==(const FleetHistory&) const = default;
  auto tie_fields() {
    return std::tuple(field<1>(drained_relays), field<2>(expired_relays), field<3>(region_delays),
                      field<4>(held_calls));
  }
};

}  // namespace wovenline
