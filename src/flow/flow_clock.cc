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
// The first packets of a flow have often waited for a handshake.
constexpr Duration kInitialAgePeriod = 500ms;

}  // namespace

void PendingFlowSample::compare_with(const Route& other_route, const FlowSample& other) {
  if (other_route != route || other.time - route_time >= kMaxRouteSilence) return;
  route_time = other.time;
  limit_offset(other.time, other.min_offset);
}

void MinAgeTracker::add_sample(const Route& route, const FlowSample& sample) {
  min_age_ = std::min(min_age_, sample.get_age());
  start_time_ = std::min(start_time_, sample.time);
  auto& [older, newer] = pending_;
  if (older && sample.time - older->time >= kConfirmationTime) {
    confirmed_age_ = std::min(confirmed_age_.value_or(24h), older->get_age());
    older = std::exchange(newer, std::nullopt);
  }
  for (std::optional<PendingFlowSample>& pending : pending_) {
    if (pending) pending->compare_with(route, sample);
  }
  std::optional<PendingFlowSample>& best = older && sample.time - start_time_ >= kInitialAgePeriod ? newer : older;
  if (!best || sample.get_age() < best->get_age()) best = {sample, route, sample.time};
}

void RetainedBound::add_sample(const Route& route, const FlowSample& sample) {
  const Instant now = sample.time;
  min_age_.add_sample(route, sample);
  auto& [older, newer] = pending_;
  if (older && now - older->time >= kConfirmationTime) {
    if (!confirmed_ || older->get_offset_at(now) > confirmed_->get_offset_at(now))
      confirmed_ = static_cast<const FlowSample&>(*older);
    older = std::exchange(newer, std::nullopt);
  }
  bool is_improvement = true;
  for (std::optional<PendingFlowSample>& pending : pending_) {
    if (!pending) continue;
    pending->compare_with(route, sample);
    is_improvement = is_improvement && sample.min_offset > pending->get_offset_at(now) + kMinImprovement;
  }
  if (is_improvement) (older ? newer : older) = {sample, route, now};
}

void RetainedBound::limit_to_arrival(Instant now, Duration max_offset) {
  const Duration limit = max_offset - min_age_.get_confirmed_age();
  if (confirmed_) confirmed_->limit_offset(now, limit);
  for (std::optional<PendingFlowSample>& sample : pending_) {
    if (sample) sample->limit_offset(now, limit);
  }
}

void RetainedBound::lower_offset(Duration distance) {
  if (confirmed_) confirmed_->min_offset -= distance;
  for (std::optional<PendingFlowSample>& sample : pending_) {
    if (sample) sample->min_offset -= distance;
  }
}

std::optional<Duration> RetainedBound::get_offset(Instant now, Duration sender_time) const {
  std::optional<Duration> offset;
  const auto apply_sample = [&](const auto& sample) {
    if (sample && sample->sender_time <= sender_time)
      offset = std::max(offset, std::optional(sample->get_offset_at(now)));
  };
  apply_sample(confirmed_);
  std::ranges::for_each(pending_, apply_sample);
  return offset;
}

void FlowClock::discard_bounds() {
  proven_ = trusted_ = {};
  fastest_arrival_.reset();
  arrival_gain_ = {};
}

std::optional<Duration> FlowClock::check_causality(Instant now, Duration sender_time, std::optional<Duration> proven) {
  const Duration arrival_offset = now.time_since_epoch() - sender_time;
  const Duration max_offset = fastest_arrival_ ? fastest_arrival_->get_offset_at(now).max : Duration::max();
  // A clock has moved, and a link has yet to notice it.
  if (proven > arrival_offset) contradiction_time_ = now;
  // A relay's clock does not change the arrival.
  has_refuted_proofs_ =
      arrival_offset < max_offset && std::max(proven, proven_.get_offset(now, sender_time)) > arrival_offset;
  if (proven > std::min(max_offset, arrival_offset) && now - contradiction_time_ < kConfirmationTime) proven.reset();
  // If earlier packets contradict this one, the sender's clock has stood still.
  if (has_refuted_proofs_ || proven > max_offset) discard_bounds();
  if (!fastest_arrival_ || arrival_offset < max_offset)
    fastest_arrival_ = {OffsetInterval::from_point(arrival_offset), now};
  return proven;
}

std::optional<Instant> FlowClock::prove_send_time(Instant now, const PacketHeader& header, Duration sender_time,
                                                  Duration lost_time, Instant checked_time) {
  const Duration arrival_offset = now.time_since_epoch() - sender_time;
  const std::optional<ClockTranslation>& translation = header.translation;
  const bool has_rate_error = translation && translation->has_rate_error;
  const Duration new_lost_time = lost_time - std::exchange(lost_time_, lost_time);
  if (has_rate_error || new_lost_time >= kDeliveryDeadline) discard_bounds();
  proven_.lower_offset(new_lost_time);
  trusted_.lower_offset(new_lost_time);

  std::optional<Duration> proven;
  if (translation) {
    const Duration age = now - translation->get_proven_send_time(header.send_time_ms, now);
    proven = arrival_offset - age - get_max_relative_drift(age);
  }
  // Less the part that drift explains.
  const Duration gain = fastest_arrival_ ? fastest_arrival_->get_offset_at(now).min - arrival_offset : 0us;
  arrival_gain_.add_arrival(now, header.route, arrival_offset, gain, checked_time);
  proven = check_causality(now, sender_time, proven);
  const Duration max_offset = fastest_arrival_ ? fastest_arrival_->get_offset_at(now).max : arrival_offset;
  std::optional<Duration> trusted;
  if (proven && translation && *proven + translation->get_credit() <= arrival_offset)
    trusted = *proven + translation->get_credit();
  if (proven && trusted && translation) {
    trusted_.lower_offset(
        credit_monitor_.add_sample(now, header.route, {*proven, *trusted}, translation->get_margin()));
  } else {
    credit_monitor_.reset_route(header.route);
  }
  if (proven) proven_.add_sample(header.route, {sender_time, *proven, arrival_offset, now});
  if (trusted) trusted_.add_sample(header.route, {sender_time, *trusted, arrival_offset, now});
  proven_.limit_to_arrival(now, arrival_offset);
  trusted_.limit_to_arrival(now, arrival_offset);
  proven = std::max(proven, proven_.get_offset(now, sender_time));
  trusted = std::max(trusted, trusted_.get_offset(now, sender_time));
  if (!proven) return std::nullopt;
  // With at most half of the round trip as credit, a false wall clock makes no packet late on a symmetric path.
  const Duration max_credit = std::max(max_offset - *proven, proven_.get_min_age()) / 2;
  const Duration offset = std::clamp(trusted.value_or(*proven), *proven, *proven + max_credit);
  const Instant send_time{sender_time + arrival_gain_.limit_offset(std::min(offset, arrival_offset))};
  if (has_rate_error) discard_bounds();
  return send_time;
}

}  // namespace wovenline
