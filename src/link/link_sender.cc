// When the sending direction sends. link_sender_datagrams.cc builds the datagrams.
#include "link/link_sender.h"

#include <algorithm>

namespace wovenline {
namespace {

// One GSO message holds 64 KiB, so waiting for more gains nothing.
constexpr size_t kMaxBatchBytes = 60'000;
// Audio beyond the pacing rate delays other traffic by at most this long and two datagrams.
constexpr Duration kMaxBudgetDebt = 50ms;
// Absorbs a wake-up that is 2 ms late.
constexpr Duration kMaxBurst = 3ms;
// IP, UDP, the link header and tag, an acknowledgement and a chunk header.
constexpr size_t kUsualHeaderSize = 64;
// The pacer wakes the link at most this often.
constexpr Duration kPacingQuantum = 1ms;
// A link whose last media is more recent than this will send its next audio packet within kDeferralLimit.
constexpr Duration kMaxAudioGap = 40ms;
// Long enough to average several video frames.
constexpr Duration kRateInterval = 250ms;
// The headers of a datagram, as a share of the chunks in a full one.
constexpr double kHeaderShare = 0.04;

}  // namespace

LinkSender::LinkSender(const LinkConfig& config, const LinkSession& session, std::unique_ptr<LinkPolicy> policy,
                       AckTracker& acks, Instant now, uint64_t seed)
    : acks_(acks),
      policy_(std::move(policy)),
      kind_(config.kind),
      parity_mode_(config.tuning.parity_mode),
      remote_id_(session.remote_id),
      path_(session.path),
      cipher_(session.send_key, session.first_number, NumberFormat(config.kind)),
      queue_(config.kind, session.first_number, decision_, counters_),
      detector_(now, session, queue_, budget_),
      liveness_(now, detector_.get_round_trip().get_upper_bound(), config.idle_probe_interval, combine_hashes(seed, 1)),
      next_symbol_number_(session.first_number),
      last_activity_time_(now),
      rate_interval_start_(now) {
  update_policy(now);
}

bool LinkSender::send_message(Instant now, Bytes header, Bytes body, const MessageOptions& options) {
  record_activity(now);
  const size_t size = header.size() + body.size();
  if (size == 0 || size > kMaxMessageSize) return false;
  if ((options.priority && !admit_media(now, size, options)) || !queue_.add_message(header, body, options)) {
    ++counters_.shed_messages;
    return false;
  }
  if (options.deferrable || (!options.priority && can_wait_for_audio(now))) {
    flush_time_ =
        std::min({flush_time_, now + kDeferralLimit, std::max(now, options.latest_departure - kDeferralLimit)});
  } else {
    request_flush(now);
  }
  return true;
}

bool LinkSender::admit_media(Instant now, size_t size, const MessageOptions& options) {
  const RateDecision& rate = decision_.rate;
  const Priority priority = options.priority.value_or(0);
  const bool is_duplicate = options.is_duplicate || is_duplicate_audio(priority);
  last_media_time_ = now;
  const auto ip_size =
      static_cast<size_t>((static_cast<double>(size) + kMaxChunkHeaderSize / 2.0) * (1 + kHeaderShare));
  if (priority < kNoPriorityLimit) policy_->record_offered_bytes(priority, ip_size, is_duplicate);
  if (priority >= rate.priority_limit || (is_duplicate && !rate.accepts_duplicates)) return false;
  if (priority<kAllAudioLimit&& static_cast<double>(queue_.get_queued_bytes(kEssentialQueues & ~kControlQueues))> rate
          .max_audio_backlog_bytes)
    return false;
  if (rate.admission_pacer == nullptr) return true;
  if (rate.admission_pacer->get_ready_time() > now) return false;
  rate.admission_pacer->record_sent_bytes(size + kUsualHeaderSize);
  return true;
}

bool LinkSender::can_wait_for_audio(Instant time) const {
  return time - last_media_time_ < kMaxAudioGap && decision_.rate.control_waits_for_audio;
}

// Batches leave at most once per batch delay, so the first message after a pause does not wait.
void LinkSender::request_flush(Instant now) {
  const bool is_batch_full = queue_.get_queued_bytes() >= paced_backlog_bytes_ + kMaxBatchBytes;
  const Instant batch_time = is_batch_full ? now : std::max(now, last_flush_time_ + decision_.rate.batch_delay);
  flush_time_ = std::min(flush_time_, std::max(batch_time, get_backlog_ready_time()));
}

// While this process did not run, it read no acknowledgements, and a stalled host delays its network too. That time is
// no evidence of a queue or a failure, and the response to either would add to the backlog.
void LinkSender::detect_local_stall(Instant now) {
  const Duration overdue_time = now - std::max(get_next_timeout(), last_activity_time_);
  if (overdue_time < kMinLocalStall) return;
  liveness_.postpone_timeouts(overdue_time);
  detector_.record_local_stall(now);
  policy_->record_local_stall(now, std::min(now - last_activity_time_, overdue_time + kMaxAckDelay));
}

void LinkSender::process_ack(Instant now, Instant arrival_time, const AckFrame& frame) {
  record_activity(now);
  const size_t queued_bytes = queue_.get_queued_bytes();
  const bool is_progress = detector_.process_ack(now, arrival_time, frame, liveness_.is_suspect());
  if (decision_.acks.detects_outage_losses) detector_.detect_outage_losses(now, frame);
  apply_feedback(now);
  if (is_progress) liveness_.record_progress(now, detector_.get_round_trip().get_upper_bound(), detector_.get_loss());
  update_policy(now);
  if (queue_.get_queued_bytes() > queued_bytes) request_flush(now);
  if (!is_progress) return;

  for (uint64_t number = detector_.get_first_unreported_number();
       number < detector_.get_next_number() && !liveness_.has_enough_outstanding(); ++number) {
    if (const SentDatagram& datagram = detector_.get_datagram(number); datagram.is_ack_eliciting()) {
      liveness_.record_outstanding_datagram(datagram.send_time, (datagram.flags & kAckImmediately) != 0);
    }
  }
}

bool LinkSender::apply_feedback(Instant now) {
  const std::optional<LinkFeedback> feedback = detector_.take_feedback(now);
  if (!feedback) return false;
  counters_.lost_datagrams += feedback->lost_datagrams;
  policy_->record_feedback(make_summary(now), now, *feedback);
  return true;
}

LinkSummary LinkSender::make_summary(Instant now) const {
  return {.now = now,
          .counters = counters_,
          .loss = detector_.get_loss(),
          .round_trip = detector_.get_round_trip(),
          .send_rate = send_rate_,
          .audio_rate = audio_rate_,
          .partial_audio_rate = DataRate::from_bytes(
              static_cast<double>(counters_.audio_bytes - rate_interval_start_audio_bytes_), kRateInterval),
          .backlog_bytes = paced_backlog_bytes_,
          .bytes_in_flight = detector_.get_bytes_in_flight(),
          .oldest_unacknowledged_time = detector_.get_oldest_unacknowledged_time(),
          .last_eliciting_time = last_eliciting_time_,
          .last_media_time = last_media_time_,
          .last_receive_time = liveness_.get_last_arrival_time(),
          .reorder_window = detector_.get_reorder_window(),
          .send_gap = mean_send_gap_,
          .timeout_count = liveness_.get_timeout_count(),
          .is_suspect = liveness_.is_suspect(),
          .is_background = liveness_.is_background(),
          .is_repairable = is_repairable()};
}

void LinkSender::set_path(Instant now, const NetworkPath& path) {
  path_ = path;
  detector_.get_path_mtu().restart_search(now);
  liveness_.reset_backoff(now);
  update_policy(now);
}

Instant LinkSender::get_next_timeout() const {
  Instant timeout = std::min(
      {flush_time_, tail_probe_time_, get_ack_time(), detector_.get_loss_time(), liveness_.get_next_timeout()});
  // These may share the next batch.
  Instant batched_timeout = queue_.get_copy_time();
  if (parity_) batched_timeout = std::min(batched_timeout, parity_->get_due_time());
  if (audio_parity_) batched_timeout = std::min(batched_timeout, audio_parity_->get_due_time());
  timeout = std::min(timeout, std::max(batched_timeout, last_flush_time_ + decision_.rate.batch_delay));
  if (probe_pacer_.is_active()) {
    timeout = std::min(
        timeout, std::max({probe_pacer_.get_ready_time(), get_pacer_ready_time(0), last_poll_time_ + kPacingQuantum}));
  }
  return timeout;
}

void LinkSender::poll(Instant now, DatagramSink& sink) {
  record_activity(now);
  last_poll_time_ = now;
  const size_t queued_bytes = queue_.get_queued_bytes();
  detector_.run_timers(now);
  if (apply_feedback(now)) update_policy(now);
  update_rates(now);
  update_policy(now);
  run_probe_timers(now);
  queue_.run_timers(now);
  if (parity_) parity_->schedule_parity(now, decision_.repair.video_parity);
  if (audio_parity_) audio_parity_->schedule_parity(now, decision_.repair.audio_parity);
  if (queue_.get_queued_bytes() > queued_bytes || has_video_parity() || has_audio_parity()) request_flush(now);

  const bool is_ack_due = now >= get_ack_time();
  if (now >= flush_time_ || is_ack_due || owes_probe_) {
    owes_ack_ = is_ack_due || acks_.has_unreported_state(now);
    flush_queues(now, sink);
    if (owes_probe_ || (is_ack_due && owes_ack_)) {
      OpenDatagram datagram = open_datagram(sink, get_max_datagram_size());
      append_ack(now, datagram);
      commit_datagram(now, datagram, sink);
    }
  }
  if (probe_pacer_.is_active()) send_padding(now, sink);
}

void LinkSender::update_policy(Instant now) {
  RateDecision& rate = decision_.rate;
  const bool accepted_duplicates = rate.accepts_duplicates;
  policy_->update_decision(make_summary(now), decision_);
  if (accepted_duplicates && !rate.accepts_duplicates) queue_.discard_duplicates();
  detector_.set_retransmits_media(decision_.repair.retransmits_media && is_repairable());
  pacer_.set_rate(now, rate.rate, rate.burst_bytes);
  pacer_.record_sent_bytes(std::exchange(rate.external_bytes, 0));
  pacer_.limit_debt(rate.max_debt_bytes);
  budget_pacer_.set_rate(now, rate.optional_traffic_rate, rate.optional_traffic_rate.get_bytes_in(kMaxBurst));
  budget_pacer_.limit_debt(2 * PathMtu::kMaxPacketSize + rate.optional_traffic_rate.get_bytes_in(kMaxBudgetDebt));
  probe_pacer_.set_rate(now, is_window_full(now) ? DataRate() : rate.padding_rate,
                        rate.padding_rate.get_bytes_in(kMaxBurst));
}

bool LinkSender::is_window_full(Instant now) const {
  return now - detector_.get_oldest_unacknowledged_time() > decision_.rate.max_unacknowledged_time;
}

void LinkSender::update_rates(Instant now) {
  const Duration elapsed = now - rate_interval_start_;
  if (elapsed < kRateInterval) return;
  send_rate_ = DataRate::from_bytes(static_cast<double>(counters_.sent_bytes - rate_interval_start_bytes_), elapsed);
  audio_rate_ = DataRate::from_bytes(
      static_cast<double>(counters_.audio_bytes - rate_interval_start_audio_bytes_) * (1 + kHeaderShare), elapsed);
  rate_interval_start_ = now;
  rate_interval_start_bytes_ = counters_.sent_bytes;
  rate_interval_start_audio_bytes_ = counters_.audio_bytes;
  budget_.expire_credit(now);
}

void LinkSender::run_probe_timers(Instant now) {
  liveness_.set_congested(decision_.rate.capacity.has_value());
  const bool was_suspect = liveness_.is_suspect();
  liveness_.update_suspicion(now);
  if (liveness_.is_idle(now)) {
    queue_.release_idle_storage();
    detector_.release_idle_storage();
  }
  liveness_.set_idle_trunk(now - last_media_time_ > kRateInterval * 4);
  const uint32_t timeout_count = liveness_.get_timeout_count();
  if (liveness_.take_probe(now) && !can_wait_for_audio(now)) owes_probe_ = true;
  const bool has_timed_out = liveness_.get_timeout_count() > timeout_count;
  if (has_timed_out || liveness_.is_suspect() != was_suspect) update_policy(now);
  if (const TimeoutRepeat repeat = decision_.repair.timeout_repeat; has_timed_out && is_repairable()) {
    const bool is_outage = repeat == TimeoutRepeat::kUntilAcknowledged;
    if (is_outage || (repeat == TimeoutRepeat::kOnce && timeout_count == 0))
      detector_.repeat_overdue_fragments(now, is_outage);
  }
  if (now >= tail_probe_time_) {
    if (decision_.acks.sends_tail_probes && budget_pacer_.get_ready_time() <= now) owes_probe_ = true;
    --tail_probe_count_;
    tail_probe_time_ = tail_probe_count_ > 0 ? now + kTailProbeDelays[tail_probe_count_ - 1] : kNever;
  }
}

Instant LinkSender::get_ack_time() const {
  Instant ack_time = acks_.get_ack_time(decision_.acks.sends_redundant_acks);
  if (ack_time == kNever) return kNever;
  if (can_wait_for_audio(ack_time)) ack_time = std::max(ack_time, last_flush_time_ + kDeferralLimit);
  // A policer would drop an acknowledgement that closely follows a datagram, or the datagram that follows it.
  if (!decision_.acks.paces_acks) return ack_time;
  return std::clamp(pacer_.get_ready_time(), ack_time, ack_time + kMaxAckDelay);
}

// When the first of queues may send; parity and padding are sent like video.
Instant LinkSender::get_pacer_ready_time(QueueMask queues) const {
  const bool has_lead = (queues & (decision_.rate.copies_have_lead ? kControlAndAudioQueues : kEssentialQueues)) != 0;
  const Instant ready_time = pacer_.get_ready_time(has_lead ? decision_.rate.audio_lead_bytes : 0);
  return (queues & kEssentialQueues) != 0 ? ready_time : std::max(ready_time, budget_pacer_.get_ready_time());
}

// Parity of audio stands in for its retransmission, and is paced like one.
QueueMask LinkSender::get_audio_parity_queues() const {
  if (!has_audio_parity()) return 0;
  return decision_.repair.is_audio_parity_essential ? kEssentialQueues : kControlAndAudioQueues & ~kEssentialQueues;
}

Instant LinkSender::get_backlog_ready_time() const {
  const QueueMask queues = queue_.get_occupied_queues() | get_audio_parity_queues();
  const bool waits = decision_.rate.repair_waits_for_audio && (queues & ~kAudioRepairQueues) == 0 &&
                     !has_audio_parity() && !has_video_parity();
  return std::max(get_pacer_ready_time(queues), waits ? last_media_time_ + kDeferralLimit : kDistantPast);
}

QueueMask LinkSender::get_permitted_queues(Instant now) const {
  if (get_pacer_ready_time(0) <= now && !decision_.rate.blocks_video && !is_window_full(now)) return kAllQueues;
  if (get_pacer_ready_time(kControlAndAudioQueues & ~kEssentialQueues) <= now) return kControlAndAudioQueues;
  return get_pacer_ready_time(kEssentialQueues) <= now ? kEssentialQueues : 0;
}

bool LinkSender::is_mtu_probe_due(Instant now) const {
  return now >= detector_.get_path_mtu().get_probe_time() && is_repairable() && !liveness_.is_suspect() &&
         decision_.acks.sends_mtu_probes;
}

void LinkSender::flush_queues(Instant now, DatagramSink& sink) {
  const uint64_t first_number = detector_.get_next_number();
  update_parity_encoder(parity_, TrafficClass::kVideo0, decision_.repair.video_parity.is_enabled);
  update_parity_encoder(audio_parity_, TrafficClass::kAudio, decision_.repair.audio_parity.is_enabled);
  // Behind a bottleneck, a probe that closely followed other datagrams would be dropped.
  if (pacer_.is_active() && is_mtu_probe_due(now) && get_pacer_ready_time(0) <= now &&
      get_paced_datagram_size() == get_max_datagram_size()) {
    send_mtu_probe(now, sink);
  }
  while (true) {
    const QueueMask queues = get_permitted_queues(now);
    const QueueMask occupied_queues = queue_.get_occupied_queues();
    const bool permits_audio_parity = (queues & get_audio_parity_queues()) != 0;
    const bool permits_video_parity = queues == kAllQueues && has_video_parity();
    if (permits_audio_parity && (occupied_queues & kEssentialQueues) == 0) {
      send_parity(now, *audio_parity_, sink);
    } else if (permits_video_parity && (occupied_queues & kControlAndAudioQueues) == 0) {
      send_parity(now, *parity_, sink);
    } else if (queue_.peek_transmission(now, queues)) {
      send_chunks(now, queues, sink);
    } else if (!permits_audio_parity && !permits_video_parity) {
      break;
    }
  }

  if (detector_.get_next_number() > first_number) {
    const Duration gap = std::min(now - last_flush_time_, tail_probe_count_ > 0 ? kTailProbeDelays[0] : kMaxAckDelay);
    mean_send_gap_ += (gap - mean_send_gap_) / 8;
    last_flush_time_ = now;
    if (!pacer_.is_active() && is_mtu_probe_due(now)) send_mtu_probe(now, sink);
  }
  // A starved queue never reaches the packer, which would drop its expired and shed messages.
  for (QueueMask queues = queue_.get_occupied_queues(); queues != 0; queues &= queues - 1) {
    queue_.peek_transmission(now, queues & -queues);
  }
  paced_backlog_bytes_ = queue_.get_queued_bytes();
  flush_time_ = kNever;
  if (paced_backlog_bytes_ > 0 || has_video_parity() || has_audio_parity()) {
    flush_time_ = std::max(get_backlog_ready_time(), now + kPacingQuantum);
  }
}

void LinkSender::update_parity_encoder(std::unique_ptr<ParityEncoder>& encoder, TrafficClass traffic_class,
                                       bool is_useful) {
  if (is_useful && !encoder) {
    encoder = std::make_unique<ParityEncoder>(kind_, parity_mode_, traffic_class, next_symbol_number_, budget_);
  } else if (!is_useful && encoder && encoder->empty()) {
    encoder.reset();
  }
}

LinkStatistics LinkSender::get_statistics() const {
  LinkStatistics statistics{counters_};
  statistics.send_rate = send_rate_;
  statistics.audio_rate = audio_rate_;
  statistics.round_trip_time = detector_.get_round_trip().get_smoothed();
  statistics.min_round_trip_time = detector_.get_round_trip().get_minimum();
  statistics.loss_fraction = detector_.get_loss().get_loss_fraction();
  statistics.recent_loss_fraction = detector_.get_loss().get_recent_loss_fraction();
  statistics.capacity = decision_.rate.capacity;
  statistics.severe_loss_fraction = statistics.capacity ? 0 : detector_.get_loss().get_severe_loss_fraction();
  statistics.max_datagram_size = get_max_datagram_size();
  return statistics;
}

}  // namespace wovenline
