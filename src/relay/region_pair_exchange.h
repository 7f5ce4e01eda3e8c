// Connects the lanes from this region to each other region with their RegionPairController. The controller of a far
// region runs on the relay of this region that a hash selects, so reports and allocations take a millisecond, never
// cross the bottleneck, and grow only linearly with the relays. Trunks within the region have a controller per relay.
#pragma once

#include <map>

#include "link/rate/trunk/region_pair_controller.h"
#include "relay/lane_types.h"
#include "wire/relay_contact.h"

namespace wovenline {

struct LaneReportMessage {
  LaneKey lane;
  TrunkReport report;

  auto tie_fields() { return std::tuple(field<1>(lane), field<2>(report)); }
};

struct TrunkLanes {
  RelayId neighbour = kNoRelay;
  LaneMask lanes = 0;

  bool operator==(const TrunkLanes&) const = default;
  auto tie_fields() { return std::tuple(field<1>(neighbour), field<2>(lanes)); }
};

// For the receiver's lanes to the region of far_relay.
struct AllocationMessage {
  RelayId far_relay = kNoRelay;
  TrunkAllocation allocation;
  // These lanes do not cross the bottleneck.
  std::vector<TrunkLanes> exempt_lanes;

  bool operator==(const AllocationMessage&) const = default;
  auto tie_fields() { return std::tuple(field<1>(far_relay), field<2>(allocation), field<3>(exempt_lanes)); }

  TrunkAllocation get_allocation(LaneKey lane) const {
    const auto trunk = std::ranges::find(exempt_lanes, lane.neighbour, &TrunkLanes::neighbour);
    const bool is_exempt = trunk != exempt_lanes.end() && (trunk->lanes & get_lane_bit(lane.lane_index)) != 0;
    return is_exempt ? TrunkAllocation{.requests_reports = true} : allocation;
  }
};

class RegionPairOutput {
 public:
  virtual ~RegionPairOutput() = default;
  // relay is in this region, and may be this relay.
  virtual void send_report(RelayId relay, const LaneReportMessage& message) = 0;
  virtual void send_allocation(RelayId relay, const AllocationMessage& message) = 0;
};

class RegionPairExchange {
 public:
  RegionPairExchange(const RelayContact& self, RegionPairOutput& output)
      : self_(self.id), own_region_(self.region), output_(output) {}

  // The other relays of this region to which a usable trunk leads.
  void set_peers(std::vector<RelayId> peers);
  // far_region is that of the lane's neighbour, in both.
  void submit_report(const std::string& far_region, const LaneReportMessage& message);
  void receive_report(Instant now, const std::string& far_region, RelayId sender, const LaneReportMessage& message);
  // Returns the next timeout.
  Instant poll(Instant now);

 private:
  struct FarRegion {
    RegionPairController controller;
    std::map<RelayId, AllocationMessage> sent_messages;
    Instant report_time;
    Instant update_time = kNever;
    Instant renewal_time = kDistantPast;
  };

  void update_region(Instant now, FarRegion& region);

  RelayId self_;
  std::string own_region_;
  RegionPairOutput& output_;
  std::vector<RelayId> controller_hosts_{self_};
  std::map<std::string, FarRegion> regions_;
  Instant timeout_ = kNever;
};

}  // namespace wovenline
