#include "flow/flow_clock.h"

#include <utility>

#include "clock/offset_bounds.h"

namespace wovenline {
namespace {

constexpr Duration kConfirmationTime = kExchangeLifetime + kDeliveryDeadline;
// Exceeds the interval of reports. A route that was silent for longer may lead through relays that have rebooted.
constexpr Duration kMaxRouteSilence = 400ms;
// Rounding and header compression change the bound of one route by less.
constexpr Duration kMinImprovement = 2ms;

}  // namespace

void RetainedBound::add_sample(Instant now, const Route& route, Duration min_offset, Duration max_offset) {
  min_age_ = std::min(min_age_, max_offset - min_offset);
  auto& [older, newer] = pending_;
  if (older && now - older->time >= kConfirmationTime) {
    if (!confirmed_ || older->get_offset_at(now) > confirmed_->get_offset_at(now))
      confirmed_ = {older->offset, older->time};
    older = std::exchange(newer, std::nullopt);
  }
  bool is_improvement = true;
  for (std::optional<PendingSample>& sample : pending_) {
    if (!sample) continue;
    if (route == sample->route && now - sample->route_time < kMaxRouteSilence) {
      sample->route_time = now;
      sample->limit_offset(now, min_offset);
    }
    is_improvement = is_improvement && min_offset > sample->get_offset_at(now) + kMinImprovement;
  }
  if (is_improvement) (older ? newer : older) = {{min_offset, now}, route, now};
}

void RetainedBound::limit_to_arrival(Instant now, Duration max_offset) {
  if (confirmed_) confirmed_->limit_offset(now, max_offset - min_age_);
  for (std::optional<PendingSample>& sample : pending_) {
    if (sample) sample->limit_offset(now, max_offset - min_age_);
  }
}

std::optional<Duration> RetainedBound::get_offset(Instant now) const {
  std::optional<Duration> offset = confirmed_ ? std::optional(confirmed_->get_offset_at(now)) : std::nullopt;
  for (const std::optional<PendingSample>& sample : pending_) {
    if (sample) offset = std::max(offset, std::optional(sample->get_offset_at(now)));
  }
  return offset;
}

std::optional<Instant> FlowClock::prove_send_time(Instant now, const PacketHeader& header, Duration sender_time) {
  const Duration arrival_offset = now.time_since_epoch() - sender_time;
  const std::optional<ClockTranslation>& translation = header.translation;
  std::optional<Duration> proven;
  std::optional<Duration> trusted;
  if (translation) {
    const Duration age = now - translation->get_proven_send_time(header.send_time_ms, now);
    // A clock has stood still, possibly the local one, and a link has yet to notice it.
    if (age < 0us) return std::nullopt;
    proven = arrival_offset - age - get_max_relative_drift(age);
    trusted = *proven + translation->get_credit();
  }
  const bool has_rate_error = translation && translation->has_rate_error;
  // If earlier packets contradict this one, the sender's clock has stood still.
  if (has_rate_error || (fastest_arrival_ && proven > fastest_arrival_->get_offset_at(now).max)) *this = {};
  if (!fastest_arrival_ || arrival_offset < fastest_arrival_->get_offset_at(now).max)
    fastest_arrival_ = {OffsetInterval::from_point(arrival_offset), now};
  const Duration max_offset = fastest_arrival_->get_offset_at(now).max;

  if (trusted > arrival_offset) trusted.reset();
  if (proven) proven_.add_sample(now, header.route, *proven, arrival_offset);
  if (trusted) trusted_.add_sample(now, header.route, *trusted, arrival_offset);
  proven_.limit_to_arrival(now, arrival_offset);
  trusted_.limit_to_arrival(now, arrival_offset);
  proven = std::max(proven, proven_.get_offset(now));
  trusted = std::max(trusted, trusted_.get_offset(now));
  if (!proven) return std::nullopt;
  // With at most half of the round trip as credit, a false wall clock makes no packet late on a symmetric path.
  const Duration max_credit = std::max(max_offset - *proven, proven_.get_min_age()) / 2;
  const Duration offset = std::clamp(trusted.value_or(*proven), *proven, *proven + max_credit);
  if (has_rate_error) *this = {};
  return Instant{sender_time + std::min(offset, arrival_offset)};
}

}  // namespace wovenline
