#include "clock/link_clock.h"

namespace wovenline {
namespace {

// The error of the wall clocks can exceed a short round trip; neither direction is ever reported as free.
constexpr double kMinDelayShare = 0.05;
// Above the jitter of most trunks, and below the variation of a queue.
constexpr Duration kMaxStableJitter = 20ms;

// Returns measured if claim is absent or contradicts it.
OffsetInterval limit_claim(const std::optional<OffsetInterval>& claim, const OffsetInterval& measured) {
  return claim && claim->overlaps(measured) ? claim->intersect_with(measured) : measured;
}

// If the two claims contradict each other, either can be the true one.
OffsetInterval combine_claims(const OffsetInterval& first, const OffsetInterval& second) {
  return first.overlaps(second) ? first.intersect_with(second) : first.extend_to(second);
}

}  // namespace

void LinkClock::add_exchange(const ClockExchange& exchange) {
  if (exchange.request_time > exchange.reply_time || exchange.request_time < last_exchange_.request_time) return;
  const OffsetInterval sample = exchange.get_sample();
  if (last_exchange_.request_time == kDistantPast || !sample.overlaps(recent_samples_.front().widen_by(1ms))) {
    recent_samples_.fill(sample);
    recent_sample_count_ = 0;
  }
  ++recent_sample_count_;
  std::shift_right(recent_samples_.begin(), recent_samples_.end(), 1);
  recent_samples_.front() = sample;
  last_exchange_ = exchange;
  const std::optional<OffsetInterval> previous = bounds_.get_interval(exchange.reply_time);
  const std::optional<OffsetInterval> previous_claim = claim_.get_offset(exchange.reply_time);
  bounds_.add_exchange(exchange);
  rate_.add_exchange(exchange, bounds_);
  claim_.add_exchange(exchange, bounds_);
  if (previous) keep_earlier_offsets(exchange.reply_time, *previous, previous_claim);
}

// An exchange that spans a standstill shows only a part of it, so the size of the move does not give these offsets.
void LinkClock::keep_earlier_offsets(Instant now, const OffsetInterval& previous,
                                     const std::optional<OffsetInterval>& previous_claim) {
  const OffsetInterval move = previous.get_extension_to(bounds_.get_interval(now).value_or(previous));
  // The claim can find a standstill first, and the same probe can bring its correction.
  if (move.get_width() <= kMoveTolerance && claim_.get_standstill_time() != now) return;
  if (now >= earlier_offsets_.expiry_time) earlier_offsets_ = {};
  const auto keep_offset = [now](std::optional<RelativeInterval>& kept, const OffsetInterval& offset) {
    kept = {kept ? offset.extend_to(kept->get_offset_at(now)) : offset, now};
  };
  keep_offset(earlier_offsets_.proven, previous);
  if (previous_claim) keep_offset(earlier_offsets_.claimed, *previous_claim);
  const Duration lifetime = role_ == Role::kSender && move.max > -move.min ? kDeliveryDeadline : kExchangeLifetime;
  earlier_offsets_.expiry_time = std::max(earlier_offsets_.expiry_time, now + lifetime);
}

void LinkClock::add_reports(const WallClockReport& local_report, const WallClockReport& remote_report) {
  const Instant now = last_exchange_.reply_time;
  const std::optional<OffsetInterval> measured = bounds_.get_interval(now);
  const std::optional<OffsetInterval> local = to_interval(local_report);
  const std::optional<OffsetInterval> remote = to_interval(remote_report);
  if (!measured || !local || !remote || last_exchange_.request_time == kDistantPast) return;
  // While a route changes, one exchange can match a baseline by chance.
  const auto [fastest, slowest] = std::ranges::minmax(recent_samples_, is_narrower);
  if (claim_.get_baseline() && slowest.get_width() - fastest.get_width() > kMaxStableJitter + fastest.get_width() / 10)
    return;
  // The remote end read its clocks at most a round trip ago.
  const Instant report_time = now - std::max(last_exchange_.get_sample().get_width(), 0us);
  const OffsetInterval step = OffsetInterval{local_report.min_step, local_report.max_step} -
                              OffsetInterval{remote_report.min_step, remote_report.max_step};
  claim_.add_report(now, {*local - *remote, report_time}, step, *measured);
}

LinkOffset LinkClock::get_offset(Instant now, const std::optional<OffsetInterval>& asserted) const {
  const std::optional<OffsetInterval> measured = bounds_.get_interval(now);
  if (!measured) return {};
  if (has_rate_error()) return get_offset_at_wrong_rate(now);
  // The offsets from before a standstill add up to a true bound, and so do those from after it, but a mixture need not.
  // A link therefore covers both until the earlier offset has expired on all other links.
  Duration move = bounds_.get_recent_move(now, kExchangeLifetime);
  if (move > 0us && role_ == Role::kSender) move = bounds_.get_recent_move(now, kDeliveryDeadline);
  const OffsetInterval cover{std::min(-move, 0us), std::max(-move, 0us)};
  OffsetInterval proven = *measured + cover;
  std::optional<OffsetInterval> claim = claim_.get_offset(now);
  if (const auto& [earlier_proven, earlier_claim, expiry_time] = earlier_offsets_; now < expiry_time) {
    if (earlier_proven) proven = proven.extend_to(earlier_proven->get_offset_at(now));
    if (claim && earlier_claim) claim = claim->extend_to(earlier_claim->get_offset_at(now));
  }
  const OffsetInterval claimed = combine_claims(limit_claim(claim, proven), limit_claim(asserted, proven));
  // If they have changed too, the wall clocks may show the offset from before the move or the one after it, and a probe
  // that has waited shows only a part of it. Otherwise they take the move for a change of the route.
  const Duration claim_error = now - claim_.get_step_time() < 2 * kExchangeLifetime ? 2 * cover.get_width() : 0us;
  const OffsetInterval trusted =
      claimed.widen_by(claim_error).extend_to(cover.shift_by(measured->get_midpoint())).intersect_with(proven);
  return {.proven = proven,
          .trusted = trusted,
          .margin = std::max(trusted.max - claimed.min, cover.get_width()),
          .time = now,
          .expiry_time = last_exchange_.request_time + kExchangeLifetime};
}

// Earlier exchanges and reports say nothing about such a clock.
LinkOffset LinkClock::get_offset_at_wrong_rate(Instant now) const {
  const double rate_error = rate_.get_rate_error();
  const auto get_drift = [&](Instant time) { return from_seconds(rate_error * to_seconds(now - time)); };
  OffsetInterval proven{last_exchange_.offset.min - get_drift(last_exchange_.reply_time),
                        last_exchange_.offset.max + get_drift(last_exchange_.request_time)};
  proven.max = std::max(proven.max, proven.min);
  std::optional<OffsetInterval> reported;
  // A relay's report is up to a second older than the message that carries it.
  if (const auto& report = claim_.get_last_report()) reported = report->offset.widen_by(get_drift(report->time - 1s));
  const OffsetInterval trusted =
      limit_claim(reported, proven).extend_to(OffsetInterval::from_point(proven.get_midpoint()));
  // The offset also changes between the stamp of a packet and its delivery.
  const Duration drift_in_flight = get_drift(now - kDeliveryDeadline);
  return {.proven = proven.widen_by(drift_in_flight),
          .trusted = trusted.widen_by(drift_in_flight),
          .rate_error = rate_error,
          .time = now,
          .expiry_time = last_exchange_.request_time + kExchangeLifetime};
}

std::optional<LinkBaseline> LinkClock::create_baseline() const {
  OffsetInterval recent = recent_samples_.front();
  for (const OffsetInterval& sample : recent_samples_) recent = recent.intersect_with(sample);
  // Samples that differ include a queue, or a part of an earlier route.
  const bool is_stable =
      recent_sample_count_ >= recent_samples_.size() &&
      std::ranges::max(recent_samples_, is_narrower).get_width() <= recent.get_width() + kMaxStableJitter;
  return claim_.create_baseline(bounds_, is_stable ? std::optional(recent) : std::nullopt);
}

Duration LinkClock::estimate_outgoing_delay(Instant now, Duration round_trip_time) const {
  const std::optional<OffsetInterval> measured = bounds_.get_interval(now);
  if (!measured || round_trip_time <= 0us || last_exchange_.request_time == kDistantPast) return round_trip_time / 2;
  // An exchange with another round trip was queued, or partly took an earlier route.
  const OffsetInterval sample = std::ranges::min(recent_samples_, {}, [&](const OffsetInterval& candidate) {
    return std::chrono::abs(candidate.get_width() - round_trip_time);
  });
  const Duration offset = limit_claim(claim_.get_offset(now), *measured).get_midpoint();
  // Of the splits in which no delay has changed against the round trip, this is the most even one.
  const auto [least, greatest] = std::minmax({sample.max - offset, round_trip_time - (offset - sample.min)});
  const double share = to_seconds(std::clamp(round_trip_time / 2, least, greatest)) / to_seconds(round_trip_time);
  return from_seconds(to_seconds(round_trip_time) * std::clamp(share, kMinDelayShare, 1 - kMinDelayShare));
}

}  // namespace wovenline
