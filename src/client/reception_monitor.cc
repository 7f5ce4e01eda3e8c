#include "client/reception_monitor.h"

#include <utility>

#include "wire/ticket.h"

namespace wovenline {
namespace {

constexpr size_t kAudioIndex = to_index(Layer::kAudio);
constexpr double kMaxLossFraction = 0.02;
// More than FlowReceiver accepts packets of. The counts of older instances are kept as a sum.
constexpr size_t kMaxInstanceCount = 4;
// Relays police audio to this, so each earlier packet was sent at least this much earlier.
constexpr Duration kMinAudioInterval = Duration{1s} / kMaxAudioPacketsPerSecond;
// Audio that is lost while the handshakes finish says nothing about the call.
constexpr Duration kSetUpTime = 1s;
// After a later first contact, the clock bounds can still be wide when kSetUpTime ends.
constexpr Duration kMaxFastSetUpTime = 800ms;
// A peer that starts later than this after this caller has a set-up time of its own.
constexpr Duration kMaxStartSkew = 500ms;
// Both callers are degraded for 2 s, also if the first report that says so is lost.
constexpr Duration kRestartDegradationTime = 2300ms;
// If the fastest packets of a path take longer than this, ordinary jitter makes others late.
constexpr Duration kMaxTimelyAge = kDeliveryDeadline - 20ms;
// Two report intervals, so that one delayed packet does not describe the path.
constexpr Duration kMinSlowDuration = 500ms;

void add_estimate(size_t layer_index, uint32_t packet_count, ReceptionCounts& counts) {
  counts.expected_packets[layer_index] += packet_count;
  counts.estimated_packets[layer_index] += packet_count;
}

}  // namespace

ReceptionCounters& ReceptionMonitor::find_or_add_counters(InstanceId id) {
  const auto instance = std::ranges::find(instances_, id, &PeerInstance::id);
  if (instance != instances_.end()) return instance->counters;
  if (!instances_.empty()) ++settled_counts_.peer_restart_count;
  if (instances_.size() == kMaxInstanceCount) {
    instances_.front().counters.add_packet_counts(settled_counts_);
    instances_.erase(instances_.begin());
  }
  return instances_.insert(instances_.begin(), {id})->counters;
}

void ReceptionMonitor::select_instance(Instant now, InstanceId id, Instant peer_start_time) {
  if (!instances_.empty() && instances_.back().id == id) {
    contact_.peer_start_time = peer_start_time;
    return;
  }
  const bool follows_running_instance = !instances_.empty() && end_time_ == kNever;
  TrailingEstimates estimates{};
  if (!instances_.empty()) {
    estimates = finish_instance(now);
    if (peer_start_time - contact_.peer_start_time > kSetUpTime) peer_restart_time_ = now;
  }
  find_or_add_counters(id);
  const auto instance = std::ranges::find(instances_, id, &PeerInstance::id);
  std::rotate(instance, instance + 1, instances_.end());
  // One that was current before starts anew, because others have been counted meanwhile.
  std::exchange(instances_.back().counters, {}).add_packet_counts(settled_counts_);
  contact_ = {now, peer_start_time};
  const Instant set_up_end_time = has_peer_own_set_up() ? peer_start_time + kSetUpTime : get_shared_set_up_end_time();
  if (follows_running_instance) {
    contact_.predecessor_estimates = estimates;
  } else {
    contact_.outage = std::max(now - set_up_end_time, 0us);
  }
  has_slow_set_up_ |= instances_.size() == 1 && now - start_time_ > kMaxFastSetUpTime;
}

// An instance that disappears without a hang-up cannot be told from an outage, which lasts until its successor is
// heard.
ReceptionMonitor::TrailingEstimates ReceptionMonitor::finish_instance(Instant now) {
  judge_windows(now);
  withdraw_counted_estimates(settled_counts_);
  const Instant end_time = std::min(now, end_time_);
  gaps_.record_gap(get_longest_gap(end_time));
  missing_audio_.forget_indexes();
  silence_.reset();
  if (end_time_ != kNever) decoder_.stop_video(end_time_);
  decoder_.restart_layers();
  TrailingEstimates estimates{};
  for (size_t index = 0; index < kLayerCount; ++index) {
    const Instant update_time = rates_[index].get_update_time();
    if (update_time == kNever ||
        end_time - update_time < (end_time_ == kNever ? kDeliveryDeadline : kMaxNewestPacketAge))
      continue;
    const uint32_t packet_count = rates_[index].estimate_unreported_count(end_time);
    add_estimate(index, packet_count, settled_counts_);
    estimates[index] = {packet_count, end_time - update_time};
    rates_[index].add_packets(end_time, packet_count);
    if (index != kAudioIndex) continue;
    // The window holds the newest packets of the outage.
    for (int64_t age = std::min<int64_t>(packet_count, AudioLossWindow::kCapacity); age > 0; --age) {
      const Instant send_time = end_time - (end_time - update_time) * age / packet_count;
      missing_audio_.add_packet({std::nullopt, send_time, send_time});
    }
  }
  return estimates;
}

// The successor's first packets may have waited in the socket of a suspended caller. Only later ones show for how long.
void ReceptionMonitor::withdraw_counted_estimates(ReceptionCounts& counts) const {
  if (!contact_.first_uptime) return;
  const Duration overlap = contact_.time - (contact_.peer_start_time + *contact_.first_uptime);
  for (size_t index = 0; overlap > kDeliveryDeadline && index < kLayerCount; ++index) {
    const auto [packet_count, duration] = contact_.predecessor_estimates[index];
    if (packet_count == 0) continue;
    const uint32_t counted_count = packet_count * std::min(overlap, duration) / duration;
    counts.expected_packets[index] -= counted_count;
    counts.estimated_packets[index] -= counted_count;
  }
}

void ReceptionMonitor::record_packet(Instant now, Instant send_time, Layer layer, uint16_t sequence) {
  ReceptionCounters& counters = instances_.back().counters;
  const std::optional<PacketIndex> previous_index = counters.get_highest_index(layer);
  counters.record_packet(send_time, layer, sequence);
  record_progress(now, send_time, layer, previous_index);
}

void ReceptionMonitor::record_report(Instant now, Instant send_time, const PeerReport& report) {
  ReceptionCounters& counters = instances_.back().counters;
  for (const Layer layer : kAllLayers) {
    const std::optional<PacketIndex> previous_index = counters.get_highest_index(layer);
    counters.record_sender_report(send_time, layer, report.sent_counts[to_index(layer)]);
    record_progress(now, send_time, layer, previous_index);
  }
  if (report.first_pause_age_ms) record_first_pause(send_time - *report.first_pause_age_ms * 1ms);
  if (silence_) withdraw_paused_windows(send_time, report.audio_pauses);
  if (report.is_handover && peer_restart_time_ == contact_.time) peer_restart_time_ = kDistantPast;
  // A hang-up may have waited at a relay.
  if (report.closed) slow_start_time_ = kNever;
  decoder_.record_sender_report(send_time, report, counters);
  if (!std::exchange(contact_.has_report, true) && contact_.outage > 0us) settle_loss_before_contact();
}

void ReceptionMonitor::record_progress(Instant now, Instant send_time, Layer layer,
                                       std::optional<PacketIndex> previous_index) {
  // After a suspension, a new sequence number would hide that the overdue windows were silent.
  judge_windows(now);
  if (!contact_.first_uptime) contact_.first_uptime = send_time - contact_.peer_start_time;
  const PacketIndex index = instances_.back().counters.get_highest_index(layer).value_or(0);
  const int64_t advance = index - previous_index.value_or(index);
  const Instant previous_send_time = std::min(rates_[to_index(layer)].get_update_time(), send_time);
  if (layer == Layer::kAudio && previous_index && first_unconfirmed_window_index_ < bad_window_end_index_ &&
      get_window_index(send_time) >= judged_window_count_) {
    const int64_t first_window_index = std::max(first_unconfirmed_window_index_, bad_window_start_index_);
    silence_ = {.first_window_index = first_window_index,
                .end_window_index = judged_window_count_,
                .bad_end_index = bad_window_end_index_,
                .max_bad_count = bad_window_end_index_ - first_window_index,
                .last_packet_index = index,
                .missed_count = advance,
                .min_bad_count = static_cast<int64_t>(get_max_loss_count(now)) + 1,
                .min_window_count = gaps_.has_seen_pause() ? 0 : gaps_.get_min_packet_count(kLossWindowDuration)};
    review_silence();
  }
  rates_[to_index(layer)].add_packets(send_time, advance);
  if (layer != Layer::kAudio) return;
  if (advance > 0 || !previous_index) first_unconfirmed_window_index_ = judged_window_count_;
  const bool is_slow = now - send_time > kMaxTimelyAge;
  slow_start_time_ = is_slow ? std::min(slow_start_time_, now) : kNever;
  if (is_slow) slow_arrival_time_ = now;
  if (!previous_index) {
    gaps_.start_instance(now, send_time, index);
    // Until a report tells how much audio preceded the contact, the peer is assumed to have spoken.
    for (int64_t age = std::min(contact_.outage / kAssumedAudioInterval, AudioLossWindow::kCapacity); age > 0; --age)
      missing_audio_.add_packet({index - age, send_time, send_time, now - age * kAssumedAudioInterval});
  }
  if (now - start_time_ < kSetUpTime) return;
  has_slow_set_up_ |= !delivered_audio_index_;
  for (int64_t age = std::min(advance, AudioLossWindow::kCapacity) - 1; age >= 0; --age)
    missing_audio_.add_packet({index - age, previous_send_time, send_time - age * kMinAudioInterval, now});
}

// The peer had paused during part of the silence, if too few packets are missing to make all its windows bad.
void ReceptionMonitor::review_silence() {
  int64_t window_count = std::min(silence_->missed_count / silence_->min_bad_count, silence_->max_bad_count);
  // The packets of a steady sender are contiguous. judge_windows covers the window in which the silence ends.
  if (silence_->min_window_count > 0)
    window_count = std::min(window_count, silence_->missed_count / silence_->min_window_count + 1);
  const int64_t end_index = silence_->first_window_index + window_count;
  if (bad_window_end_index_ == silence_->bad_end_index) bad_window_end_index_ = end_index;
  settled_counts_.bad_window_count -= std::exchange(silence_->bad_end_index, end_index) - end_index;
}

void ReceptionMonitor::withdraw_paused_windows(Instant send_time, const AudioPauseList& pauses) {
  int64_t window_count = silence_->end_window_index - silence_->first_window_index;
  for (const AudioPause& pause : pauses) {
    const int64_t first_index =
        std::max(get_window_index(send_time - pause.start_age_ms * 1ms) + 1, silence_->first_window_index);
    const int64_t end_index =
        std::min(get_window_index(send_time - pause.end_age_ms * 1ms), silence_->end_window_index);
    window_count -= std::max<int64_t>(end_index - first_index, 0);
  }
  silence_->max_bad_count = std::clamp<int64_t>(window_count, 0, silence_->max_bad_count);
  review_silence();
}

// The packets that were missed after it are not contiguous.
void ReceptionMonitor::record_first_pause(Instant pause_time) {
  gaps_.record_reported_pause();
  if (silence_ && get_window_index(pause_time) < silence_->end_window_index) silence_->min_window_count = 0;
}

// The peer's packets before the contact are taken to be spread evenly over its uptime.
bool ReceptionMonitor::add_loss_before_contact(ReceptionCounts& counts) const {
  const double share =
      to_seconds(contact_.outage) / to_seconds(std::max(contact_.time - contact_.peer_start_time, kSetUpTime));
  bool has_lost_video = false;
  for (const Layer layer : kAllLayers) {
    const uint32_t packet_count = std::lround(instances_.back().counters.get_uncounted_count(layer) * share);
    if (packet_count == 0) continue;
    add_estimate(to_index(layer), packet_count, counts);
    has_lost_video |= layer != Layer::kAudio;
    if (layer == Layer::kAudio) add_outage(contact_.time, contact_.outage, counts);
  }
  return has_lost_video;
}

void ReceptionMonitor::settle_loss_before_contact() {
  if (add_loss_before_contact(settled_counts_))
    decoder_.record_outage_before_contact(contact_.time - contact_.outage, contact_.time);
  // Before the first wrap, indexes are the sender's counts.
  if (instances_.back().counters.get_uncounted_count(Layer::kAudio) < AudioLossWindow::kCapacity)
    missing_audio_.remove_packets([](const MissingPacket& packet) { return packet.index && *packet.index <= 0; });
}

// judge_windows covers the window in which the outage ends.
void ReceptionMonitor::add_outage(Instant end_time, Duration duration, ReceptionCounts& counts) const {
  counts.longest_audio_gap_ms = std::max<uint32_t>(counts.longest_audio_gap_ms, duration / 1ms);
  counts.bad_window_count += get_window_index(end_time) - get_window_index(end_time - duration);
}

bool ReceptionMonitor::has_peer_own_set_up() const { return contact_.peer_start_time - start_time_ > kMaxStartSkew; }

// The audio that waited for the first contact has arrived or expired one deadline after it.
Instant ReceptionMonitor::get_shared_set_up_end_time() const {
  const Instant later_start_time =
      has_peer_own_set_up() ? start_time_ : std::max(start_time_, contact_.peer_start_time);
  return std::clamp(contact_.time - (kSetUpTime - kDeliveryDeadline), start_time_, later_start_time) + kSetUpTime;
}

void ReceptionMonitor::record_delivery(Instant now, const MediaPacketInfo& packet) {
  const PacketIndex index = find_or_add_counters(packet.instance_id).record_delivery(packet.layer, packet.sequence);
  if (packet.instance_id != instances_.back().id) return;
  delivered_index_ = index;
  if (packet.layer != Layer::kAudio) {
    decoder_.record_delivery(packet.send_time, packet.layer, index, packet.flags);
    // This bounds the waiting packets of a receiver that requests no key frames.
    decoder_.expire_gaps(now);
    return;
  }
  missing_audio_.remove_packets([&](const MissingPacket& missing) { return missing.index == index; });
  gaps_.record_delivery(now, packet.send_time, index);
  delivered_audio_index_ = index;
  if (silence_ && silence_->end_window_index == judged_window_count_ && index <= silence_->last_packet_index &&
      silence_->missed_count > 0) {
    --silence_->missed_count;
    review_silence();
  }
}

void ReceptionMonitor::revoke_delivery(const MediaPacketInfo& packet) {
  find_or_add_counters(packet.instance_id).revoke_delivery(packet.layer);
  if (packet.layer == Layer::kAudio) {
    missing_audio_.restore_packet({delivered_audio_index_, packet.send_time, packet.send_time});
  } else if (packet.instance_id == instances_.back().id) {
    decoder_.revoke_delivery(packet.send_time, packet.layer, delivered_index_);
  }
}

double ReceptionMonitor::get_max_loss_count(Instant now) const {
  const double rate = rates_[kAudioIndex].get_rate(now - kMaxUndecidedAge).value_or(1s / kAssumedAudioInterval);
  return kMaxLossFraction * rate * to_seconds(PeerRateMeter::kRateWindow);
}

int64_t ReceptionMonitor::get_window_index(Instant time) const {
  return (time - start_time_ - kSetUpTime) / kLossWindowDuration;
}

void ReceptionMonitor::record_blocked_time(Instant start_time, Instant now) {
  first_blocked_time_ = std::min(first_blocked_time_, start_time);
  blocked_time_ += now - start_time;
}

void ReceptionMonitor::set_call_ended(Instant end_time, bool has_ended) {
  if (!has_ended) end_time_ = kNever;
  if (!has_ended || end_time >= end_time_) return;
  end_time_ = std::max(end_time, start_time_);
  withdraw_bad_windows(get_window_index(end_time_));
  silence_.reset();
  blocked_time_ = std::min(blocked_time_, end_time_ - std::min(first_blocked_time_, end_time_));
}

void ReceptionMonitor::withdraw_bad_windows(int64_t first_index) {
  const int64_t end_index = std::clamp(first_index, bad_window_start_index_, bad_window_end_index_);
  settled_counts_.bad_window_count -= std::exchange(bad_window_end_index_, end_index) - end_index;
}

void ReceptionMonitor::judge_windows(Instant now) {
  const int64_t due_count = get_window_index(now - kMaxUndecidedAge);
  for (int step = 0; judged_window_count_ < due_count; ++step) {
    // Nothing has arrived since the start of the third overdue window, so the rest are like it.
    const int64_t window_count = step < 2 ? 1 : due_count - judged_window_count_;
    const Instant window_start = start_time_ + kSetUpTime + judged_window_count_ * kLossWindowDuration;
    const Instant window_end = window_start + kLossWindowDuration;
    const double excess_count =
        static_cast<double>(missing_audio_.count_losses(window_start)) - get_max_loss_count(now);
    if (window_end <= end_time_ && excess_count + rates_[kAudioIndex].estimate_unreported_count(window_end) > 0) {
      if (excess_count > 0) first_unconfirmed_window_index_ = judged_window_count_ + 1;
      settled_counts_.bad_window_count += window_count;
      if (bad_window_end_index_ != judged_window_count_) bad_window_start_index_ = judged_window_count_;
      bad_window_end_index_ = judged_window_count_ + window_count;
    }
    judged_window_count_ += window_count;
  }
}

bool ReceptionMonitor::is_audio_degraded(Instant now) {
  if (instances_.empty()) return false;
  // A restarted peer cannot count the audio that it has missed, and learns the status from this caller.
  const bool has_restarted = now - peer_restart_time_ < kRestartDegradationTime;
  // The first report tells whether the peer had sent audio before the first contact.
  if (instances_.size() == 1 && !contact_.has_report && now - contact_.time < kMaxUndecidedAge) return false;
  // Send times are lower bounds, so after a set-up that overran they could excuse losses that followed it.
  const bool excuses_set_up = !has_slow_set_up_ || has_peer_own_set_up();
  const Instant set_up_end_time =
      (has_peer_own_set_up() ? contact_.peer_start_time : std::min(contact_.peer_start_time, start_time_)) + kSetUpTime;
  missing_audio_.remove_packets([&](const MissingPacket& packet) {
    return now - packet.latest_send_time > kLossLifetime || packet.detection_time < get_shared_set_up_end_time() ||
           (excuses_set_up && packet.index && packet.latest_send_time < set_up_end_time);
  });
  return has_restarted ||
         (!missing_audio_.is_empty() && missing_audio_.exceeds_loss_count(now, get_max_loss_count(now)));
}

bool ReceptionMonitor::has_contact_ended_outage(Instant now) const {
  return contact_.outage > kMaxLossFraction * kLossWindowDuration && now - contact_.time < kMaxUndecidedAge;
}

bool ReceptionMonitor::has_undecided_losses(Instant now) const {
  return missing_audio_.exceeds_loss_count(now + kMaxUndecidedAge, get_max_loss_count(now));
}

bool ReceptionMonitor::is_path_too_slow(Instant now) const {
  return now - slow_arrival_time_ < kMaxNewestPacketAge && slow_arrival_time_ - slow_start_time_ > kMinSlowDuration;
}

Duration ReceptionMonitor::get_longest_gap(Instant end_time) const {
  const PacketIndex known_index = instances_.back().counters.get_highest_index(Layer::kAudio).value_or(0);
  const PeerRateMeter& rate = rates_[kAudioIndex];
  const bool is_in_outage = end_time - kMaxNewestPacketAge >= rate.get_update_time();
  return gaps_.get_longest_gap(end_time, known_index + (is_in_outage ? rate.estimate_unreported_count(end_time) : 0));
}

ReceptionCounts ReceptionMonitor::get_counts(Instant now) const {
  const Instant end_time = std::min(now, end_time_);
  ReceptionCounts counts = settled_counts_;
  if (instances_.empty()) {
    add_estimate(kAudioIndex, blocked_time_ / kAssumedAudioInterval, counts);
    add_outage(end_time, blocked_time_, counts);
    return counts;
  }
  for (const PeerInstance& instance : instances_) instance.counters.add_packet_counts(counts);
  withdraw_counted_estimates(counts);
  if (!contact_.has_report) add_loss_before_contact(counts);
  bool has_video_outage = false;
  for (size_t index = 0; index < kLayerCount; ++index) {
    if (end_time - kMaxNewestPacketAge < rates_[index].get_update_time()) continue;
    const uint32_t packet_count = rates_[index].estimate_unreported_count(end_time - kDeliveryDeadline);
    add_estimate(index, packet_count, counts);
    has_video_outage |= index != kAudioIndex && packet_count > 0;
  }
  counts.longest_audio_gap_ms = std::max<uint32_t>(counts.longest_audio_gap_ms, get_longest_gap(end_time) / 1ms);
  decoder_.add_freeze_counts(end_time, has_video_outage, counts);
  return counts;
}

}  // namespace wovenline
