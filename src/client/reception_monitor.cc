#include "client/reception_monitor.h"

#include <algorithm>
#include <utility>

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

}  // namespace

void ReceptionMonitor::record_sent(Instant now, Instant send_time, Layer layer, uint16_t sequence) {
  std::optional<uint16_t>& highest = highest_sequences_[to_index(layer)];
  // A restarted peer draws its first sequence number at random, so it rarely appears to continue.
  if (std::exchange(is_epoch_new_[to_index(layer)], false) && highest &&
      static_cast<uint16_t>(sequence - *highest) > kMaxMissingCount) {
    highest.reset();
  }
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

void ReceptionMonitor::record_peer_start(Instant start_time) { peer_start_time_ = start_time; }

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
    const Duration peer_uptime = packet.latest_send_time - peer_start_time_;
    return now - packet.latest_send_time > kLossWindow || (peer_uptime >= 0s && peer_uptime < kSetUpTime);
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
