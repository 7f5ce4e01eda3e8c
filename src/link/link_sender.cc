// When the sending direction sends. link_sender_datagrams.cc builds the datagrams.
#include "link/link_sender.h"

#include <algorithm>

namespace wovenline {
namespace {

// One GSO message holds 64 KiB, so waiting for more gains nothing.
constexpr size_t kMaxBatchBytes = 60'000;
// Copies included. With one video layer, audio sent twice is 28% of a call.
constexpr double kMaxCheapAudioShare = 0.35;
// Parity of audio may exceed the pacing rate, so it is sized for at most this loss, and adds at most two thirds.
constexpr double kMaxAudioParityLoss = 0.18;
// It covers this much loss beyond the accepted one, as in the backoff that tests a new loss.
constexpr double kMaxUnverifiedParityLoss = 0.08;
// It cannot repair more loss than this, which it may be causing, and then obeys the pacing rate.
constexpr double kMaxEssentialParityLoss = 0.33;
// Control and audio may run ahead of the pacer by one video datagram and this long, so they never wait behind video.
constexpr Duration kAudioPacingLead = 15ms;
// Audio beyond the pacing rate delays other traffic by at most this long and two datagrams.
constexpr Duration kMaxBudgetDebt = 50ms;
// A rate of zero would deactivate the pacer.
constexpr DataRate kMinBudgetRate = DataRate::from_kbit_s(1);
// The pacer wakes the link at most this often.
constexpr Duration kPacingQuantum = 1ms;
// Repair covers this much loss beyond what the congestion controller has accepted as random. More is likely overload.
constexpr double kMaxUnverifiedLoss = 0.17;
// From about this loss on, audio gets copies even with rounds to spare.
constexpr double kMinLastingLoss = 0.06;
// Timeouts come every 20 ms. After this many, the silence is a failure, which another path has to bridge.
constexpr uint32_t kMaxOutageRepeatCount = 12;
// A link whose last media is more recent than this will send its next audio packet within kDeferralLimit.
constexpr Duration kMaxAudioGap = 40ms;
// Long enough to average several video frames.
constexpr Duration kRateInterval = 250ms;
// The headers of a datagram, as a share of the chunks in a full one.
constexpr double kHeaderShare = 0.04;

}  // namespace

LinkSender::LinkSender(const LinkConfig& config, const LinkSession& session, AckTracker& acks, Instant now,
                       uint64_t seed)
    : acks_(acks),
      tuning_(config.tuning),
      batch_delay_(config.kind == LinkKind::kTrunk ? config.tuning.trunk_batch_delay : Duration::zero()),
      is_trunk_(config.kind == LinkKind::kTrunk),
      remote_id_(session.remote_id),
      path_(session.path),
      cipher_(session.send_key, session.first_number),
      policy_(config),
      queue_(config.kind, session.first_number, statistics_),
      detector_(now, session, queue_, budget_),
      liveness_(now, detector_.get_round_trip().get_upper_bound(), config.idle_probe_interval, combine_hashes(seed, 1)),
      controller_(config, now, combine_hashes(seed, 2)),
      next_symbol_number_(session.first_number),
      last_activity_time_(now),
      rate_interval_start_(now) {
  detector_.set_retransmits_media(tuning_.uses_retransmission && is_repairable());
  update_repair_conditions(now);
}

bool LinkSender::send_message(Instant now, Bytes header, Bytes body, const MessageOptions& options) {
  record_activity(now);
  const size_t size = header.size() + body.size();
  if (size == 0 || size > kMaxMessageSize) return false;
  if (options.priority) {
    last_media_time_ = now;
    const auto ip_size =
        static_cast<size_t>((static_cast<double>(size) + kMaxChunkHeaderSize / 2.0) * (1 + kHeaderShare));
    if (*options.priority < kNoPriorityLimit) controller_.record_offered_message(now, *options.priority, ip_size);
    if (*options.priority >= queue_.get_priority_limit() ||
        (is_duplicate_audio(*options.priority) && recovery_.is_active(now))) {
      ++statistics_.shed_messages;
      return false;
    }
  }
  if (!queue_.add_message(header, body, options)) {
    ++statistics_.shed_messages;
    return false;
  }
  if (is_trunk_ && !is_duplicate_audio(options.priority.value_or(0))) recovery_.record_offered_bytes(now, size);
  if (options.deferrable || (!options.priority && can_wait_for_audio(now))) {
    flush_time_ =
        std::min({flush_time_, now + kDeferralLimit, std::max(now, options.latest_departure - kDeferralLimit)});
  } else {
    request_flush(now);
  }
  return true;
}

void LinkSender::set_shared_summary(Instant now, const BottleneckSummary& summary) {
  shares_bottleneck_ = summary.has_bottleneck;
  controller_.set_shared_summary(now, summary);
}

bool LinkSender::is_policed_audio_link() const {
  return !is_trunk_ && controller_.is_policed() && controller_.get_priority_limit() <= kAllAudioLimit;
}

bool LinkSender::is_trunk_behind_bottleneck() const {
  return is_trunk_ && (shares_bottleneck_ || controller_.get_capacity());
}

// A datagram of its own adds 60 bytes to a probe or an acknowledgement, which on a narrow link can exceed the audio.
bool LinkSender::can_wait_for_audio(Instant time) const {
  return time - last_media_time_ < kMaxAudioGap && (is_trunk_behind_bottleneck() || is_policed_audio_link());
}

// Batches leave at most once per batch_delay_, so the first message after a pause does not wait.
void LinkSender::request_flush(Instant now) {
  const bool is_batch_full = queue_.get_queued_bytes() >= paced_backlog_bytes_ + kMaxBatchBytes;
  const Instant batch_time = is_batch_full ? now : std::max(now, last_flush_time_ + batch_delay_);
  flush_time_ = std::min(flush_time_, std::max(batch_time, get_backlog_ready_time()));
}

// While this process did not run, it read no acknowledgements, and a stalled host delays its network too. That time is
// no evidence of a queue or a failure, and the response to either would add to the backlog.
void LinkSender::detect_local_stall(Instant now) {
  const Duration overdue_time = now - std::max(get_next_timeout(), last_activity_time_);
  if (overdue_time < kMinLocalStall) return;
  liveness_.postpone_timeouts(overdue_time);
  detector_.record_local_stall(now);
  controller_.record_local_stall(now, std::min(now - last_activity_time_, overdue_time + kMaxAckDelay));
}

void LinkSender::process_ack(Instant now, const AckFrame& frame) {
  record_activity(now);
  const size_t queued_bytes = queue_.get_queued_bytes();
  const bool is_progress = detector_.process_ack(now, frame, liveness_.is_suspect());
  if (is_progress && is_trunk_ && liveness_.is_suspect() && !has_lasting_loss()) {
    recovery_.start_recovery(now);
    queue_.discard_duplicate_audio();
  }
  if (detects_outage_losses()) detector_.detect_outage_losses(now, frame);
  apply_feedback(now);
  if (queue_.get_queued_bytes() > queued_bytes) request_flush(now);
  if (!is_progress) return;

  liveness_.record_progress(now, detector_.get_round_trip().get_upper_bound(), detector_.get_loss());
  for (uint64_t number = detector_.get_first_unreported_number();
       number < detector_.get_next_number() && !liveness_.has_enough_outstanding(); ++number) {
    if (const SentDatagram& datagram = detector_.get_datagram(number); datagram.is_ack_eliciting()) {
      liveness_.record_outstanding_datagram(datagram.send_time, (datagram.flags & kAckImmediately) != 0);
    }
  }
}

// Such loss raises suspicion without a failure, and its repair needs copies and duplicates.
bool LinkSender::has_lasting_loss() const {
  return controller_.get_random_loss_fraction() >= kMinLastingLoss || (policy_.expects_outages() && is_audio_cheap());
}

// Behind a bottleneck, a silence can be the time that other traffic takes.
bool LinkSender::detects_outage_losses() const { return policy_.expects_outages() && !controller_.get_capacity(); }

void LinkSender::apply_feedback(Instant now) {
  const std::optional<LinkFeedback> feedback = detector_.take_feedback(now);
  if (!feedback) return;
  statistics_.lost_datagrams += feedback->lost_datagrams;
  if (feedback->delivered_datagrams + feedback->lost_datagrams > 0) controller_.record_feedback(now, *feedback);
  queue_.set_priority_limit(controller_.get_priority_limit());
  update_repair_conditions(now);
}

// A link may be taking over the audio of a failed one, with an unknown capacity, so the running interval counts too.
bool LinkSender::is_audio_cheap() const {
  const DataRate audio_rate = std::max(
      statistics_.audio_rate, DataRate::from_bytes(static_cast<double>(rate_interval_audio_bytes_), kRateInterval));
  return statistics_.audio_rate > DataRate() && audio_rate < statistics_.send_rate * kMaxCheapAudioShare;
}

// Parity needs small datagrams, whose headers would displace a fifth of the calls on a link that sheds audio.
bool LinkSender::prefers_audio_parity() const {
  return is_trunk_ && tuning_.parity_mode == ParityMode::kBlock &&
         controller_.get_priority_limit() >= kOriginalAudioLimit &&
         (is_trunk_behind_bottleneck() || budget_pacer_.is_active());
}

void LinkSender::update_repair_conditions(Instant now) {
  const LossEstimator& loss = detector_.get_loss();
  const RoundTripEstimator& round_trip = detector_.get_round_trip();
  // A loss is reported once its outage has ended, or else once an outage of the reverse direction has, if there is one.
  const Duration outage_wait = loss.get_burst_duration() / (detects_outage_losses() ? 5 : 1);
  const Duration detection_delay =
      detector_.get_reorder_window() + std::min(mean_send_gap_, kMaxAckDelay) + outage_wait + 2 * batch_delay_;
  RepairConditions conditions{
      .burst_duration = loss.get_burst_duration(),
      .round_duration = round_trip.get_smoothed() + round_trip.get_variation() + detection_delay + 1us,
      .send_gap = mean_send_gap_};
  if (is_repairable()) {
    const double observed_loss = loss.get_recent_loss_fraction();
    // Behind a bottleneck, part of the loss may be this link's own doing. Copies of cheap audio only displace video.
    conditions.loss_fraction =
        std::min(observed_loss, controller_.get_random_loss_fraction() + (pacer_.is_active() ? 0 : kMaxUnverifiedLoss));
    conditions.is_audio_cheap = is_audio_cheap();
    conditions.is_audio_constrained = budget_pacer_.is_active() && !conditions.is_audio_cheap;
    conditions.audio_loss_fraction = conditions.is_audio_cheap ? observed_loss : conditions.loss_fraction;
    if (prefers_audio_parity()) {
      conditions.audio_parity_loss_fraction = std::min(
          {observed_loss, kMaxAudioParityLoss, controller_.get_random_loss_fraction() + kMaxUnverifiedParityLoss});
    }
  }
  conditions.allows_control_copies = !is_trunk_behind_bottleneck();
  conditions.allows_copies = !recovery_.is_active(now);
  policy_.set_conditions(conditions);
}

void LinkSender::set_path(Instant now, const NetworkPath& path) {
  path_ = path;
  detector_.set_retransmits_media(tuning_.uses_retransmission && is_repairable());
  detector_.get_path_mtu().restart_search(now);
  liveness_.reset_backoff(now);
  update_repair_conditions(now);
}

Instant LinkSender::get_next_timeout() const {
  Instant timeout = std::min(
      {flush_time_, tail_probe_time_, get_ack_time(), detector_.get_loss_time(), liveness_.get_next_timeout()});
  // These may share the next batch.
  Instant batched_timeout = queue_.get_copy_time();
  if (parity_) batched_timeout = std::min(batched_timeout, parity_->get_due_time());
  if (audio_parity_) batched_timeout = std::min(batched_timeout, audio_parity_->get_due_time());
  timeout = std::min(timeout, std::max(batched_timeout, last_flush_time_ + batch_delay_));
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
  apply_feedback(now);
  update_pacing(now);
  update_rates(now);
  run_probe_timers(now);
  queue_.run_timers(now);
  if (parity_) parity_->schedule_parity(now, policy_.get_conditions());
  if (audio_parity_) audio_parity_->schedule_parity(now, policy_.get_conditions());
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

bool LinkSender::is_outage_possible() const {
  // A policer that has run out of tokens looks the same, and repeats would prolong that.
  return policy_.has_had_outages() && !controller_.is_policed() &&
         liveness_.get_timeout_count() <= kMaxOutageRepeatCount;
}

bool LinkSender::is_outage_likely() const { return policy_.expects_outages() && is_outage_possible(); }

void LinkSender::update_pacing(Instant now) {
  controller_.update_state(now, paced_backlog_bytes_);
  queue_.set_priority_limit(controller_.get_priority_limit());
  if (is_trunk_) batch_delay_ = std::max(tuning_.trunk_batch_delay, controller_.get_min_batch_delay());
  // A stall is paced as a collapse of capacity, unless an outage explains it. Video waits either way.
  const bool is_in_outage = controller_.is_stalled() && !controller_.get_capacity() && is_outage_likely();
  const DataRate audio_rate = is_in_outage ? DataRate() : controller_.get_audio_pacing_rate().value_or(DataRate());
  pacer_.set_rate(now, recovery_.limit_rate(now, audio_rate), controller_.is_policed());
  queue_.set_sends_oldest_first(recovery_.is_active(now));
  const std::optional<DataRate> budget = is_in_outage ? std::nullopt : controller_.get_pacing_rate();
  budget_pacer_.set_rate(now, budget ? std::max(*budget, kMinBudgetRate) : DataRate());
  budget_pacer_.limit_debt(2 * PathMtu::kMaxPacketSize + budget_pacer_.get_rate().get_bytes_in(kMaxBudgetDebt));
  const bool allows_padding = !liveness_.is_suspect() && !recovery_.is_active(now);
  probe_pacer_.set_rate(now, allows_padding ? controller_.get_probe_rate() : DataRate());
}

void LinkSender::update_rates(Instant now) {
  const Duration elapsed = now - rate_interval_start_;
  if (elapsed < kRateInterval) return;
  statistics_.send_rate =
      DataRate::from_bytes(static_cast<double>(statistics_.sent_bytes - rate_interval_start_bytes_), elapsed);
  statistics_.audio_rate =
      DataRate::from_bytes(static_cast<double>(rate_interval_audio_bytes_) * (1 + kHeaderShare), elapsed);
  rate_interval_start_ = now;
  rate_interval_start_bytes_ = statistics_.sent_bytes;
  rate_interval_audio_bytes_ = 0;
  budget_.expire_credit(now);
  policy_.finish_rate_interval(elapsed, statistics_.send_rate);
}

void LinkSender::run_probe_timers(Instant now) {
  liveness_.set_congested(controller_.get_capacity().has_value());
  liveness_.update_suspicion(now);
  if (liveness_.is_idle(now)) {
    queue_.release_idle_storage();
    detector_.release_idle_storage();
  }
  liveness_.set_idle_trunk(now - last_media_time_ > kRateInterval * 4);
  const uint32_t timeout_count = liveness_.get_timeout_count();
  if (liveness_.take_probe(now)) owes_probe_ = true;
  if (liveness_.get_timeout_count() > timeout_count && is_repairable() && tuning_.uses_retransmission) {
    // Long outages are too rare to keep the loss estimate up, so an earlier one suffices unless the link is full.
    const bool is_outage = is_outage_likely() || (is_outage_possible() && !controller_.get_capacity());
    if ((is_outage || timeout_count == 0) && !recovery_.is_active(now))
      detector_.repeat_overdue_fragments(now, is_outage);
  }
  if (now >= tail_probe_time_) {
    if (!(is_policed_audio_link() && can_wait_for_audio(now)) && budget_pacer_.get_ready_time() <= now)
      owes_probe_ = true;
    --tail_probe_count_;
    tail_probe_time_ = tail_probe_count_ > 0 ? now + kTailProbeDelays[tail_probe_count_ - 1] : kNever;
  }
}

Instant LinkSender::get_ack_time() const {
  Instant ack_time = acks_.get_ack_time(!is_trunk_behind_bottleneck());
  if (ack_time == kNever) return kNever;
  if (can_wait_for_audio(ack_time)) ack_time = std::max(ack_time, last_flush_time_ + kDeferralLimit);
  // A policer would drop an acknowledgement that closely follows a datagram, or the datagram that follows it.
  if (!pacer_.is_active() || !controller_.is_policed()) return ack_time;
  return std::clamp(pacer_.get_ready_time(), ack_time, ack_time + kMaxAckDelay);
}

// When the first of queues may send; parity and padding are sent like video.
Instant LinkSender::get_pacer_ready_time(QueueMask queues) const {
  const bool has_lead = (queues & kControlAndAudioQueues) != 0 && !controller_.is_policed();
  const Instant ready_time =
      pacer_.get_ready_time(has_lead ? PathMtu::kMaxPacketSize + pacer_.get_rate().get_bytes_in(kAudioPacingLead) : 0);
  return (queues & kEssentialQueues) != 0 ? ready_time : std::max(ready_time, budget_pacer_.get_ready_time());
}

// Parity of audio stands in for its retransmission, and is paced like one.
QueueMask LinkSender::get_audio_parity_queues() const {
  if (!has_audio_parity()) return 0;
  const bool is_essential = detector_.get_loss().get_instant_loss_fraction() < kMaxEssentialParityLoss;
  return is_essential ? kEssentialQueues : kControlAndAudioQueues & ~kEssentialQueues;
}

Instant LinkSender::get_backlog_ready_time() const {
  return get_pacer_ready_time(queue_.get_occupied_queues() | get_audio_parity_queues());
}

QueueMask LinkSender::get_permitted_queues(Instant now) const {
  if (get_pacer_ready_time(0) <= now && !controller_.is_stalled()) return kAllQueues;
  if (get_pacer_ready_time(kControlAndAudioQueues & ~kEssentialQueues) <= now) return kControlAndAudioQueues;
  return get_pacer_ready_time(kEssentialQueues) <= now ? kEssentialQueues : 0;
}

bool LinkSender::is_mtu_probe_due(Instant now) const {
  return now >= detector_.get_path_mtu().get_probe_time() && is_repairable() && !liveness_.is_suspect();
}

void LinkSender::flush_queues(Instant now, DatagramSink& sink) {
  const uint64_t first_number = detector_.get_next_number();
  update_parity_encoder(parity_, TrafficClass::kVideo0, tuning_.parity_mode != ParityMode::kOff && policy_.has_loss());
  update_parity_encoder(audio_parity_, TrafficClass::kAudio, policy_.uses_audio_parity());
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
    encoder = std::make_unique<ParityEncoder>(is_trunk_ ? LinkKind::kTrunk : LinkKind::kAccess, tuning_.parity_mode,
                                              traffic_class, next_symbol_number_, budget_);
  } else if (!is_useful && encoder && encoder->empty()) {
    encoder.reset();
  }
}

LinkStatistics LinkSender::get_statistics() const {
  LinkStatistics statistics = statistics_;
  statistics.round_trip_time = detector_.get_round_trip().get_smoothed();
  statistics.min_round_trip_time = detector_.get_round_trip().get_minimum();
  statistics.loss_fraction = detector_.get_loss().get_loss_fraction();
  statistics.recent_loss_fraction = detector_.get_loss().get_recent_loss_fraction();
  statistics.capacity = controller_.get_capacity();
  statistics.severe_loss_fraction = statistics.capacity ? 0 : detector_.get_loss().get_severe_loss_fraction();
  statistics.max_datagram_size = get_max_datagram_size();
  return statistics;
}

}  // namespace wovenline
