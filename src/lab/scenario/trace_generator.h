// Synthetic radio links, with statistics fitted to recordings (journal/generated-links.md).
#pragma once

#include <array>

#include "lab/scenario/delivery_trace.h"

namespace wovenline {

// A Gaussian process with exponential autocorrelation.
struct RateVariation {
  // Over the mean rate.
  double standard_deviation = 0;
  Duration correlation_time{};
};

struct TraceModel {
  std::string_view name;
  double uplink_mbit_s = 0;
  // The downlink's mean rate over the uplink's.
  double downlink_ratio = 1;
  // Shadowing and cell load, then fast fading.
  std::array<RateVariation, 2> variations;
  // In a fade, the rate falls to its minimum in 0.3 to 1.5 s, and returns as fast.
  double fades_per_minute = 0;
  // Over the mean rate.
  double min_rate_fraction = 0;
  // The mean time between two transmissions of the radio's scheduler, each of which delivers a batch.
  Duration batch_interval = 1ms;
  // Stalls have exponential lengths, up to 300 ms.
  double stalls_per_minute = 0;
  Duration mean_stall_duration{};
  // Outages last 0.5 to 2.7 s. Each comes with three shorter ones, and the rate fades around all of them.
  double outages_per_minute = 0;
};

inline constexpr auto kTraceModels = std::to_array<TraceModel>({
    {"lte", 6, 1, {{{0.32, 3s}, {0.15, 100ms}}}, 3, 0.05, 2ms, 300, 20ms},
    {"umts", 1, 2.5, {{{0.32, 4s}, {0.1, 100ms}}}, 1.5, 0.17, 4ms, 80, 25ms},
    {"weak", 0.6, 1.2, {{{0.3, 3s}, {0.18, 300ms}}}, 0.4, 0.22, 1ms, 8, 70ms},
    {"wifi", 19, 1.15, {{{0.22, 2s}, {0.2, 200ms}}}, 2, 0.02, 1ms, 6, 60ms},
    {"starlink", 6.8, 1, {{{0.16, 1500ms}, {0.1, 100ms}}}, 0, 0.3, 2500us, 7, 60ms},
});

// Returns the uplink and the downlink. They have one period, and half of their outages coincide.
std::array<DeliveryTrace, 2> generate_traces(const TraceModel& model, uint64_t seed);

}  // namespace wovenline
