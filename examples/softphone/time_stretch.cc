#include "time_stretch.h"

#include <cmath>

namespace softphone {
namespace {

// A pitch of 400 Hz.
constexpr int kMinPeriod = to_sample_count(2500us);
// Less periodic sound, such as a consonant, is left as it is.
constexpr double kMinCorrelation = 0.8;
// Per sample, about -50 dBFS. It makes quieter sound count as periodic.
constexpr double kSilenceEnergy = 1e4;

// Returns 0 if samples does not start with two similar periods.
int find_pitch_period(const Samples& samples) {
  int best_period = 0;
  double best_correlation = kMinCorrelation;
  for (int period = kMinPeriod; period <= std::ssize(samples) / 2; ++period) {
    double product = kSilenceEnergy * period;
    double energy = product;
    for (int index = 0; index < period; ++index) {
      const double first = samples[index];
      const double second = samples[index + period];
      product += first * second;
      energy += (first * first + second * second) / 2;
    }
    if (product / energy < best_correlation) continue;
    best_correlation = product / energy;
    best_period = period;
  }
  return best_period;
}

Samples cross_fade(const int16_t* from, const int16_t* to, int sample_count) {
  Samples samples(sample_count);
  for (int index = 0; index < sample_count; ++index)
    samples[index] = static_cast<int16_t>((from[index] * (sample_count - index) + to[index] * index) / sample_count);
  return samples;
}

}  // namespace

void remove_pitch_period(Samples& samples) {
  const int period = find_pitch_period(samples);
  const Samples transition = cross_fade(samples.data(), samples.data() + period, period);
  std::copy(transition.begin(), transition.end(), samples.erase(samples.begin(), samples.begin() + period));
}

void repeat_pitch_period(Samples& samples) {
  const int period = find_pitch_period(samples);
  const Samples transition = cross_fade(samples.data() + period, samples.data(), period);
  samples.insert(samples.begin() + period, transition.begin(), transition.end());
}

}  // namespace softphone
