#include "link/rate/trunk/lane_pool.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/limit_counter.h"

namespace wovenline {
namespace {

// 400 trunks of 8 lanes. Further lanes stay unpaced.
constexpr size_t kMaxLaneCount = 3200;
constexpr size_t kMaxSampleCount = 40;
// A lane whose samples cover less than this share of the others' time was idle for the rest.
constexpr double kMinCoveredShare = 0.85;
// A sample ends at an acknowledgement, so its duration varies. The rate of a shorter one is that of a single batch.
constexpr Duration kSampleDurationSpread = 10ms;
constexpr Duration kMinRateDuration = 18ms;
// From the end of a sample to its report.
constexpr Duration kMaxReportDelay = 40ms;

// A lane does not share a bottleneck if it has under this share of the others' loss and queue delay, provided that it
// should have lost kMinExpectedLossCount datagrams, or met kMinConclusiveQueueDelay with kMinDatagramCount datagrams.
constexpr double kMaxExemptShare = 0.12;
constexpr double kMinConclusiveLoss = 0.2;
constexpr double kMinExpectedLossCount = 8;
constexpr Duration kMinConclusiveQueueDelay = 30ms;
constexpr double kMinDatagramCount = 8;
// A lane with this much loss or queue delay is congested.
constexpr double kMinCongestedLoss = 0.1;
constexpr Duration kMinCongestedQueueDelay = 10ms;
constexpr Duration kExemptionWindow = 250ms;
// A lane that was congested is not exempted for this long. The others may still be reporting a queue that has drained.
constexpr Duration kCongestionMemory = 1s;
// A short queue drops in bursts, which can miss one lane for a whole window. So a lane that is exempted for its loss
// must also have under this share of the other lanes' loss over the whole congestion, weighted with this half-life.
constexpr double kMaxExemptLongTermShare = 0.3;
constexpr Duration kLongTermLossHalfLife = 5s;
// The probes of a known bottleneck lose less, so more is a new fault, of which earlier loss tells nothing.
constexpr double kMaxOverflowLoss = 0.3;

bool is_congested(const Delivery& lane) {
  return lane.get_loss() > kMinCongestedLoss || lane.queue_delay > kMinCongestedQueueDelay;
}

void add_delivery(Delivery& sum, const Delivery& lane) {
  sum.send_rate += lane.send_rate;
  sum.delivered_rate += lane.delivered_rate;
  sum.datagram_count += lane.datagram_count;
  sum.sent_bytes += lane.sent_bytes;
  sum.lost_bytes += lane.lost_bytes;
  sum.duration = std::max(sum.duration, lane.duration);
  if (lane.datagram_count == 0) return;
  sum.queue_delay +=
      from_seconds(to_seconds(lane.queue_delay - sum.queue_delay) * lane.datagram_count / sum.datagram_count);
}

const LimitCounter kLaneLimit("region_pair_lanes", "further lanes between two regions are not paced");

}  // namespace

void LanePool::add_report(Instant now, LaneId id, const TrunkReport& report) {
  if (lanes_.size() >= kMaxLaneCount && !lanes_.contains(id)) return kLaneLimit.record_overflow();
  Lane& lane = lanes_[id];
  lane.report_time = now;
  lane.report.round_trip_time = report.round_trip_time;
  lane.report.is_overdue = report.is_overdue;
  lane.report.round_trip_rise = report.round_trip_rise;

  lane.report.demand = report.demand;
  lane.report.backlog_bytes = report.backlog_bytes;
  lane.report.overhead = report.overhead;
  if (!report.offered_rates.empty()) lane.report.offered_rates = report.offered_rates;
  for (const DeliverySample& sample : report.samples) {
    lane.samples.push_back({now, sample});
    if (sample.may_be_congested() && !congested_trunks_.contains(id >> 8)) congested_trunks_.push_back(id >> 8);
  }
  while (lane.samples.size() > kMaxSampleCount) lane.samples.pop_front();
}

void LanePool::remove_expired(Instant now) {
  std::erase_if(lanes_, [now](const auto& entry) { return now - entry.second.report_time > kTrunkMessageLifetime; });
}

Delivery LanePool::sum_lane(const Lane& lane, const SampleRange& range, Duration min_duration) {
  Delivery sum;
  Duration send_duration{};
  for (auto entry = lane.samples.rbegin(); entry != lane.samples.rend(); ++entry) {
    const auto& [report_time, sample] = *entry;
    const Duration sample_duration{sample.send_duration_us};
    if (report_time <= range.reported_after || report_time - sample.age - sample_duration < range.sent_after) break;
    // A merged sample of earlier intervals lies mostly before the range.
    if (report_time - sample_duration / 2 < range.reported_after - 2 * kTrunkReportInterval) break;
    add_delivery(sum, {.datagram_count = static_cast<double>(sample.datagram_count),
                       .sent_bytes = static_cast<double>(sample.delivered_bytes) + sample.lost_bytes,
                       .lost_bytes = static_cast<double>(sample.lost_bytes),
                       .queue_delay = sample.queue_delay});
    send_duration += sample_duration;
    sum.duration += Duration{sample.arrival_duration_us};
  }
  const Duration idle_time = std::max(min_duration - sum.duration, 1us);
  sum.send_rate = DataRate::from_bytes(sum.sent_bytes, send_duration + idle_time);
  sum.delivered_rate = DataRate::from_bytes(sum.sent_bytes - sum.lost_bytes, sum.duration + idle_time);
  return sum;
}

Delivery LanePool::sum_delivery(const SampleRange& range) const {
  double weighted_seconds = 0;
  double sent_bytes = 1;
  for (const auto& [id, lane] : lanes_) {
    if (lane.is_exempt) continue;
    const Delivery delivery = sum_lane(lane, range, {});
    weighted_seconds += to_seconds(delivery.duration) * delivery.sent_bytes;
    sent_bytes += delivery.sent_bytes;
  }
  const double mean_seconds = weighted_seconds / sent_bytes;
  Delivery sum;
  for (const auto& [id, lane] : lanes_) {
    if (lane.is_exempt) continue;
    const Duration min_duration =
        std::max(from_seconds(mean_seconds * kMinCoveredShare) - kSampleDurationSpread, kMinRateDuration);
    Delivery own = sum_lane(lane, range, min_duration);
    // A thin lane has no sample in some report intervals, and its previous rates still apply.
    if (own.datagram_count == 0 && !lane.samples.empty()) {
      const auto& [report_time, sample] = lane.samples.back();
      if (range.reported_after - report_time < Duration{sample.arrival_duration_us} + kMaxReportDelay) {
        const Delivery previous =
            sum_lane(lane, {report_time - 2 * kTrunkReportInterval, range.sent_after}, min_duration);
        own = {previous.send_rate, previous.delivered_rate};
      }
    }
    add_delivery(sum, own);
  }
  sum.duration = from_seconds(mean_seconds);
  return sum;
}

PoolLoad LanePool::sum_load() const {
  PoolLoad load;
  double weighted_seconds = 0;
  for (const auto& [id, lane] : lanes_) {
    if (lane.is_exempt) continue;
    load.offered.add_rates(lane.report.offered_rates);
    load.max_round_trip_rise = std::max(load.max_round_trip_rise, lane.report.round_trip_rise);

    const uint32_t far_relay = static_cast<uint32_t>(id) >> 8;
    if (lane.report.is_overdue && !load.overdue_relays.contains(far_relay)) load.overdue_relays.push_back(far_relay);
    load.demand += lane.report.demand;
    load.backlog_bytes += lane.report.backlog_bytes;
    load.overhead += lane.report.overhead;
    weighted_seconds += lane.report.demand.get_bytes_in(lane.report.round_trip_time);
  }
  if (load.demand > DataRate()) load.round_trip_time = load.demand.get_time_for(weighted_seconds);
  return load;
}

void LanePool::update_exemptions(Instant now) {
  const SampleRange range{now - kExemptionWindow};
  Delivery shared;
  Delivery total;
  for (const auto& [id, lane] : lanes_) {
    const Delivery own = sum_lane(lane, range, {});
    add_delivery(total, own);
    if (is_congested(own)) add_delivery(shared, own);
  }
  const Duration elapsed = now - std::exchange(exemption_update_time_, now);
  const double decay = std::exp2(-to_seconds(elapsed) / to_seconds(kLongTermLossHalfLife));
  for (auto& [id, lane] : lanes_) {
    const Delivery own = sum_lane(lane, range, {});
    const double other_loss = (total.lost_bytes - own.lost_bytes) / (total.sent_bytes - own.sent_bytes + 1);
    lane.lost_bytes = lane.lost_bytes * decay + own.lost_bytes;
    lane.expected_lost_bytes = lane.expected_lost_bytes * decay + own.sent_bytes * other_loss;
    if (own.datagram_count < kMinDatagramCount) continue;
    // Small datagrams pass a full queue or a policer more easily, so they count by their bytes.
    const double datagram_count =
        std::min(own.datagram_count, shared.datagram_count * own.sent_bytes / (shared.sent_bytes + 1));
    const bool lacks_loss =
        shared.get_loss() > kMinConclusiveLoss && shared.get_loss() * shared.datagram_count >= kMinExpectedLossCount &&
        shared.get_loss() * datagram_count >= kMinExpectedLossCount &&
        own.get_loss() < shared.get_loss() * kMaxExemptShare &&
        (shared.get_loss() > kMaxOverflowLoss || lane.lost_bytes < lane.expected_lost_bytes * kMaxExemptLongTermShare);
    const bool lacks_queue = shared.queue_delay >= kMinConclusiveQueueDelay &&
                             to_seconds(own.queue_delay) < to_seconds(shared.queue_delay) * kMaxExemptShare;
    const bool covers_range = to_seconds(own.duration) >= to_seconds(shared.duration) * kMinCoveredShare;
    if (is_congested(own)) lane.congestion_time = now;
    lane.is_exempt = now - lane.congestion_time > kCongestionMemory &&
                     (lane.is_exempt || (covers_range && (lacks_loss || lacks_queue)));
  }
}

void LanePool::clear_evidence() {
  congested_trunks_ = {};
  for (auto& [id, lane] : lanes_) {
    lane.is_exempt = false;
    lane.lost_bytes = lane.expected_lost_bytes = 0;
  }
}

bool LanePool::is_bottleneck_shared() const {
  return congested_trunks_.size() > 1 &&
         std::none_of(lanes_.begin(), lanes_.end(), [](const auto& entry) { return entry.second.is_exempt; });
}

std::vector<PooledLane> LanePool::list_lanes() const {
  std::vector<PooledLane> lanes;
  lanes.reserve(lanes_.size());
  for (const auto& [id, lane] : lanes_) lanes.push_back({id, lane.is_exempt});
  return lanes;
}

}  // namespace wovenline
