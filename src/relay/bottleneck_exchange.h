// Pools what the trunks from this region to each other region know of their common bottleneck. The relays of a region
// are a millisecond apart, so this is far faster than link state. It is silent while no trunk has a bottleneck.
#pragma once

#include <map>

#include "link/congestion/bottleneck_summary.h"
#include "relay/trunk_connection.h"

namespace wovenline {

// One relay's merged summary of its trunks to a region, which is named by one of its relays.
struct BottleneckMessage {
  RelayId far_relay = kNoRelay;
  BottleneckSummary summary;

  auto tie_fields() { return std::tie(far_relay, summary); }
};

class BottleneckOutput {
 public:
  virtual ~BottleneckOutput() = default;
  virtual void send_to_own_region(const BottleneckMessage& message) = 0;
  virtual void apply_summary(LaneKey lane, const BottleneckSummary& summary) = 0;
};

class BottleneckExchange {
 public:
  // region is that of the lane's far end.
  void update_lane(Instant now, const std::string& region, LaneKey lane, const BottleneckSummary& summary);
  void remove_lane(LaneKey lane);
  // region is that of message.far_relay.
  void receive_message(Instant now, const std::string& region, RelayId sender, const BottleneckMessage& message);
  // Returns the next timeout.
  Instant poll(Instant now, BottleneckOutput& output);

 private:
  struct RelaySummary {
    BottleneckSummary summary;
    Instant receive_time;
  };
  struct FarRegion {
    std::map<LaneKey, BottleneckSummary> lanes;
    std::map<RelayId, RelaySummary> relays;
    BottleneckSummary sent_summary;
    BottleneckSummary applied_summary;
    Instant renewal_time = kDistantPast;
    Instant update_time = kNever;
  };

  void request_update(Instant now, FarRegion& region, const BottleneckSummary& summary);
  static void update_region(Instant now, FarRegion& region, BottleneckOutput& output);

  // A region has an entry while this relay has a lane to it.
  std::map<std::string, FarRegion> regions_;
  Instant timeout_ = kNever;
};

}  // namespace wovenline
