#include "lab/scenario/trace_generator.h"

#include <cmath>
#include <numbers>
#include <numeric>

#include "common/random.h"

namespace wovenline {
namespace {

// Callers start at different offsets, so those of a scenario of one minute meet mostly different parts.
constexpr int64_t kPeriodMs = 300'000;
constexpr int64_t kRateStepMs = 10;
constexpr Duration kMinFadeDuration = 300ms;
constexpr Duration kMaxFadeDuration = 1500ms;
// The longest gap of the recordings without outages. Audio that waits this long is still on time.
constexpr double kMaxStallMs = 300;
constexpr double kMinShortOutageMs = 100;
constexpr double kMinOutageMs = 500;
constexpr double kMaxOutageMs = 2700;
constexpr int kShortOutagesPerOutage = 3;

// The rate in each millisecond of the period, on any scale.
using RateProfile = std::vector<float>;

// The distributions of <random> differ between standard libraries.
double draw_exponential(Random& random) { return -std::log(1 - random.draw_fraction()); }

double draw_gaussian(Random& random) {
  const double radius = std::sqrt(2 * draw_exponential(random));
  return radius * std::cos(2 * std::numbers::pi * random.draw_fraction());
}

int64_t count_events(double events_per_minute) { return std::llround(events_per_minute * kPeriodMs / 60'000); }

// The rate is zero for length_ms from start_ms, and changes linearly for fade_ms on each side.
void add_gap(RateProfile& rates, int64_t start_ms, int64_t length_ms, int64_t fade_ms) {
  for (int64_t offset = -fade_ms; offset < length_ms + fade_ms; ++offset) {
    const int64_t distance = std::max({-offset, offset - length_ms + 1, int64_t{0}});
    rates[(start_ms + offset + kPeriodMs) % kPeriodMs] *=
        static_cast<float>(distance) / static_cast<float>(fade_ms + 1);
  }
}

RateProfile draw_rate_profile(const TraceModel& model, Random& random) {
  RateProfile rates;
  std::array<double, 2> states{draw_gaussian(random), draw_gaussian(random)};
  while (std::ssize(rates) < kPeriodMs) {
    double rate = 1;
    for (size_t index = 0; index < states.size(); ++index) {
      const double correlation = std::exp(-kRateStepMs / to_milliseconds(model.variations[index].correlation_time));
      states[index] = correlation * states[index] + std::sqrt(1 - correlation * correlation) * draw_gaussian(random);
      rate += model.variations[index].standard_deviation * states[index];
    }
    rates.insert(rates.end(), kRateStepMs, static_cast<float>(rate));
  }
  for (int64_t count = count_events(model.fades_per_minute); count > 0; --count) {
    const int64_t fade_ms = random.draw_duration(kMinFadeDuration, kMaxFadeDuration) / 1ms;
    add_gap(rates, static_cast<int64_t>(random.draw_below(kPeriodMs)), 0, fade_ms);
  }
  for (float& rate : rates) rate = std::max(rate, static_cast<float>(model.min_rate_fraction));
  for (int64_t count = count_events(model.stalls_per_minute); count > 0; --count) {
    const double length_ms =
        std::min(draw_exponential(random) * to_milliseconds(model.mean_stall_duration), kMaxStallMs);
    add_gap(rates, static_cast<int64_t>(random.draw_below(kPeriodMs)), std::llround(length_ms), 0);
  }
  return rates;
}

// The length is log-uniform from min_ms to max_ms.
void add_outage(std::array<RateProfile, 2>& directions, double min_ms, double max_ms, Random& random) {
  const int64_t length_ms = std::llround(min_ms * std::pow(max_ms / min_ms, random.draw_fraction()));
  uint64_t start_ms = random.draw_below(kPeriodMs);
  for (RateProfile& rates : directions) {
    add_gap(rates, static_cast<int64_t>(start_ms), length_ms, length_ms);
    if (random.draw_chance(0.5)) start_ms = random.draw_below(kPeriodMs);
  }
}

DeliveryTrace schedule_opportunities(const RateProfile& rates, double mean_mbit_s, Duration batch_interval,
                                     Random& random) {
  const double opportunity_count =
      DataRate::from_mbit_s(mean_mbit_s).to_bytes_per_second() * kPeriodMs / 1000 / DeliveryTrace::kOpportunitySize;
  const double scale = opportunity_count / std::accumulate(rates.begin(), rates.end(), 0.0);
  std::vector<uint32_t> times_ms;
  double credit = 0;
  for (uint32_t time_ms = 1; time_ms < kPeriodMs; ++time_ms) {
    credit += rates[time_ms] * scale;
    if (rates[time_ms] == 0 || !random.draw_chance(1 / to_milliseconds(batch_interval))) continue;
    const double batch_size = std::floor(credit);
    times_ms.insert(times_ms.end(), static_cast<size_t>(batch_size), time_ms);
    credit -= batch_size;
  }
  times_ms.push_back(kPeriodMs);
  return DeliveryTrace(std::move(times_ms));
}

}  // namespace

std::array<DeliveryTrace, 2> generate_traces(const TraceModel& model, uint64_t seed) {
  Random random(seed);
  std::array<RateProfile, 2> directions{draw_rate_profile(model, random), draw_rate_profile(model, random)};
  for (int64_t count = count_events(model.outages_per_minute); count > 0; --count) {
    add_outage(directions, kMinOutageMs, kMaxOutageMs, random);
    for (int index = 0; index < kShortOutagesPerOutage; ++index)
      add_outage(directions, kMinShortOutageMs, kMinOutageMs, random);
  }
  return {
      schedule_opportunities(directions[0], model.uplink_mbit_s, model.batch_interval, random),
      schedule_opportunities(directions[1], model.uplink_mbit_s * model.downlink_ratio, model.batch_interval, random)};
}

}  // namespace wovenline
