#include "link/rate/trunk/region_pair_controller.h"

#include <cmath>
#include <utility>

#include "common/assertion.h"

namespace wovenline {
namespace {

// Shares of the capacity above which video is shed, and up to which it is restored.
constexpr double kVideoShedUtilization = 0.91;
constexpr double kVideoRestoreUtilization = 0.85;
// The same for original audio, whose cost counts no redundancy and only the headers of full datagrams.
constexpr double kAudioShedUtilization = 0.95;
constexpr double kAudioRestoreUtilization = 0.9;
// One rank can hold many calls. It is restored without that margin if the audio and its overhead would otherwise take
// less than this.
constexpr double kMinAudioUtilization = 0.75;
// A known bottleneck has carried all audio once it has shed none and had no deficit for this long.
constexpr Duration kMinCarriedDuration = 3s;
// For this long afterwards, shed audio returns up to kAudioShedUtilization, if the capacity has kept this share and the
// audio's delay is below this.
constexpr Duration kCarriedAudioMemory = 5s;
constexpr double kMinCarriedCapacityShare = 0.85;
constexpr Duration kMaxDrainedDelay = 30ms;
// Until excess audio is shed, the oldest calls up to this share go first. The rest is for their retransmissions.
constexpr double kUndeferredAudioUtilization = 0.8;
// The few callers of a narrower link bypass it, and one that it kept whole would try to return.
constexpr DataRate kMinDeferringRate = DataRate::from_kbit_s(500);
// A path's loss may be overflow at an overestimated capacity, which only a lower rate reveals. So shed audio leaves
// that share of the capacity unused, up to this.
constexpr double kMaxLossMargin = 0.12;
// Above this loss, the margin within the cost of repair is about half of that or more, and replaces it.
constexpr double kMaxLossWithMargin = 0.3;
// The utilizations of audio fall by what drains a queue in this time.
constexpr Duration kDrainTime = 650ms;
constexpr double kMaxDrainShare = 0.15;
// A deficit: less arrives than this multiple of the audio, and kMinDeficit of what is sent overflows or is late.
// Without a queue of kMinSaturatedDelay, more of the loss may be random than is known yet.
constexpr double kMinAudioCost = 1.1;
constexpr double kMinDeficit = 0.08;
constexpr Duration kLateQueueDelay = 210ms;
constexpr Duration kDeficitWindow = 200ms;
// Established audio is shed after a deficit of this length. New calls with this share of the capacity need none.
constexpr Duration kMinDeficitDuration = 100ms;
constexpr double kMinDeficitDatagramCount = 250;
constexpr double kMinBurstShare = 0.8;
constexpr DataRate kMinBurstRate = DataRate::from_mbit_s(1);
// After a burst to this multiple of the capacity, all new calls wait while established audio is repaired.
constexpr double kMinHeldOverload = 2;
constexpr Duration kBurstHoldTime = 500ms;
// TCP on the same link causes a deficit until it yields, and would take what is shed. So while this share of the audio
// arrives with less than this loss, the deficit must last this many round trips, and one more behind a long queue.
constexpr double kMinTransientShare = 0.55;
constexpr double kMaxTransientLoss = 0.55;
constexpr int kYieldRoundTripCount = 2;
// A limit takes about this long to reach the senders, and their traffic to arrive.
constexpr Duration kMinShedDuration = 400ms;
// A queue of this delay is neither jitter nor a probe's. Redundancy keeps it from draining once audio has this share.
constexpr Duration kStandingQueueDelay = 60ms;
constexpr double kMaxRedundantAudioShare = 0.3;

// The lanes take this long to learn the round trip of a longer path.
constexpr Duration kRoundTripMemory = 1s;
// A silence of all lanes is an outage from this length on. Its backlog and the callers' recovery end within the other.
constexpr Duration kMinOutageDuration = 200ms;
constexpr Duration kOutageRecoveryTime = 1s;
constexpr Duration kMaxOutageQueueDelay = 140ms;
// All lanes keep reporting for this long after the last evidence of congestion.
constexpr Duration kReportingHoldTime = 200ms;

}  // namespace

void RegionPairController::add_report(Instant now, LaneId lane, const TrunkReport& report) {
  if (!std::exchange(has_report_, true)) estimator_.adopt_capacity(now, report.known_capacity);
  if (report.may_be_congested()) evidence_time_ = now;
  pool_.add_report(now, lane, report);
}

const TrunkAllocation& RegionPairController::update_allocation(Instant now) {
  pool_.remove_expired(now);
  pacing_start_time_ = allocation_.is_paced() ? std::min(pacing_start_time_, now) : kNever;
  if (now - evidence_time_ < kReportingHoldTime) {
    pool_.update_exemptions(now);
  } else {
    pool_.clear_evidence();
  }
  const PoolLoad load = pool_.sum_load();
  const DataRate audio_rate = load.offered.get_rate_below(kOriginalAudioLimit);
  const DataRate media_rate =
      audio_rate + load.offered.get_rate_below(kNoPriorityLimit) - load.offered.get_rate_below(kAllAudioLimit);
  const DataRate media_cost = media_rate * get_repair_cost_factor(estimator_.get_path_loss()) + load.overhead;
  // An idle lane that takes over audio first reports what it sent long before.
  const Instant start_time = now - kMinOutageDuration;
  const SampleRange recent{start_time, start_time - load.round_trip_time - load.max_round_trip_rise};
  if (!load.overdue_relays.empty() && allocation_.ack_delay <= AckDelayState::kOverdue &&
      pool_.sum_delivery(recent).datagram_count == 0)
    outage_time_ = now;
  estimator_.update_estimate(now, pool_,
                             {get_admitted_audio_rate(load), media_cost, load.round_trip_time, follows_outage(now)});
  if (estimator_.needs_reports()) evidence_time_ = now;

  track_carried_audio(now);

  allocation_ = {.send_rate = estimator_.get_send_rate(),
                 .capacity = estimator_.get_capacity(),
                 .priority_limit = choose_priority_limit(now, load),
                 .path_loss_percent = static_cast<uint8_t>(std::lround(100 * estimator_.get_path_loss())),
                 .is_probing = estimator_.is_probing(),
                 .is_policed = estimator_.is_policed(),
                 .expects_overflow = estimator_.expects_overflow(),
                 .requests_reports = now - evidence_time_ < kReportingHoldTime,
                 .ack_delay = ack_delay_.update_state(now, load)};
  if (now - estimator_.get_lossy_path_time() < kRoundTripMemory && !allocation_.is_paced()) allocation_.ack_delay = {};
  WOVENLINE_ASSERT(allocation_.priority_limit > 0, "overload never sheds the oldest calls");
  if (!allocation_.is_paced()) return allocation_;
  const DataRate deliverable_rate = estimator_.get_deliverable_rate();
  allocation_.total_demand = load.demand;
  const Duration queue_delay = estimator_.get_queue_delay();
  const bool is_audio_share_low = audio_rate < deliverable_rate * kMaxRedundantAudioShare;

  allocation_.allows_redundancy = queue_delay < kStandingQueueDelay || is_audio_share_low;

  if (get_admitted_audio_rate(load) > deliverable_rate * kAudioShedUtilization && !estimator_.is_competing() &&
      deliverable_rate > kMinDeferringRate) {
    allocation_.deferred_audio_limit = load.offered.find_limit(deliverable_rate * kUndeferredAudioUtilization);
  }

  // Until a bottleneck is confirmed, the delay may be that of a longer path, which callers should leave.
  allocation_.load = {deliverable_rate, audio_rate, media_rate + load.overhead,
                      allocation_.has_capacity() ? queue_delay : 0us, pool_.is_bottleneck_shared()};
  return allocation_;
}

// A long queue that fills at once silences the lanes too. Shed audio needs the probes that this state suspends.
bool RegionPairController::follows_outage(Instant now) const {
  return now - outage_time_ < kOutageRecoveryTime && estimator_.get_queue_delay() < kMaxOutageQueueDelay &&
         allocation_.priority_limit >= kOriginalAudioLimit;
}

void RegionPairController::track_carried_audio(Instant now) {
  const bool carries_all_audio = allocation_.has_capacity() && allocation_.priority_limit >= kOriginalAudioLimit;
  carried_start_time_ = carries_all_audio ? std::min(carried_start_time_, now) : kNever;
  if (!carries_all_audio || now - std::max(carried_start_time_, deficit_time_) < kMinCarriedDuration) return;
  carried_time_ = now;
  carried_capacity_ = allocation_.capacity;
}

// The recovery from a fault overloads a nearly full link for a moment. The margin of a restoration would then keep
// calls shed that the link has just carried.
bool RegionPairController::has_transient_overload_ended(Instant now, const PoolLoad& load) const {
  return now - carried_time_ < kCarriedAudioMemory &&
         estimator_.get_capacity() > carried_capacity_ * kMinCarriedCapacityShare &&
         get_audio_delay(load) < kMaxDrainedDelay;
}

bool RegionPairController::has_call_burst(const PoolLoad& load) const {
  const DataRate new_rate =
      load.offered.get_rate_below(kOriginalAudioLimit) - load.offered.get_rate_below(kEstablishedAudioLimit);
  return new_rate > std::max(estimator_.get_deliverable_rate() * kMinBurstShare, kMinBurstRate);
}

// While audio is shed, the lanes pace the rest. An excess then waits in them, and shows on the link as no deficit.
Duration RegionPairController::get_audio_delay(const PoolLoad& load) const {
  return estimator_.get_queue_delay() +
         (allocation_.has_capacity() ? allocation_.capacity.get_time_for(load.backlog_bytes) : 0us);
}

// An estimate can be wrong, so audio is shed only while less than the admitted audio is seen to arrive.
Priority RegionPairController::find_protected_limit(Instant now, const PoolLoad& load) {
  const DataRate audio_rate = get_admitted_audio_rate(load);
  const Delivery paced = pool_.sum_delivery({now - kDeficitWindow, pacing_start_time_});
  const bool is_saturated = allocation_.priority_limit < kOriginalAudioLimit || paced.queue_delay > kMinSaturatedDelay;
  const double random_loss = is_saturated ? std::min(estimator_.get_path_loss(), kMaxUsualLoss) : kMaxUsualLoss;
  const bool is_late =
      paced.queue_delay > kLateQueueDelay && paced.delivered_rate < paced.send_rate * (1 - kMinDeficit);
  // The lanes then hold the excess back.
  const bool is_held = estimator_.get_queue_delay() > kMinSaturatedDelay && allocation_.has_capacity() &&
                       allocation_.capacity < audio_rate * (1 - kMinDeficit);
  const bool has_deficit = !estimator_.is_competing() && !follows_outage(now) &&
                           paced.delivered_rate < audio_rate * kMinAudioCost &&
                           (paced.get_loss() > random_loss + kMinDeficit || is_late || is_held);
  if (has_deficit) deficit_time_ = now;
  deficit_start_time_ = now - deficit_time_ < kMinDeficitDuration ? std::min(deficit_start_time_, now) : kNever;
  const Duration round_trip_time = std::max(load.round_trip_time, 5 * paced.queue_delay / 2);
  // One stall of a relay shows as a deficit for as long as the window holds it.
  const Duration transient_duration =
      std::max((kYieldRoundTripCount + (paced.queue_delay > kLongQueueDelay ? 1 : 0)) * round_trip_time,
               kDeficitWindow + kMinDeficitDuration);
  const bool may_be_transient =
      paced.delivered_rate > audio_rate * kMinTransientShare && paced.get_loss() < kMaxTransientLoss;
  const bool is_overload =
      has_deficit &&
      deficit_time_ - deficit_start_time_ >= (may_be_transient ? transient_duration : kMinDeficitDuration) &&
      (is_held || pool_.sum_delivery({deficit_start_time_}).datagram_count >= kMinDeficitDatagramCount);
  // Once established audio is shed, any overflow confirms the estimate. Once all new calls are, a standing delay does.
  const bool is_still_overloaded = allocation_.priority_limit < kEstablishedAudioLimit &&
                                   paced.queue_delay < kLongQueueDelay &&
                                   paced.get_loss() > random_loss + kMinDeficit / 2;
  const bool is_still_delayed = allocation_.priority_limit <= kEstablishedAudioLimit && !estimator_.is_competing() &&
                                get_audio_delay(load) > kStandingQueueDelay;
  if (is_overload || is_still_overloaded || is_still_delayed) return 0;
  return has_call_burst(load) || allocation_.priority_limit < kOriginalAudioLimit ? kEstablishedAudioLimit
                                                                                  : kOriginalAudioLimit;
}

Priority RegionPairController::choose_priority_limit(Instant now, const PoolLoad& load) {
  const Priority min_limit = find_protected_limit(now, load);
  DataRate capacity = estimator_.get_capacity();
  // Audio is not paced, so a backoff cannot test a burst of new calls without shedding it.
  if (capacity == DataRate() && has_call_burst(load)) capacity = estimator_.get_deliverable_rate();
  if (capacity == DataRate()) return kNoPriorityLimit;
  if (has_call_burst(load) && load.offered.get_rate_below(kOriginalAudioLimit) > capacity * kMinHeldOverload &&
      now - std::min(pacing_start_time_, now) < kBurstHoldTime) {
    return std::min(allocation_.priority_limit, kEstablishedAudioLimit);
  }
  const double path_loss = estimator_.get_path_loss();
  const double media_share = 1 / get_repair_cost_factor(path_loss);
  const double drain_share = std::min(to_seconds(get_audio_delay(load)) / to_seconds(kDrainTime), kMaxDrainShare);
  const double loss_margin = path_loss > kMaxLossWithMargin ? 0 : std::min(path_loss, kMaxLossMargin);
  const double audio_share = media_share * (1 - loss_margin);
  // Overhead is mostly the redundancy of audio, which precedes video and yields to other audio.
  const auto find_limit = [&](double video_utilization, double audio_utilization) {
    return std::max(load.offered.find_limit((capacity * video_utilization - load.overhead) * media_share),
                    std::min(load.offered.find_limit(capacity * ((audio_utilization - drain_share) * audio_share)),
                             kOriginalAudioLimit));
  };
  const Priority max_limit = estimator_.is_competing() ? make_priority(Layer::kVideo1, 0) : kNoPriorityLimit;
  const Priority limit = std::min(allocation_.priority_limit, max_limit);
  const DataRate restored_rate =
      load.offered.get_rate_below(find_limit(kVideoRestoreUtilization, kAudioRestoreUtilization));
  const bool is_underused =
      limit < kOriginalAudioLimit && restored_rate + load.overhead < capacity * (kMinAudioUtilization * media_share);
  const bool fits_again =
      limit < kOriginalAudioLimit && has_transient_overload_ended(now, load) &&
      load.offered.get_rate_below(kOriginalAudioLimit) < capacity * (kAudioShedUtilization * audio_share);
  const Priority restored_limit =
      std::min(find_limit(kVideoRestoreUtilization,
                          is_underused || fits_again ? kAudioShedUtilization : kAudioRestoreUtilization),
               max_limit);
  if (const Priority shed_limit = std::max(find_limit(kVideoShedUtilization, kAudioShedUtilization), min_limit);
      shed_limit < limit) {
    shed_time_ = now;
    return shed_limit < kOriginalAudioLimit ? std::max(restored_limit, min_limit) : shed_limit;
  }
  const bool may_restore =
      limit < kOriginalAudioLimit || (now - shed_time_ >= kMinShedDuration && !estimator_.is_backing_off());
  return may_restore ? std::max(limit, restored_limit) : limit;
}

}  // namespace wovenline
