#include "client/reception_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "wire/peer_report.h"
#include "wire/ticket.h"

namespace wovenline {
namespace {

constexpr size_t kAudioIndex = to_index(Layer::kAudio);
constexpr double kMaxLossFraction = 0.02;
constexpr Duration kWindowDuration = 5s;
// Allows for the variation of the clock bounds from which send times are derived.
constexpr Duration kLossWindow = kWindowDuration + 200ms;
// A missing packet that may be this old counts as lost, even if it may also be young enough to arrive. The packets
// that a loss is compared with are older than this too, so they all lie within the window that is being judged.
constexpr Duration kMaxUndecidedAge = 850ms;
// Above a deadline's worth of packets that may still arrive, plus those that decide the status.
constexpr int kMaxMissingCount = 128;
// Relays police audio to this, so each earlier packet was sent at least this much earlier.
constexpr Duration kMinAudioInterval = Duration{1s} / kMaxAudioPacketsPerSecond;
// Above the longest audio frame, 120 ms. A longer interval between consecutive packets is a pause of the sender.
constexpr Duration kMaxAudioInterval = 150ms;
// The usual interval of audio packets, assumed until the peer's is measured.
constexpr Duration kAssumedAudioInterval = 20ms;
// Audio that is lost while the handshakes finish says nothing about the call.
constexpr Duration kSetUpTime = 1s;
// After a later first contact, the clock bounds can still be wide when kSetUpTime ends.
constexpr Duration kMaxFastSetUpTime = 800ms;
// A peer that starts later than this after this caller has a set-up time of its own.
constexpr Duration kMaxStartSkew = 500ms;
// Both callers are degraded for 2 s, also if the first report that says so is lost.
constexpr Duration kRestartDegradationTime = 2300ms;
// The packet rates of this long after the first contact stand for those before it.
constexpr Duration kRateSampleTime = 1s;
// If the fastest packets of a path take longer than this, ordinary jitter makes others late.
constexpr Duration kMaxTimelyAge = kDeliveryDeadline - 20ms;
// Two report intervals, so that one delayed packet does not describe the path.
constexpr Duration kMinSlowDuration = 500ms;

}  // namespace

void ReceptionMonitor::start_epoch(Instant now, bool may_continue) {
  for (SentPacketCounter& counter : sent_) {
    // The report of a close has the final sequence numbers, so nothing was sent while it was under way.
    const bool has_final_count = end_time_ < counter.get_update_time() + kMaxNewestPacketAge;
    counter.start_epoch(has_final_count ? counter.get_update_time() : end_time_, may_continue);
  }
  if (latest_peer_start_time_ != kNever) epoch_change_time_ = now;
  has_epoch_changed_ = first_contact_time_ != kNever;
  has_instance_changed_ = !may_continue;
  rejoin_.reset();
  audio_delivery_time_ = kNever;
  if (end_time_ != kNever && has_epoch_changed_)
    std::ranges::transform(sent_, rejoin_.emplace(Rejoin{now}).counts.begin(), &SentPacketCounter::get_count);
  // New sequence numbers cannot show that the time before them was an outage and not a pause.
  counts_.longest_audio_gap_ms = get_longest_gap_ms(now);
}

void ReceptionMonitor::record_sent(Instant now, Instant send_time, Layer layer, uint16_t sequence) {
  // After a suspension, a new sequence number would hide that the overdue windows were silent.
  judge_windows(now);
  if (layer == Layer::kAudio && first_contact_time_ == kNever) record_first_contact(now, send_time, sequence);
  if (!initial_loss_counts_ && now - first_contact_time_ >= kRateSampleTime) estimate_initial_loss(now);
  SentPacketCounter& counter = sent_[to_index(layer)];
  const Instant previous_send_time = counter.get_update_time();
  const int64_t previous_count = counter.get_count();
  const std::optional<int> advance = counter.record_sequence(send_time, sequence);
  if (layer != Layer::kAudio) return;
  const bool is_slow = now - send_time > kMaxTimelyAge;
  slow_start_time_ = is_slow ? std::min(slow_start_time_, now) : kNever;
  if (is_slow) slow_arrival_time_ = now;
  if (!advance) return exclude_reordered_pause(now, send_time, sequence);
  exclude_pause_from_gap(now, send_time, sequence, *advance);
  if (now - start_time_ < kSetUpTime) return;
  has_slow_set_up_ = has_slow_set_up_ || counts_.on_time_packets[kAudioIndex] == 0 ||
                     first_contact_time_ - start_time_ > kMaxFastSetUpTime;
  // Across a restart of the peer, no sequence number names the missed packets, and the counter estimates them.
  const int64_t estimated_count =
      std::clamp<int64_t>(counter.get_count() - previous_count - *advance, 0, kMaxMissingCount);
  missing_audio_.insert(missing_audio_.end(), estimated_count, {std::nullopt, previous_send_time, previous_send_time});
  for (int age = std::min(*advance, kMaxMissingCount) - 1; age >= 0; --age) {
    missing_audio_.push_back(
        {static_cast<uint16_t>(sequence - age), previous_send_time, send_time - age * kMinAudioInterval, now});
  }
  if (missing_audio_.size() > kMaxMissingCount) {
    missing_audio_.erase(missing_audio_.begin(), missing_audio_.end() - kMaxMissingCount);
  }
}

void ReceptionMonitor::exclude_pause_from_gap(Instant now, Instant send_time, uint16_t sequence, int advance) {
  if (send_time <= excluded_pause_end_time_) return;
  if (advance <= 1 && send_time - audio_send_time_ > kMaxAudioInterval) {
    gap_start_time_ = std::min(now, gap_start_time_ + (send_time - excluded_pause_end_time_));
    excluded_pause_end_time_ = send_time;
  } else if (send_time - audio_send_time_ > kMaxAudioInterval) {
    finish_undecided_silence();
    undecided_silence_ = {static_cast<uint16_t>(sequence - advance + 1), audio_send_time_, excluded_pause_end_time_};
  }
  if (advance > 0) audio_send_time_ = excluded_pause_end_time_ = send_time;
}

void ReceptionMonitor::exclude_reordered_pause(Instant now, Instant send_time, uint16_t sequence) {
  if (!undecided_silence_ || sequence != undecided_silence_->first_missing_sequence) return;
  UndecidedSilence& silence = *undecided_silence_;
  if (send_time - silence.audio_send_time > kMaxAudioInterval) {
    const Duration pause = std::max(send_time - silence.excluded_pause_end_time, 0us);
    if (silence.gap) {
      *silence.gap -= pause;
    } else {
      gap_start_time_ = std::min(now, gap_start_time_ + pause);
    }
  }
  finish_undecided_silence();
}

void ReceptionMonitor::finish_undecided_silence() {
  if (const auto silence = std::exchange(undecided_silence_, std::nullopt)) record_gap(silence->gap.value_or(0us));
}

void ReceptionMonitor::record_gap(Duration gap) {
  counts_.longest_audio_gap_ms = std::max<int64_t>(counts_.longest_audio_gap_ms, gap / 1ms);
}

// No sequence number tells how much audio was lost before the first that is heard, so all since the set-up counts.
void ReceptionMonitor::record_first_contact(Instant now, Instant send_time, uint16_t sequence) {
  gap_start_time_ = first_contact_time_ = now;
  audio_send_time_ = excluded_pause_end_time_ = send_time;
  const int64_t lost_count =
      std::min<int64_t>((now - start_time_ - kSetUpTime) / kAssumedAudioInterval, kMaxMissingCount);
  for (int64_t age = lost_count; age > 0; --age)
    missing_audio_.push_back(
        {static_cast<uint16_t>(sequence - age), send_time, send_time, now - age * kAssumedAudioInterval, age});
}

Duration ReceptionMonitor::get_initial_outage() const {
  const Duration min_outage = is_peer_start_known_ ? 0us : blocked_time_;
  if (first_contact_time_ == kNever || latest_peer_start_time_ == kNever) return min_outage;
  const bool has_own_set_up = latest_peer_start_time_ - start_time_ > kMaxStartSkew;
  return std::max(min_outage, first_contact_time_ - (has_own_set_up ? latest_peer_start_time_ + kSetUpTime
                                                                    : get_shared_set_up_end_time()));
}

// The audio that waited for the first contact has arrived or expired one deadline after it.
Instant ReceptionMonitor::get_shared_set_up_end_time() const {
  return std::clamp(first_contact_time_ - (kSetUpTime - kDeliveryDeadline), start_time_, start_time_ + start_skew_) +
         kSetUpTime;
}

void ReceptionMonitor::estimate_initial_loss(Instant now) {
  const double ratio = to_seconds(get_initial_outage()) / to_seconds(now - first_contact_time_);
  std::ranges::transform(sent_, initial_loss_counts_.emplace().begin(),
                         [&](const SentPacketCounter& counter) { return std::lround(counter.get_count() * ratio); });
}

void ReceptionMonitor::record_totals(Instant now, Instant send_time, const SendTotals& totals) {
  const bool is_first = !has_epoch_changed_ && !sent_[kAudioIndex].get_uncounted_count();
  for (size_t index = 0; index < kLayerCount; ++index) {
    record_sent(now, send_time, kAllLayers[index], totals.last_sequences[index]);
    sent_[index].record_total(totals.last_sequences[index], totals.packet_counts[index]);
  }
  const Instant peer_start_time = send_time - totals.uptime_ms * 1ms;
  if (const std::optional<Rejoin> rejoin = std::exchange(rejoin_, std::nullopt))
    count_loss_before_rejoin(*rejoin, peer_start_time);
  // After a slow rejoin, the uptime of reports is already at its maximum.
  if (has_instance_changed_ && epoch_change_time_ && totals.uptime_ms * 1ms >= UINT8_MAX * kUptimeUnit) {
    epoch_change_time_.reset();
    peer_restart_time_ = now;
  }
  if (!is_first) return;
  std::erase_if(missing_audio_, [this](const MissingPacket& packet) {
    return packet.assumed_offset > sent_[kAudioIndex].get_uncounted_count().value_or(0);
  });
  is_peer_start_known_ = true;
  latest_peer_start_time_ = std::min(latest_peer_start_time_, peer_start_time);
  // The earlier packets are taken to be spread evenly over the peer's time before the first contact.
  const double share = to_seconds(get_initial_outage()) /
                       to_seconds(std::max(first_contact_time_ - latest_peer_start_time_, kSetUpTime));
  std::ranges::transform(sent_, initial_loss_counts_.emplace().begin(), [&](const SentPacketCounter& counter) {
    return std::lround(counter.get_uncounted_count().value_or(0) * share);
  });
}

void ReceptionMonitor::count_loss_before_rejoin(const Rejoin& rejoin, Instant peer_start_time) {
  const Duration outage = rejoin.contact_time - peer_start_time - kSetUpTime;
  if (outage <= 0us) return;
  for (size_t index = 0; index < kLayerCount; ++index) {
    const auto unseen_count =
        static_cast<int32_t>(sent_[index].get_uncounted_count().value_or(0) + rejoin.counts[index]);
    if (unseen_count <= 0) continue;
    counts_.expected_packets[index] += std::lround(unseen_count * to_seconds(outage) / to_seconds(outage + kSetUpTime));
    if (index != kAudioIndex) continue;
    counts_.longest_audio_gap_ms = std::max<uint32_t>(counts_.longest_audio_gap_ms, outage / 1ms);
    counts_.bad_window_count +=
        std::lround(std::ceil(to_seconds(outage) / to_seconds(kWindowDuration) - kMaxLossFraction));
  }
}

void ReceptionMonitor::add_initial_loss(Instant now, ReceptionCounts& counts) const {
  const Duration outage = get_initial_outage();
  if (outage == 0us) return;
  const auto loss_counts = initial_loss_counts_.value_or(
      std::array<uint32_t, kLayerCount>{static_cast<uint32_t>(outage / kAssumedAudioInterval)});
  for (size_t index = 0; index < kLayerCount; ++index) counts.expected_packets[index] += loss_counts[index];
  if (loss_counts[kAudioIndex] == 0) return;
  counts.longest_audio_gap_ms = std::max<uint32_t>(counts.longest_audio_gap_ms, outage / 1ms);
  // update_counts judges the window of the first contact.
  const Duration outage_end = std::min(now, first_contact_time_) - start_time_ - kSetUpTime;
  const int64_t end_index = std::min(judged_window_count_, outage_end / kWindowDuration);
  counts.bad_window_count += std::max<int64_t>(end_index - (outage_end - outage) / kWindowDuration, 0);
}

void ReceptionMonitor::record_blocked_time(Duration duration) {
  if (first_contact_time_ == kNever) blocked_time_ += duration;
}

void ReceptionMonitor::record_peer_uptime(Instant send_time, uint8_t uptime) {
  const Instant start_time = send_time - uptime * kUptimeUnit;
  latest_peer_start_time_ = std::min(latest_peer_start_time_, start_time);
  if (uptime == UINT8_MAX) return;
  is_peer_start_known_ = is_peer_start_known_ || !has_epoch_changed_;
  // The peer's first send times come from its first clock sample, and can precede start_time.
  if (has_epoch_changed_) peer_start_time_ = start_time;
  const std::optional<Instant> change_time = std::exchange(epoch_change_time_, std::nullopt);
  if (change_time && start_time - latest_peer_start_time_ > kSetUpTime)
    peer_restart_time_ = std::max(*change_time, send_time);
  const bool has_own_set_up = start_time - start_time_ > kMaxStartSkew;
  if (!has_own_set_up) start_skew_ = std::max(start_skew_, start_time - start_time_);
  set_up_end_time_ = (has_own_set_up ? start_time : std::min(start_time, start_time_)) + kSetUpTime;
}

void ReceptionMonitor::record_delivered(Instant now, Layer layer, uint16_t sequence, bool is_current_epoch) {
  ++counts_.on_time_packets[to_index(layer)];
  if (is_current_epoch && sent_[to_index(layer)].is_before_count(sequence)) ++counts_.expected_packets[to_index(layer)];
  if (layer != Layer::kAudio) return;
  std::erase_if(missing_audio_, [&](const MissingPacket& packet) { return packet.sequence == sequence; });
  Duration gap = now - std::min(now, gap_start_time_);
  // A sender that was stalled reports a pause before it numbers and drops its backlog.
  const int skipped_count = static_cast<int16_t>(sequence - std::exchange(delivered_audio_sequence_, sequence)) - 1;
  if (audio_delivery_time_ != kNever && skipped_count * kMinAudioInterval > gap + kMaxAudioInterval)
    gap = std::min(now - audio_delivery_time_, skipped_count * kAssumedAudioInterval);
  if (undecided_silence_ && !undecided_silence_->gap) {
    undecided_silence_->gap = gap;
  } else {
    record_gap(gap);
  }
  gap_start_time_ = audio_delivery_time_ = now;
}

void ReceptionMonitor::revoke_delivery(Layer layer, uint16_t sequence, Instant send_time) {
  --counts_.on_time_packets[to_index(layer)];
  if (layer != Layer::kAudio) return;
  const auto is_later = [&](const MissingPacket& packet) { return packet.latest_send_time > send_time; };
  missing_audio_.insert(std::find_if(missing_audio_.begin(), missing_audio_.end(), is_later),
                        {sequence, send_time, send_time});
}

double ReceptionMonitor::get_max_loss_count(Instant now) const {
  const double rate = sent_[kAudioIndex].get_rate(now - kMaxUndecidedAge).value_or(1s / kAssumedAudioInterval);
  return kMaxLossFraction * rate * to_seconds(SentPacketCounter::kRateWindow);
}

void ReceptionMonitor::set_call_ended(Instant end_time, bool has_ended) {
  if (!has_ended) end_time_ = kNever;
  if (!has_ended || end_time >= end_time_) return;
  end_time_ = std::max(end_time, start_time_);
  // A step of mesh time can make the close appear too early.
  if (audio_delivery_time_ != kNever) end_time_ = std::max(end_time_, audio_delivery_time_ - kDeliveryDeadline);
  const int64_t end_index = std::clamp<int64_t>((end_time_ - start_time_ - kSetUpTime) / kWindowDuration,
                                                bad_window_start_index_, bad_window_end_index_);
  counts_.bad_window_count -= std::exchange(bad_window_end_index_, end_index) - end_index;
  freezes_.review_open_freeze(get_counts(end_time_));
}

void ReceptionMonitor::update_counts(Instant now) {
  freezes_.record_counts(now, get_counts(now), end_time_);
  counts_.video_freeze_count = freezes_.get_count();
  judge_windows(now);
}

void ReceptionMonitor::judge_windows(Instant now) {
  const int64_t due_count = (now - start_time_ - kSetUpTime - kMaxUndecidedAge) / kWindowDuration;
  for (int step = 0; judged_window_count_ < due_count; ++step) {
    // Nothing has arrived since the start of the third overdue window, so the rest are like it.
    const int64_t window_count = step < 2 ? 1 : due_count - judged_window_count_;
    if (is_window_bad(now, judged_window_count_)) {
      counts_.bad_window_count += window_count;
      if (bad_window_end_index_ != judged_window_count_) bad_window_start_index_ = judged_window_count_;
      bad_window_end_index_ = judged_window_count_ + window_count;
    }
    judged_window_count_ += window_count;
  }
}

bool ReceptionMonitor::is_window_bad(Instant now, int64_t window_index) const {
  const Instant window_start = start_time_ + kSetUpTime + window_index * kWindowDuration;
  const Instant window_end = window_start + kWindowDuration;
  if (window_end > end_time_) return false;
  const auto is_in_window = [&](const MissingPacket& packet) {
    return packet.latest_send_time >= window_start && packet.latest_send_time < window_end;
  };
  double loss_count = static_cast<double>(std::count_if(missing_audio_.begin(), missing_audio_.end(), is_in_window));
  loss_count += sent_[kAudioIndex].estimate_unreported_count(window_end);
  return loss_count > get_max_loss_count(now);
}

bool ReceptionMonitor::is_audio_degraded(Instant now) {
  // The first report tells whether the peer had joined before the first contact.
  const bool has_report = latest_peer_start_time_ != kNever;
  // The totals tell whether a peer that sends no audio now has sent any.
  const bool may_be_muted = sent_[kAudioIndex].get_count() == 0 && needs_totals();
  if ((!has_report || may_be_muted) && now - first_contact_time_ < kMaxUndecidedAge) return false;
  // Send times are lower bounds, so after a set-up that overran they could excuse losses that followed it.
  const bool excuses_set_up = !has_slow_set_up_ || set_up_end_time_ > start_time_ + kSetUpTime;
  std::erase_if(missing_audio_, [&](const MissingPacket& packet) {
    return now - packet.latest_send_time > kLossLifetime || packet.detection_time < get_shared_set_up_end_time() ||
           (excuses_set_up && packet.sequence && packet.latest_send_time >= peer_start_time_ &&
            packet.latest_send_time < set_up_end_time_);
  });
  // A restarted peer cannot count the audio that it has missed, and learns the status from this caller.
  if (now - peer_restart_time_ < kRestartDegradationTime) return true;
  if (missing_audio_.empty()) return false;
  const double max_loss_count = get_max_loss_count(now);
  auto first = missing_audio_.begin();
  for (auto last = first; last != missing_audio_.end(); ++last) {
    if (now - last->latest_send_time < kDeliveryDeadline && now - last->earliest_send_time < kMaxUndecidedAge) break;
    while (first != last && last->earliest_send_time - first->latest_send_time > kLossWindow) ++first;
    if (static_cast<double>(last - first + 1) > max_loss_count) return true;
  }
  return false;
}

bool ReceptionMonitor::is_path_too_slow(Instant now) const {
  return now - slow_arrival_time_ < kMaxNewestPacketAge && slow_arrival_time_ - slow_start_time_ > kMinSlowDuration;
}

ReceptionCounts ReceptionMonitor::get_counts(Instant now) const {
  const Instant end_time = std::min(now, end_time_);
  ReceptionCounts counts = counts_;
  counts.longest_audio_gap_ms = get_longest_gap_ms(now);
  add_initial_loss(end_time, counts);
  for (size_t index = 0; index < kLayerCount; ++index) {
    const SentPacketCounter& counter = sent_[index];
    // Counting starts at the first sequence number seen, and earlier packets can still arrive.
    counts.expected_packets[index] =
        std::max(counts.expected_packets[index] + counter.get_count(), counts.on_time_packets[index]);
    if (end_time - counter.get_update_time() >= kMaxNewestPacketAge)
      counts.expected_packets[index] += counter.estimate_unreported_count(end_time - kDeliveryDeadline);
  }
  return counts;
}

uint32_t ReceptionMonitor::get_longest_gap_ms(Instant now) const {
  const Instant end_time = std::min(now, end_time_);
  Duration open_gap = end_time - std::min(end_time, gap_start_time_);
  if (open_gap < kMaxNewestPacketAge || sent_[kAudioIndex].get_rate(end_time) == 0) open_gap = {};
  if (undecided_silence_) open_gap = std::max(open_gap, undecided_silence_->gap.value_or(0us));
  return std::max<uint32_t>(counts_.longest_audio_gap_ms, open_gap / 1ms);
}

}  // namespace wovenline
