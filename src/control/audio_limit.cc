#include "control/audio_limit.h"

#include <algorithm>
#include <limits>

namespace wovenline {
namespace {

// The rest is for feedback, routing, the error of the estimate, and uneven shares among the link's trunks.
constexpr double kAudioShareOfCapacity = 0.75;
// An admission cannot be undone, and trunks overestimate or forget a bottleneck while they probe. So a capacity stands
// for this long against a higher estimate or none, unless the link delivers kDisprovingRateFactor times as much.
constexpr Duration kCapacityRetention = 3s;
constexpr double kDisprovingRateFactor = 1.2;
// A lower estimate does not refuse the load that the link held this recently. It outlasts the trunks' recovery from a
// fault of a few seconds.
constexpr Duration kHeldRateRetention = 10s;
// Room for the variation of a steady load. More would overload a link whose capacity has really fallen.
constexpr double kHeldRateFactor = 1.1;
// A new call is the first to be shed, so shedding that lasts for this long discards the held rates.
constexpr Duration kMaxSheddingDuration = 3s;

double get_audio_share_kbit_s(std::optional<DataRate> capacity) {
  return capacity ? capacity->to_kbit_s() * kAudioShareOfCapacity : std::numeric_limits<double>::infinity();
}

}  // namespace

void AudioLimit::record_measurement(Instant now, const MeshLink& link) {
  const double delivered_fraction = 1 - link.measurement.loss_fraction;
  const auto deduct_loss = [&](std::optional<DataRate> rate) {
    return rate ? std::optional(*rate * delivered_fraction) : std::nullopt;
  };
  configured_capacity_ = deduct_loss(link.configured_capacity);
  const std::optional<DataRate> capacity = deduct_loss(link.measurement.capacity);
  const bool is_retained =
      measured_capacity_ && now - capacity_time_ <= kCapacityRetention &&
      link.measurement.send_rate * delivered_fraction <= *measured_capacity_ * kDisprovingRateFactor;
  if (!is_retained || (capacity && capacity <= measured_capacity_)) {
    measured_capacity_ = capacity;
    capacity_time_ = now;
  }

  const bool is_shedding = capacity && link.measurement.priority_limit < kOriginalAudioLimit;
  shedding_start_time_ = is_shedding ? std::min(shedding_start_time_, now) : kNever;
  if (is_shedding && now - shedding_start_time_ >= kMaxSheddingDuration) held_rates_.clear();
  std::erase_if(held_rates_, [&](const Sample& sample) { return now - sample.time > kHeldRateRetention; });
}

void AudioLimit::record_reserved_rate(Instant now, double kbit_s) {
  const double held_kbit_s = std::min(kbit_s * kHeldRateFactor, get_audio_share_kbit_s(measured_capacity_));
  while (!held_rates_.empty() && held_rates_.back().kbit_s <= held_kbit_s) held_rates_.pop_back();
  held_rates_.push_back({now, held_kbit_s});
}

double AudioLimit::get_kbit_s() const {
  const double held_kbit_s = held_rates_.empty() ? 0 : held_rates_.front().kbit_s;
  return std::min(std::max(get_audio_share_kbit_s(measured_capacity_), held_kbit_s), get_configured_kbit_s());
}

double AudioLimit::get_configured_kbit_s() const { return get_audio_share_kbit_s(configured_capacity_); }

}  // namespace wovenline
