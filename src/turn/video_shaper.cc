#include "turn/video_shaper.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// Averages several frames.
constexpr Duration kRateWindow = 500ms;
// Covers the pause between two frames, so that a short queue wastes none of the rate.
constexpr Duration kMaxBurst = 60ms;
// 65,536 divided by the golden ratio, so that any run of packets covers the bands evenly.
constexpr uint16_t kPhaseStep = 40503;
// What a queued packet costs besides its payload.
constexpr size_t kPacketOverhead = 64;
// A sender is far above the rate at this multiple of it, and for this long after a drop. A queue could not hold its
// excess, and would make it retransmit the waiting packets too. So it gets only this delay.
constexpr double kOverloadRatio = 1.5;
constexpr Duration kOverloadHoldTime = 500ms;
constexpr Duration kMaxOverloadDelay = 15ms;

}  // namespace

// The rate below a rank grows with its square, so the bands are narrow enough for a stream far below its admitted rate.
void VideoShaper::set_limits(DataRate admitted_rate, Priority priority_limit, std::optional<DataRate> receiver_rate,
                             Duration max_delay) {
  admitted_rate_ = admitted_rate;
  max_delay_ = max_delay;
  rank_limit_ = std::clamp<int>(priority_limit - kAllAudioLimit, 0, kRanksPerLayer);
  rate_ = receiver_rate;
  if (rank_limit_ == kRanksPerLayer) return;
  const double fraction = static_cast<double>(rank_limit_) / kRanksPerLayer;
  rate_ = std::min(admitted_rate * (fraction * fraction), receiver_rate.value_or(admitted_rate));
}

size_t VideoShaper::push_packet(Instant arrival_time, Bytes payload) {
  if (static_cast<double>(queued_bytes_) >= admitted_rate_.get_bytes_in(kDeliveryDeadline)) return 1;
  queued_bytes_ += payload.size() + kPacketOverhead;
  queue_.push_back({arrival_time, ByteVector(payload.begin(), payload.end())});
  return 0;
}

size_t VideoShaper::drop_expired(Instant now) {
  if (queue_.empty()) return 0;
  if (rate_ && recent_bytes_ > kOverloadRatio * rate_->get_bytes_in(kRateWindow) && now - meter_time_ < kRateWindow)
    overload_time_ = now;
  const Duration max_delay = now - overload_time_ < kOverloadHoldTime ? kMaxOverloadDelay : max_delay_;
  const size_t previous_size = queue_.size();
  while (!queue_.empty() && (now - queue_.front().arrival_time > max_delay || rate_ == DataRate())) {
    pop_front();
    overload_time_ = now;
  }
  return previous_size - queue_.size();
}

std::optional<VideoShaper::QueuedVideo> VideoShaper::pop_packet(Instant now) {
  return get_next_timeout() <= now ? std::optional(pop_front()) : std::nullopt;
}

VideoShaper::QueuedVideo VideoShaper::pop_front() {
  QueuedVideo packet = std::move(queue_.front());
  queue_.pop_front();
  queued_bytes_ -= packet.payload.size() + kPacketOverhead;
  return packet;
}

uint8_t VideoShaper::record_sent_packet(Instant now, size_t size) {
  if (rate_ > DataRate()) idle_time_ = std::max(idle_time_, now - kMaxBurst) + rate_->get_time_for(size);
  const double decay = to_seconds(now - std::exchange(meter_time_, now)) / to_seconds(kRateWindow);
  recent_bytes_ = recent_bytes_ * std::max(1 - decay, 0.0) + static_cast<double>(size);
  phase_ += kPhaseStep;
  const double max_fraction = static_cast<double>(rank_limit_) / kRanksPerLayer;
  const double share =
      std::min(recent_bytes_ / (admitted_rate_.get_bytes_in(kRateWindow) + 1), max_fraction * max_fraction);
  return static_cast<uint8_t>(kRanksPerLayer * std::sqrt(share * phase_ / (UINT16_MAX + 1)));
}

}  // namespace wovenline
