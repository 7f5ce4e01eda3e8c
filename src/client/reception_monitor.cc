#include "client/reception_monitor.h"

#include <algorithm>
#include <utility>

#include "wire/peer_report.h"
#include "wire/ticket.h"

namespace wovenline {
namespace {

// Five packets leave a 5 s window under 98% when the sender's timing puts only 249 in it. The window here is longer by
// the time that a loss takes to be noticed and confirmed.
constexpr int kDegradedLossCount = 5;
constexpr Duration kLossWindow = 5s + 2 * kDeliveryDeadline;
// Above a deadline's worth of packets that may still arrive, plus those that decide the status.
constexpr int kMaxMissingCount = 128;
// Relays police audio to this, so each earlier packet was sent at least this much earlier.
constexpr Duration kMinAudioInterval = Duration{1s} / kMaxAudioPacketsPerSecond;
// Audio that is lost while the handshakes finish says nothing about the call.
constexpr Duration kSetUpTime = 1s;
// A peer that starts later than this after this caller has a set-up time of its own.
constexpr Duration kMaxStartSkew = 500ms;
// The usual interval of audio packets, assumed until the first one arrives.
constexpr Duration kAssumedAudioInterval = 20ms;
// The packet rates of this long after the first contact stand for those before it.
constexpr Duration kRateSampleTime = 1s;

}  // namespace

void ReceptionMonitor::record_sent(Instant now, Instant send_time, Layer layer, uint16_t sequence) {
  std::optional<uint16_t>& highest = highest_sequences_[to_index(layer)];
  // A restarted peer draws its first sequence number at random, so it rarely appears to continue.
  if (std::exchange(is_epoch_new_[to_index(layer)], false) && highest &&
      static_cast<uint16_t>(sequence - *highest) > kMaxMissingCount) {
    highest.reset();
  }
  if (layer == Layer::kAudio && first_contact_time_ == kNever) record_first_contact(now, send_time, sequence);
  if (!has_estimated_ && now - first_contact_time_ >= kRateSampleTime) estimate_unheard_packets(now);
  const int advance = static_cast<int16_t>(sequence - highest.value_or(sequence));
  if (advance < 0) return;
  highest = sequence;
  counts_.expected_packets[to_index(layer)] += advance;
  if (layer != Layer::kAudio || now - start_time_ < kSetUpTime) return;
  for (int age = std::min(advance, kMaxMissingCount) - 1; age >= 0; --age) {
    missing_audio_.push_back({static_cast<uint16_t>(sequence - age), send_time - age * kMinAudioInterval});
  }
  if (missing_audio_.size() > kMaxMissingCount) {
    missing_audio_.erase(missing_audio_.begin(), missing_audio_.end() - kMaxMissingCount);
  }
}

// No sequence number tells how much audio was lost before the first that is heard, so all since the set-up counts.
void ReceptionMonitor::record_first_contact(Instant now, Instant send_time, uint16_t sequence) {
  first_contact_time_ = now;
  const int64_t lost_count =
      std::min<int64_t>((now - start_time_ - kSetUpTime) / kAssumedAudioInterval, kDegradedLossCount);
  for (int64_t age = lost_count; age > 0; --age)
    missing_audio_.push_back({static_cast<uint16_t>(sequence - age), send_time});
}

void ReceptionMonitor::estimate_unheard_packets(Instant now) {
  has_estimated_ = true;
  if (latest_peer_start_time_ == kNever) return;
  const Duration unheard_time = first_contact_time_ - std::max(start_time_, latest_peer_start_time_) - kSetUpTime;
  const double ratio = std::max(0.0, to_seconds(unheard_time) / to_seconds(now - first_contact_time_));
  for (uint32_t& count : counts_.expected_packets) count += static_cast<uint32_t>(count * ratio);
}

void ReceptionMonitor::record_peer_uptime(Instant send_time, uint8_t uptime) {
  const Instant start_time = send_time - uptime * kUptimeUnit;
  latest_peer_start_time_ = std::min(latest_peer_start_time_, start_time);
  if (uptime == UINT8_MAX) return;
  peer_start_time_ = start_time;
  const bool has_own_set_up = start_time - start_time_ > kMaxStartSkew;
  set_up_end_time_ = (has_own_set_up ? start_time : std::min(start_time, start_time_)) + kSetUpTime;
}

void ReceptionMonitor::record_delivered(Instant now, Layer layer, uint16_t sequence) {
  ++counts_.on_time_packets[to_index(layer)];
  if (layer != Layer::kAudio) return;
  std::erase_if(missing_audio_, [&](const MissingPacket& packet) { return packet.sequence == sequence; });
  const auto gap_ms = static_cast<uint32_t>((now - last_audio_time_.value_or(now)) / 1ms);
  counts_.longest_audio_gap_ms = std::max(counts_.longest_audio_gap_ms, gap_ms);
  last_audio_time_ = now;
}

bool ReceptionMonitor::is_audio_degraded(Instant now) {
  std::erase_if(missing_audio_, [&](const MissingPacket& packet) {
    return now - packet.latest_send_time > kLossWindow ||
           (packet.latest_send_time >= peer_start_time_ && packet.latest_send_time < set_up_end_time_);
  });
  return missing_audio_.size() >= kDegradedLossCount &&
         now - missing_audio_[kDegradedLossCount - 1].latest_send_time >= kDeliveryDeadline;
}

ReceptionCounts ReceptionMonitor::get_counts() const {
  ReceptionCounts counts = counts_;
  // Counting starts at the first sequence number seen, and earlier packets can still arrive.
  for (size_t index = 0; index < kLayerCount; ++index) {
    counts.expected_packets[index] = std::max(counts.expected_packets[index], counts.on_time_packets[index]);
  }
  return counts;
}

}  // namespace wovenline
