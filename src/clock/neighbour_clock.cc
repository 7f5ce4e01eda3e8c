#include "clock/neighbour_clock.h"

namespace wovenline {
namespace {

constexpr Duration kClaimLifetime = 6s;  // Outlasts several lost probes.
// A send time that is further in the past comes from a restarted neighbour.
constexpr Duration kMaxReordering = 2s;
// With more jitter, or while a route changes, a few probes can match a baseline by chance.
constexpr Duration kMaxStableJitter = 12ms;
constexpr Duration kMinStableDuration = 2500ms;
// Jitter does not lengthen two round trips in a row by this much.
constexpr Duration kMinRouteChange = 150ms;
// The error of the wall clocks can exceed a short round trip; neither direction is ever reported as free.
constexpr double kMinDelayShare = 0.05;

}  // namespace

ClockProbe NeighbourClock::create_probe(Instant now, const ClockClaim& local_claim) {
  first_send_time_ = std::min(first_send_time_, now);
  ClockProbe probe{.send_time = now, .claim = local_claim, .requests_reply = !has_recent_exchange(now)};
  if (now - receive_time_ < kClaimLifetime) probe.echo = {remote_send_time_, now - receive_time_};
  return probe;
}

bool NeighbourClock::receive_probe(Instant now, const ClockProbe& probe) {
  const Duration advance = probe.send_time - remote_send_time_;
  if (advance < 0us && advance > -kMaxReordering) return false;
  if (advance == 0us && (!probe.echo || probe.echo->send_time <= exchange_time_)) return false;
  remote_send_time_ = probe.send_time;
  receive_time_ = now;
  // An echo outside this range is of a probe from before the local relay restarted.
  if (!probe.echo || probe.echo->send_time < first_send_time_ || probe.echo->send_time > now) return true;

  const Instant remote_receive_time = probe.send_time - probe.echo->hold_time;
  const OffsetInterval offset{probe.send_time - now, remote_receive_time - probe.echo->send_time};
  if (std::chrono::abs(offset.get_width() - recent_offsets_.front().get_width()) > kMaxStableJitter)
    stable_start_time_ = kNever;
  stable_start_time_ = std::min(stable_start_time_, now);
  if (!has_recent_exchange(now) || !offset.overlaps(recent_offsets_.front().widen_by(1ms)))
    recent_offsets_.fill(offset);
  std::shift_right(recent_offsets_.begin(), recent_offsets_.end(), 1);
  recent_offsets_.front() = offset;
  exchange_time_ = probe.echo->send_time;

  offset_filter_.add_exchange({.request_time = exchange_time_,
                               .remote_upper_bound = remote_receive_time.time_since_epoch(),
                               .remote_lower_bound = probe.send_time.time_since_epoch(),
                               .reply_time = now});
  claim_ = probe.claim;
  baseline_ = probe.baseline;
  baseline_error_ = probe.baseline_error;
  return true;
}

std::optional<ClockClaim> NeighbourClock::get_claim(Instant now) const {
  const std::optional<OffsetInterval> offset = offset_filter_.get_interval(now);
  if (!claim_ || !offset || !has_recent_exchange(now)) return std::nullopt;
  ClockClaim claim = *claim_;
  claim.estimate += offset->get_midpoint();
  if (claim.interval) claim.interval = (*claim.interval + *offset).widen_by(get_max_drift(now - exchange_time_));
  return claim;
}

std::optional<OffsetInterval> NeighbourClock::get_estimate_interval(Instant now) const {
  const std::optional<OffsetInterval> offset = offset_filter_.get_interval(now);
  if (!claim_ || !offset || !has_recent_exchange(now)) return std::nullopt;
  return offset->shift_by(claim_->estimate);
}

std::optional<OffsetInterval> NeighbourClock::get_baseline_interval(Instant now) const {
  const std::optional<OffsetInterval> filtered = get_estimate_interval(now);
  if (!filtered || !claim_) return std::nullopt;
  const OffsetInterval recent = recent_offsets_[0].intersect_with(recent_offsets_[1]).shift_by(claim_->estimate);
  return recent.get_width() > filtered->get_width() + kMinRouteChange ? recent : filtered;
}

std::optional<BaselineComparison> NeighbourClock::compare_with_baseline(Instant now, Duration wall_offset) const {
  const std::optional<OffsetInterval> estimate = get_estimate_interval(now);
  if (!estimate || !baseline_) return std::nullopt;
  return BaselineComparison{.incoming_error = wall_offset - estimate->min - baseline_->max,
                            .outgoing_error = wall_offset - estimate->max - baseline_->min,
                            .baseline_error = baseline_error_,
                            .is_repeated = receive_time_ > stable_start_time_,
                            .is_stable = receive_time_ - stable_start_time_ >= kMinStableDuration};
}

double NeighbourClock::get_forward_delay_share(Duration local_estimate, Duration round_trip_time) const {
  // An exchange with another round trip was queued, or partly took an earlier route.
  const OffsetInterval offset = std::ranges::min(recent_offsets_, {}, [&](const OffsetInterval& exchange) {
    return std::chrono::abs(exchange.get_width() - round_trip_time);
  });
  if (!claim_ || round_trip_time <= 0us) return 0.5;
  const Duration forward_delay =
      offset.max + claim_->estimate - local_estimate + (round_trip_time - offset.get_width()) / 2;
  const double share = to_seconds(forward_delay) / to_seconds(round_trip_time);
  // Far outside 0 to 1, the two relays disagree about mesh time.
  if (share < -0.5 || share > 1.5) return 0.5;
  return std::clamp(share, kMinDelayShare, 1 - kMinDelayShare);
}

bool NeighbourClock::has_recent_exchange(Instant now) const { return now - exchange_time_ < kClaimLifetime; }

}  // namespace wovenline
