// Runs an AudioLimiter for each far region on the reports of all trunks from this region to it. Of the relays that
// report, the one with the lowest ID decides, and the others adopt its allowance.
#pragma once

#include <map>

#include "link/congestion/audio_limiter.h"
#include "relay/trunk_connection.h"

namespace wovenline {

// The sum of one relay's trunks to a region, which is named by one of its relays.
struct AudioLimitMessage {
  RelayId far_relay = kNoRelay;
  AudioReport report;
  AudioAllowance allowance;

  auto tie_fields() { return std::tie(far_relay, report, allowance); }
};

class AudioLimitOutput {
 public:
  virtual ~AudioLimitOutput() = default;
  virtual void send_to_own_region(const AudioLimitMessage& message) = 0;
  // To every lane that ends in region.
  virtual void apply_allowance(const std::string& region, const AudioAllowance& allowance) = 0;
};

class AudioLimitExchange {
 public:
  AudioLimitExchange(RelayId self, AudioLimitOutput& output) : self_(self), output_(output) {}

  // region is that of the lane's far end.
  void add_report(Instant now, const std::string& region, LaneKey lane, AudioReport report);
  // region is that of message.far_relay.
  void receive_message(Instant now, const std::string& region, RelayId sender, const AudioLimitMessage& message);
  // Returns the next timeout.
  Instant poll(Instant now);

 private:
  struct TimedReport {
    AudioReport report;
    Instant time;
  };
  struct FarRegion {
    std::map<LaneKey, TimedReport> lanes;
    std::map<RelayId, TimedReport> relays;
    AudioLimiter limiter;
    Instant update_time = kDistantPast;
    // The last time at which a trunk reported a deficit, or reported under a limit.
    Instant active_time = kDistantPast;
  };

  FarRegion& access_region(Instant now, const std::string& name);
  void update_region(Instant now, const std::string& name, FarRegion& region);
  void send_own_report(const FarRegion& region);
  bool is_leader(const FarRegion& region, RelayId relay) const;

  RelayId self_;
  AudioLimitOutput& output_;
  std::map<std::string, FarRegion> regions_;
  Instant timeout_ = kNever;
};

}  // namespace wovenline
