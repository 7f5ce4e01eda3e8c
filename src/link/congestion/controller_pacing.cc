// The rates at which the link may send.
#include "link/congestion/controller_implementation.h"

namespace wovenline {
namespace {

constexpr double kCopyAllowance = 3.5;    // Of the audio: three transmissions and their headers.
constexpr double kTakeoverAllowance = 2;  // Of the audio: its headers, and what is sent again after a failover.

}  // namespace

std::optional<DataRate> CongestionController::Implementation::get_pacing_rate() const {
  if (is_stalled_ && (backoff_ || stall_.is_lagging())) return DataRate();
  if (reporter_.is_limited()) return reporter_.get_send_rate();
  if (backoff_)
    return std::min(backoff_->get_pacing_rate(), capacity_before_backoff_.value_or(backoff_->get_pacing_rate()));
  if (capacity_)
    return std::max({*capacity_ * kHoldPacingGain, probe_ ? probe_->get_rate() : DataRate(), get_copy_allowance()});
  if (is_policed_ && !(is_resuming_ && resume_gain_ < 1))
    return smoothing_rate_ + DataRate::from_bytes(queued_bytes_, kSmoothingDrainTime);
  if (is_resuming_) return get_draining_rate() * resume_gain_;
  return std::nullopt;
}

std::optional<DataRate> CongestionController::Implementation::get_audio_pacing_rate() const {
  std::optional<DataRate> rate = get_pacing_rate();
  if (rate) rate = std::max(*rate, get_min_pacing_rate());
  if (rate && is_trunk_ && !reporter_.is_limited()) rate = std::max(*rate, get_takeover_rate());
  if (!is_stalled_) return rate;
  if (!is_trunk_) return stall_duration_ > kLongStall ? get_min_pacing_rate() : rate;
  const DataRate stalled_rate = audio_.get_stalled_trunk_rate(stall_duration_);
  return std::min(rate.value_or(stalled_rate), stalled_rate);
}

DataRate CongestionController::Implementation::get_takeover_rate() const {
  const size_t size = std::max(established_audio_bytes_[0], established_audio_bytes_[1]);
  return DataRate::from_bytes(static_cast<double>(size), kRateUpdateInterval) * kTakeoverAllowance;
}

DataRate CongestionController::Implementation::get_copy_allowance() const {
  const bool applies = shared_.carries_video && shedder_.get_limit() <= kAllAudioLimit;
  return applies ? audio_.get_protected_rate() * kCopyAllowance : DataRate();
}

}  // namespace wovenline
