// The rate that an access link has left for video, as messages carry it.
#pragma once

#include <optional>

#include "common/units.h"
#include "wire/ticket.h"

namespace wovenline {

// The rate in kbit/s plus one, so that the usual case of no limit takes one byte.
using RateLimit = uint32_t;
inline constexpr RateLimit kNoRateLimit = 0;

constexpr RateLimit encode_rate_limit(std::optional<DataRate> rate) {
  return rate ? static_cast<RateLimit>(rate->to_kbit_s()) + 1 : kNoRateLimit;
}

constexpr std::optional<DataRate> decode_rate_limit(RateLimit limit) {
  return limit == kNoRateLimit ? std::nullopt : std::optional(DataRate::from_kbit_s(limit - 1));
}

// The sum over the video layers among the first layer_count layers.
constexpr DataRate sum_video_rates(const LayerRates& rates_kbit_s, size_t layer_count = kLayerCount) {
  DataRate sum;
  for (size_t index = 1; index < layer_count; ++index) sum += DataRate::from_kbit_s(rates_kbit_s[index]);
  return sum;
}

// How many layers, counted from audio, fit video_limit at their full rates.
constexpr uint8_t count_fitting_layers(const LayerRates& rates_kbit_s, std::optional<DataRate> video_limit) {
  uint8_t layer_count = kLayerCount;
  while (video_limit && sum_video_rates(rates_kbit_s, layer_count) > *video_limit) --layer_count;
  return layer_count;
}

}  // namespace wovenline
