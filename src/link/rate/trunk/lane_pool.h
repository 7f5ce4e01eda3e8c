// The recent reports of all lanes from one region to another, and which of those lanes share a bottleneck.
#pragma once

#include <cmath>
#include <deque>
#include <map>

#include "link/rate/trunk/priority_rates.h"

namespace wovenline {

// sending relay << 32 | far relay << 8 | lane index.
using LaneId = uint64_t;

struct PooledLane {
  LaneId id = 0;
  // The lane has been measured not to cross the bottleneck of the others.
  bool is_exempt = false;
};

// The sum of DeliverySamples over time and lanes.
struct Delivery {
  DataRate send_rate;
  DataRate delivered_rate;
  double datagram_count = 0;
  double sent_bytes = 0;
  double lost_bytes = 0;
  // The mean, weighted by datagrams.
  Duration queue_delay{};
  // The longest arrival duration of a lane.
  Duration duration{};

  double get_loss() const { return sent_bytes > 0 ? lost_bytes / sent_bytes : 0; }
  // An upper bound on its standard error under independent loss.
  double get_loss_deviation() const { return std::sqrt(get_loss() / (datagram_count + 1)); }
};

// Selects samples by the time of their report and by the send time of their first datagram.
struct SampleRange {
  Instant reported_after = kDistantPast;
  Instant sent_after = kDistantPast;
};

struct PoolLoad {
  PriorityRates offered;
  DataRate demand;
  DataRate overhead;
  double backlog_bytes = 0;
  // The mean, weighted by demand.
  Duration round_trip_time{};
  Duration max_round_trip_rise{};
  // Up to two of the far relays whose acknowledgements are overdue.
  InlineVector<uint32_t, 2> overdue_relays;
};

class LanePool {
 public:
  void add_report(Instant now, LaneId id, const TrunkReport& report);
  void remove_expired(Instant now);

  // Both cover the lanes that are not exempt.
  Delivery sum_delivery(const SampleRange& range) const;
  PoolLoad sum_load() const;

  // Exempts each lane that has neither the loss nor the queue of the congested ones, and ends the exemption of
  // each lane that shows congestion itself.
  void update_exemptions(Instant now);
  void clear_evidence();
  // True once two trunks have shown congestion, while no lane is exempt.
  bool is_bottleneck_shared() const;
  std::vector<PooledLane> list_lanes() const;

 private:
  struct TimedSample {
    Instant report_time;
    DeliverySample sample;
  };
  struct Lane {
    // Without samples.
    TrunkReport report;
    Instant report_time;
    std::deque<TimedSample> samples;
    Instant congestion_time = kDistantPast;
    // Decaying sums over the present congestion: what the lane has lost, and what it would at the other lanes' loss.
    double lost_bytes = 0;
    double expected_lost_bytes = 0;
    bool is_exempt = false;
  };

  // The rates take the samples to span at least min_duration.
  static Delivery sum_lane(const Lane& lane, const SampleRange& range, Duration min_duration);

  std::map<LaneId, Lane> lanes_;
  InlineVector<LaneId, 2> congested_trunks_;
  Instant exemption_update_time_ = kDistantPast;
};

}  // namespace wovenline
