// What a trunk tells the other trunks of its region pair, and how it reacts to them.
#include "link/congestion/controller_implementation.h"

namespace wovenline {
namespace {

// A trunk whose load jumps to this multiple behind a known bottleneck starts from this multiple of its audio.
constexpr double kTakeoverRatio = 3;
constexpr double kTakeoverHeadroom = 2;
constexpr double kYieldRatio = 0.95;              // Per rate update: a quarter within two rounds of a backoff.
constexpr Duration kLayerYieldInterval = 1500ms;  // The other trunk's probe takes up the capacity within this time.
// These keep the headers of datagrams under 150 and 60 kbit/s a trunk. A batch must fit a policer's bucket.
constexpr Duration kPolicedBatchDelay = 4ms;
constexpr Duration kLimitedBatchDelay = 10ms;

}  // namespace

BottleneckSummary CongestionController::Implementation::get_summary() const {
  if (!has_media() || (!capacity_ && !backoff_)) return {};
  BottleneckSummary summary = layers_;
  summary.has_bottleneck = capacity_.has_value();
  summary.is_congested = backoff_ && backoff_->is_congested();
  summary.carries_video = shedder_.get_marginal_priority() >= kAllAudioLimit;
  summary.capacity_kbit_s = summary_capacity_.to_kbit_s();
  return summary;
}

bool CongestionController::Implementation::has_load_jumped() const {
  return get_carried_cost() >= usual_rate_ * kTakeoverRatio + kMinTestedRate;
}

void CongestionController::Implementation::adopt_shared_bottleneck(Instant now) {
  if (capacity_ || backoff_ || !shared_.has_bottleneck || !has_load_jumped()) return;
  capacity_ = std::max({shedder_.get_offered_rate(kAllAudioLimit) * kTakeoverHeadroom, usual_rate_, kMinPacingRate});
  failed_probe_count_ = 0;
  schedule_probe(now);
}

void CongestionController::Implementation::measure_layers() {
  layers_ = {};
  if (!capacity_ || backoff_ || (probe_ && probe_->has_found_capacity())) return;
  const auto get_rate = [&](Layer layer, bool is_carried) {
    const Priority begin = make_priority(layer, 0);
    const Priority end = begin + kRanksPerLayer;
    const DataRate limit_rate = shedder_.get_offered_rate(std::clamp(shedder_.get_limit(), begin, end));
    return (is_carried ? limit_rate - shedder_.get_offered_rate(begin) : shedder_.get_offered_rate(end) - limit_rate)
        .to_kbit_s();
  };
  // Until a probe has failed, the link may have room for all.
  if (failed_probe_count_ > 0) {
    layers_.shed_video0_kbit_s = get_rate(Layer::kVideo0, false);
    layers_.shed_video1_kbit_s = get_rate(Layer::kVideo1, false);
  }
  layers_.carried_video1_kbit_s = get_rate(Layer::kVideo1, true);
  layers_.carried_video2_kbit_s = get_rate(Layer::kVideo2, true);
}

void CongestionController::Implementation::yield_to_lower_layer(Instant now) {
  measure_layers();
  if (!capacity_ || backoff_) return;
  const bool lacks_video0 = shared_.shed_video0_kbit_s > 0;
  const auto get_higher_rate = [&](const BottleneckSummary& summary) {
    return static_cast<double>(summary.carried_video2_kbit_s + (lacks_video0 ? summary.carried_video1_kbit_s : 0));
  };
  const auto get_shed_rate = [&](const BottleneckSummary& summary) {
    return static_cast<double>(lacks_video0 ? summary.shed_video0_kbit_s : summary.shed_video1_kbit_s);
  };
  if (get_shed_rate(shared_) == 0 || get_higher_rate(shared_) == 0) return;
  const bool is_due = now - layer_yield_time_ >= kLayerYieldInterval;
  if (get_shed_rate(layers_) > 0 && is_due) {
    layer_yield_time_ = next_probe_time_ = now;
  } else if (get_higher_rate(layers_) > 0) {
    cancel_probe();
    if (is_due) {
      layer_yield_time_ = now;
      const double share = std::min(get_shed_rate(shared_) / get_higher_rate(shared_), 1.0);
      capacity_ = std::max(*capacity_ - DataRate::from_kbit_s(get_higher_rate(layers_) * share), kMinPacingRate);
    }
    schedule_probe(now);
  }
}

void CongestionController::Implementation::yield_to_congested_trunk(Instant now) {
  if (!shared_.is_congested || !capacity_ || backoff_) return;
  const DataRate min_capacity = std::min(*capacity_, std::max(audio_.get_protected_rate(), kMinPacingRate));
  capacity_ = std::max(*capacity_ * kYieldRatio, min_capacity);
  cancel_probe();
  schedule_probe(now);
}

void CongestionController::Implementation::update_audio_report(Instant now) {
  const bool was_limited = reporter_.is_limited();
  reporter_.update_report(now,
                          {.queue_delay = std::max(delay_.get_smoothed_queue_delay() - delay_.get_noise_margin(), 0us),
                           .round_trip_time = stall_.get_round_trip_time(),
                           .capacity = capacity_,
                           .is_congested = backoff_ && (backoff_->is_congested() || backoff_->is_confirmed())});
  follow_audio_allowance(now, was_limited);
}

void CongestionController::Implementation::set_audio_allowance(Instant now, const AudioAllowance& allowance) {
  const bool was_limited = reporter_.is_limited();
  reporter_.set_allowance(now, allowance);
  follow_audio_allowance(now, was_limited);
}

void CongestionController::Implementation::follow_audio_allowance(Instant now, bool was_limited) {
  if (!was_limited && !reporter_.is_limited()) return;
  if (!was_limited) {
    const bool has_queue = backoff_ ? backoff_->has_seen_queue() : delay_.is_elevated();
    policer_time_ = has_queue ? kDistantPast : now;
    former_rate_ = std::max(former_rate_, usual_rate_);
    backoff_.reset();
    cancel_probe();
    loss_.bound_random_loss(0);
  }
  if (is_policed_) policer_time_ = now;
  signals_.discard_signal();
  capacity_ = std::max(reporter_.get_capacity(), kMinPacingRate);
  failed_probe_count_ = 0;
  next_probe_time_ = now;
  update_limits(now);
}

Duration CongestionController::Implementation::get_min_batch_delay() const {
  if (!reporter_.is_limited()) return 0us;
  return is_policed() ? kPolicedBatchDelay : kLimitedBatchDelay;
}

}  // namespace wovenline
