// From a congestion signal to a capacity.
#include "link/congestion/controller_implementation.h"

namespace wovenline {
namespace {

constexpr double kCapacityFallRatio = 0.7;  // Beyond the error of a short measurement.
// Moderate loss that fell once may have been a burst; a second time within this period confirms a policer.
constexpr Duration kSuspicionPeriod = 1s;

}  // namespace

bool CongestionController::Implementation::is_capacity_fall(const DeliverySpan& signal_span) const {
  return signal_span.get_throughput(get_verified_loss()) < get_carried_cost() * kCapacityFallRatio;
}

void CongestionController::Implementation::handle_signal(Instant now, const DeliverySpan& span) {
  if (probe_) return is_capacity_fall(span) ? start_backoff(now, span) : fail_probe(now, span);
  // Without media there is no rate to lower, so a test would take any queue for a longer path.
  if (!has_media() || signals_.is_outdated(span, get_carried_cost())) return signals_.discard_signal();
  if (expects_bottleneck() || signals_.screen_signal(now, span, stall_.get_round_trip_time())) start_backoff(now, span);
}

void CongestionController::Implementation::check_overload(Instant now, Instant send_time, const DeliverySpan& span) {
  busy_period_.add_sample(span, delay_);
  // Without video there is nothing to stop, and a wrong capacity would cost the copies of audio.
  if (const DeliverySpan* busy_span = busy_period_.get_span();
      busy_span != nullptr && shedder_.get_marginal_priority() >= kAllAudioLimit) {
    if (!backoff_ && !probe_ && send_time > probe_end_time_) start_backoff(now, *busy_span);
    if (backoff_) backoff_->record_busy_period(now, *busy_span);
  }
  // The datagrams that were sent before the last backoff ended have had their effect.
  if (backoff_ || send_time <= backoff_end_time_) return;
  collapse_.add_sample(span, delay_.is_elevated() || is_resuming_);
  if (collapse_.has_signal()) start_backoff(now, collapse_.get_span());
}

void CongestionController::Implementation::start_backoff(Instant now, const DeliverySpan& signal_span) {
  Backoff::Context context{.usual_rate = std::min(usual_rate_, capacity_.value_or(usual_rate_)),
                           .expects_bottleneck = expects_bottleneck(),
                           .has_outages = loss_.has_outages(),
                           .is_collapse = collapse_.has_signal()};
  // Untested loss may be the mild beginning of the policer that now shows itself.
  if (loss_.is_tested() || delay_.is_elevated() || capacity_) context.random_loss_fraction = get_verified_loss();
  backoff_.emplace(now, signal_span, delay_, signals_.get_size_bias(), context);
  collapse_.restart_run();
  capacity_before_backoff_ = capacity_;
  cancel_probe();
  loss_.restart_run();
  update_limits(now);
  continue_backoff(now, Backoff::Outcome::kPending);
}

bool CongestionController::Implementation::is_backoff_conclusive(Instant now, Backoff::Outcome outcome) const {
  if (backoff_->is_confirmed()) return true;
  if (outcome == Backoff::Outcome::kRelieved) {
    return backoff_->is_collapse() || now - suspicion_time_ < kSuspicionPeriod || capacity_before_backoff_ ||
           shared_.has_bottleneck;
  }
  if (outcome == Backoff::Outcome::kIndependent) {
    return shared_.has_bottleneck && !capacity_before_backoff_ &&
           backoff_->get_residual_span().get_loss_fraction() > kMaxUntestedLoss;
  }
  return false;
}

void CongestionController::Implementation::continue_backoff(Instant now, Backoff::Outcome outcome) {
  const std::optional<DataRate> previous_capacity = std::exchange(capacity_, capacity_before_backoff_);
  const bool is_conclusive = is_backoff_conclusive(now, outcome);
  if (is_conclusive) {
    capacity_ = std::max(backoff_->get_capacity(), kMinPacingRate);
    // A trunk that repairs harder, or reacts later, measures a larger share, so only a probe raises the capacity.
    if (capacity_before_backoff_) capacity_ = std::min(capacity_, capacity_before_backoff_);
    former_rate_ = std::max(former_rate_, usual_rate_);
    policer_time_ = backoff_->has_seen_queue() ? kDistantPast : now;
  }
  if (const DeliverySpan* random_span = backoff_->get_random_span();
      random_span != nullptr && random_span->has_more_loss_than(get_verified_loss())) {
    loss_.accept_as_random(*random_span, /*is_tested=*/true);
  }
  if (outcome == Backoff::Outcome::kPending) {
    if (capacity_ != previous_capacity) update_limits(now);
    return;
  }
  if (outcome == Backoff::Outcome::kRelieved) {
    suspicion_time_ = now;
    if (is_conclusive && !backoff_->has_seen_queue())
      loss_.bound_random_loss(backoff_->get_residual_span().get_loss_fraction());
  } else if (outcome == Backoff::Outcome::kIndependent) {
    // Without a bottleneck, the loss before the test is random too, and the test alone is a small sample.
    DeliverySpan random_span = backoff_->get_residual_span();
    if (!capacity_ && !backoff_->has_seen_queue()) random_span += backoff_->get_reference_span();
    loss_.accept_as_random(random_span, /*is_tested=*/true);
    if (delay_.is_elevated()) delay_.raise_base_delay();
  }
  is_resuming_ = false;
  // A backoff shows nothing about higher rates than its own, unless the usual rate has proved not to cause the signal.
  const bool is_rate_harmless = outcome == Backoff::Outcome::kIndependent && !has_load_jumped();
  if (!capacity_ && !is_rate_harmless)
    start_resumption(now, backoff_->is_rate_cleared() ? std::nullopt : std::optional(backoff_->get_pacing_rate()));
  backoff_.reset();
  delay_.restart_period();
  backoff_end_time_ = now;
  failed_probe_count_ = 0;
  schedule_probe(now);
}

}  // namespace wovenline
