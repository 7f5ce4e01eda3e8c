#include "link/rate/access/access_policy.h"

#include <cmath>
#include <utility>

#include "link/rate/access/access_pacing.h"

namespace wovenline {
namespace {

// An unconstrained link gets few calls, which keeps its policy out of the CPU's cache.
constexpr Duration kUpdateInterval = 10ms;
constexpr Duration kUnconstrainedUpdateInterval = 100ms;
constexpr Duration kDeferredFeedbackTolerance = 5ms;
constexpr Duration kBaseRoundTripWindow = 10s;
// Jitter and TCP's retransmissions add this much to the least recent round trip.
constexpr Duration kMaxUnqueuedRoundTripExcess = 40ms;

// A link is probed for kMinSpareRepairRate once it has carried audio for this long, which is after the burst of a
// call's start.
constexpr DataRate kMinProbingAudioRate = DataRate::from_kbit_s(12);
constexpr Duration kFirstProbeDelay = 1500ms;
// Holds the audio of a caller that is muted at the moment.
constexpr DataRate kMinAudioOnlyCapacity = DataRate::from_kbit_s(130);

// A link with less than this multiple of the rate of audio may be throttled for UDP alone.
constexpr double kMinNarrowQueueGain = 1.1;

// The window allows for these multiples of the media rate and of the capacity, so that a backlog can drain.
constexpr double kMediaRateWindowGain = 1.1;
constexpr double kCapacityWindowGain = 0.6;
// On a stalling link it allows for at most these multiples of the rate in use, by whether the encoder adapts.
constexpr double kUsedRateWindowGain = 1.2;
constexpr double kAdaptiveWindowGain = 1.1;

// Each change of the video rate costs a notice, a report and an event of the application.
constexpr double kVideoRateTolerance = 0.05;
constexpr DataRate kMinVideoRateChange = DataRate::from_kbit_s(10);
// After this time on a steady link a smaller change counts, since it can decide whether a layer fits.
constexpr Duration kVideoRateSettlingTime = 2s;
constexpr double kSettledVideoRateTolerance = 0.02;
// A media rate above this multiple of the demand is no limit.
constexpr double kMaxMediaRateGain = 1.5;
// The encoder's target falls to zero while the queue grows by the second from the first, and returns at once.
constexpr Duration kMinReductionDelay = 40ms;
constexpr Duration kReductionRange = 200ms;
// On a link with deep fades, an adaptive encoder reacts as if the queue were this many times longer.
constexpr double kFadeReductionGain = 2.2;
// The target also leaves the rate that sends the link's backlog within this time.
constexpr Duration kBacklogDrainTime = 125ms;
// The headers of 50 audio packets a second, acknowledgements and control messages.
constexpr DataRate kAudioOverheadRate = DataRate::from_kbit_s(50);
// Also the least rate of audio, at which Opus still has wideband speech.
constexpr DataRate kAudioRateStep = DataRate::from_kbit_s(16);
// The base layer continues at this rate through a queue, and through a fade of this length, since a stop costs a key
// frame.
constexpr DataRate kMinVideoRate = DataRate::from_kbit_s(65);
constexpr Duration kMaxFadeDuration = 2s;

}  // namespace

AccessPolicy::AccessPolicy(const LinkConfig& config, Instant now, uint64_t /*seed*/,
                           std::shared_ptr<LastMile> last_mile)
    : last_mile_(std::move(last_mile)), demand_meter_(now), repair_(config, now), audio_start_time_(now) {}

void AccessPolicy::record_offered_bytes(Priority priority, size_t size, bool /*is_duplicate*/) {
  const Layer layer = get_priority_layer(priority);
  if (layer == Layer::kAudio) return demand_meter_.record_audio(size);
  shedder_.record_offered_bytes(layer, size);
  demand_meter_.record_video(size, to_index(layer) < shedder_.get_layer_count());
  has_offered_video_ = true;
}

void AccessPolicy::record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback) {
  AccessRateController& controller = get_controller();
  stream_.record_feedback(summary, feedback);
  history_.set_detects_fades(adapts_to_fades(summary.now));
  history_.add_deliveries(feedback.deliveries);
  // A standby's few datagrams meet the queues and losses of the primary's, and measure nothing.
  if (is_standby()) return;
  // TCP decides when a stream's video leaves, so its frames measure no burst rate and its stalls are no fades.
  AccessDemand demand = get_demand();
  if (stream_.is_active()) demand.video_rate = demand.carried_video_rate = DataRate();
  controller.record_feedback(receive_time, feedback, history_, demand);
  window_.record_feedback_delay(receive_time, feedback.feedback_delay, history_, controller);
}

void AccessPolicy::set_role(AccessRole role) {
  if (role != role_)
    window_.set_call_start(role_ == AccessRole::kUnknown && role == AccessRole::kPrimary &&
                           get_controller().get_proven_rate() == DataRate());
  role_ = role;
}

void AccessPolicy::record_local_stall(Instant now, Duration /*duration*/) {
  get_controller().discard_pending_feedback(now);
}

void AccessPolicy::adopt_capacity(Instant now, DataRate capacity) {
  get_controller().adopt_capacity(now, capacity);
  video_room_time_ = kDistantPast;
  update_encoder_rates(now, 0us, 0);
}

DataRate AccessPolicy::get_audio_only_capacity() const {
  const DataRate capacity = std::max(get_demand().essential_rate * kAudioHeadroom, kMinAudioOnlyCapacity);
  return std::min(capacity, get_capacity().value_or(capacity));
}

void AccessPolicy::update_decision(const LinkSummary& summary, LinkDecision& decision) {
  const Instant now = summary.now;
  const AccessRateController& controller = get_controller();
  const Duration interval = demand_meter_.update_demand(now, is_standby() ? DataRate() : video_demand_,
                                                        controller.get_random_loss_fraction());
  if (interval > 0us) repair_.finish_rate_interval(interval, summary);
  base_round_trip_time_.add_sample(now, summary.round_trip.get_minimum(), kBaseRoundTripWindow);
  last_mile_->last_receive_time_ = std::max(last_mile_->last_receive_time_, summary.last_receive_time);
  if (stream_.track_video_start(summary, has_offered_video_)) get_controller().discard_pending_feedback(now);

  decision.rate = {};
  if (!is_standby()) {
    decide_rate(summary, decision.rate);
  } else if (video_demand_ == DataRate()) {
    // The replay of a failover must not wait for the transmission of whole large datagrams on both callers' links.
    decision.rate.max_datagram_size = kMinAccessDatagramSize;
  }
  // A former primary must not release its backlog of video at once. The new one needs the rest of the capacity.
  if (is_standby()) decision.rate.optional_traffic_rate = get_capacity().value_or(DataRate()) * 0.5;
  repair_.update_decision(summary, get_demand(),
                          {.last_mile = *last_mile_,
                           .lateness = window_.get_lateness(),
                           .added_round_trip_time = summary.round_trip.get_minimum() - get_base_round_trip_time(),
                           .standing_delay = controller.has_cross_traffic() ? 0us : history_.get_standing_delay(),
                           .random_loss_fraction = controller.get_random_loss_fraction(),
                           .has_unqueued_loss = history_.has_unqueued_loss(),
                           .is_standby = is_standby(),
                           .is_rate_bounded = controller.bounds_rate(),
                           .is_policed = controller.is_policed(now),
                           .expects_stalls = window_.expects_stalls(now),
                           .is_measuring = controller.is_probing() || controller.has_own_queue()},
                          decision);
  if (!is_standby()) last_mile_->is_feedback_overdue_ = repair_.is_feedback_overdue();
  // A queue of audio alone shows a narrow link, which copies would overload.
  Duration path_round_trip_time = summary.round_trip.get_minimum();
  if (!controller.has_cross_traffic() && !get_demand().has_video())
    path_round_trip_time = std::min(path_round_trip_time, get_base_round_trip_time() + kMaxUnqueuedRoundTripExcess);
  stream_.adjust_decision(summary, path_round_trip_time, video_payload_rate_ == DataRate(), decision);

  const bool is_window_binding = summary.backlog_bytes > decision.rate.video_window_bytes / 2;
  const bool is_constrained = !is_standby() && (decision.rate.rate > DataRate() || controller.is_probing() ||
                                                repair_.is_feedback_overdue() || is_window_binding);
  decision.update_interval = is_constrained ? kUpdateInterval : kUnconstrainedUpdateInterval;
  decision.deferred_feedback_tolerance = is_constrained ? 0ms : kDeferredFeedbackTolerance;
}

void AccessPolicy::decide_rate(const LinkSummary& summary, RateDecision& decision) {
  const Instant now = summary.now;
  const AccessDemand& demand = get_demand();
  AccessRateController& controller = get_controller();
  if (stream_.detect_collapse(summary, demand.carried_video_rate)) {
    adopt_capacity(now, get_audio_only_capacity());
    if (stream_.follows_silence(now)) controller.expedite_pulses();
  }
  window_.set_adaptive_video(demand.has_adaptive_video() && !stream_.is_active());
  // The capacity of a stalling link is soon out of date, so the rate in use bounds its window, even in a pulse.
  const DataRate used_rate = demand.get_protected_audio_rate() + std::max(demand.carried_video_rate, kMinVideoRate);
  const double used_rate_gain = adapts_to_fades(now) ? kAdaptiveWindowGain : kUsedRateWindowGain;
  const bool limits_window = window_.expects_stalls(now) && video_demand_ > DataRate() && demand.has_video();
  window_.limit_decision(
      summary, std::min(get_window_rate(), limits_window ? used_rate * used_rate_gain : kMaxAccessCapacity), decision);
  const Duration lateness = window_.get_lateness();

  if (role_ != AccessRole::kPrimary || demand.audio_rate < kMinProbingAudioRate) audio_start_time_ = now;
  const bool needs_spare_rate = now - audio_start_time_ >= kFirstProbeDelay && summary.is_repairable;
  // A new link has not measured its demand yet.
  if (!history_.empty() && demand.audio_rate + demand.video_rate > DataRate()) {
    if (lateness < 0us) controller.update_probing(now, demand, needs_spare_rate ? kMinSpareRepairRate : DataRate());
    last_mile_->essential_rate_ = demand.essential_rate;
  }
  if (last_mile_->is_narrow() && !controller.is_policed(now) &&
      controller.get_proven_rate() > demand.essential_rate * kMinNarrowQueueGain)
    last_mile_->narrow_queue_time_ = now;
  if (!controller.get_capacity() && !controller.has_cross_traffic() && history_.get_queue_delay() > kMinReductionDelay)
    last_mile_->unmeasured_queue_time_ = now;
  decision.external_bytes = std::exchange(last_mile_->external_bytes_, 0);
  history_.record_external_bytes(now, decision.external_bytes);

  const Duration predicted_delay = predict_queue_delay(summary, controller, history_);
  const Duration queue_delay = std::max({predicted_delay, lateness - window_.get_reverse_delay(),
                                         controller.has_cross_traffic() ? 0us : history_.get_queue_delay()});
  // A stalled stream discards its video. A lower target meanwhile would only stop layers that fit the link.
  stream_.is_active() ? update_encoder_rates(now, 0us, 0)
                      : update_encoder_rates(now, queue_delay, summary.backlog_bytes);
  decision.discards_broken_video = true;
  decide_pacing({summary, controller, history_, demand, predicted_delay, lateness, window_.expects_stalls(now)},
                decision);
  // Only the pause of audio paces a link without a capacity. The missing feedback then waits in a queue.
  const bool is_paused = !decision.capacity && decision.rate > DataRate();
  last_mile_->queue_delay_ = is_paused ? lateness : history_.get_standing_delay();
  // Before any rate is known, the first delays and the missing feedback are the only sign of a narrow link.
  if (controller.get_proven_rate() == DataRate() && history_.get_queue_delay() > kMinReductionDelay)
    last_mile_->queue_delay_ = decision.queue_delay = kDeliveryDeadline;
  last_mile_->queue_delay_ = std::max(last_mile_->queue_delay_, predicted_delay);
  // The encoder is a round trip away from a relay, and a base layer that it has yet to reduce is only delayed.
  const bool keeps_base_layer = now - video_room_time_ <= kMaxFadeDuration;
  decision.priority_limit = std::max<int>(shedder_.get_layer_count(), keeps_base_layer ? 2 : 1) * kRanksPerLayer;
}

DataRate AccessPolicy::get_window_rate() const {
  const AccessDemand& demand = get_demand();
  // The padding of a pulse would fill the window.
  if (video_demand_ == DataRate() || get_controller().is_probing()) return kMaxAccessCapacity;
  const std::optional<DataRate> media_rate = get_controller().get_media_rate();
  if (!media_rate) return demand.get_total_rate();
  return std::min(demand.get_total_rate(), std::max({*media_rate * kMediaRateWindowGain,
                                                     get_controller().get_proven_rate() * kCapacityWindowGain,
                                                     demand.get_protected_audio_rate() + kMinVideoRate}));
}

// In offered bytes.
DataRate AccessPolicy::get_video_share(DataRate media_rate) const {
  const DataRate rate = stream_.limit_video_rate(media_rate - get_demand().get_protected_audio_rate());
  return std::max(rate * (1 / get_demand().video_overhead_factor), DataRate());
}

void AccessPolicy::update_encoder_rates(Instant now, Duration queue_delay, size_t backlog_bytes) {
  const AccessRateController& controller = get_controller();
  const std::optional<DataRate> media_rate = controller.get_media_rate();
  // Over TLS, a low capacity is a collapse of TCP, which any video prolongs. Without video, the peer takes the rate as
  // spare.
  if (stream_.is_active() || !has_offered_video_) video_room_time_ = kDistantPast;
  if (!media_rate || get_video_share(*media_rate) >= kMinVideoRate) video_room_time_ = now;
  const DataRate min_rate = now - video_room_time_ <= kMaxFadeDuration ? kMinVideoRate : DataRate();
  shedder_.update_backlogs(now,
                           media_rate ? std::optional(std::max(get_video_share(*media_rate), min_rate)) : std::nullopt);

  const DataRate total_rate = get_demand().get_total_rate();
  std::optional<DataRate> target_rate = media_rate;
  if (video_demand_ > DataRate()) {
    const DataRate max_rate = total_rate * kMaxMediaRateGain;
    const double delay_s = to_seconds(queue_delay) * (controller.has_deep_fades(now) ? kFadeReductionGain : 1);
    const double share = 1 - std::max(delay_s - to_seconds(kMinReductionDelay), 0.0) / to_seconds(kReductionRange);
    const DataRate reduced_rate = std::min(media_rate.value_or(max_rate), max_rate) * share -
                                  DataRate::from_bytes(static_cast<double>(backlog_bytes), kBacklogDrainTime);
    if (reduced_rate < total_rate) target_rate = reduced_rate;
    if (target_rate > total_rate * 2) target_rate.reset();
  }
  // Beside video, audio leaves half of the rate to drain the queue of a fade.
  const DataRate audio_rate =
      (target_rate.value_or(kMaxAccessCapacity) - kAudioOverheadRate) * (has_offered_video_ ? 0.5 : 1);
  audio_payload_rate_ = kAudioRateStep * std::max(std::floor(audio_rate / kAudioRateStep), 1.0);
  if (audio_rate >= audio_demand_) audio_payload_rate_.reset();
  if (!target_rate) return video_payload_rate_.reset();
  update_video_payload_rate(now, std::max(get_video_share(*target_rate), min_rate) * (1 / kVideoHeaderFactor));
}

void AccessPolicy::update_video_payload_rate(Instant now, DataRate payload_rate) {
  const bool is_settled = now - video_rate_change_time_ > kVideoRateSettlingTime && !window_.expects_stalls(now);
  const DataRate tolerance = is_settled
                                 ? payload_rate * kSettledVideoRateTolerance
                                 : payload_rate * kVideoRateTolerance + std::min(kMinVideoRateChange, payload_rate);
  if (video_payload_rate_ && payload_rate <= *video_payload_rate_ + tolerance &&
      payload_rate >= *video_payload_rate_ - tolerance)
    return;
  video_payload_rate_ = payload_rate;
  video_rate_change_time_ = now;
}

RepairPlan AccessPolicy::plan_repair(const RepairRequest& request) {
  if (is_standby()) return {};
  return stream_.is_active() ? stream_.plan_repair(request) : repair_.plan_transmission(request, demand_meter_);
}

}  // namespace wovenline
