#include "lab/network/link_loss.h"

#include <cmath>

namespace wovenline {
namespace {

// A slot of the outage process draws a new state with a chance of 1 in this. More gives outage lengths that are
// closer to exponential, and costs that many hashes per datagram.
constexpr uint64_t kSlotsPerDraw = 16;

// A two-state Markov chain in time, evaluated without state so that all senders on all threads see the same outages.
// The state at a time is the one drawn in the latest slot that drew one. An outage ends in a slot with the chance
// (1 - loss_fraction) / kSlotsPerDraw, which gives the slot length for a mean outage of burst_duration.
bool is_in_outage(const LinkConditions& conditions, uint64_t link_seed, Duration time) {
  const double slot_us = conditions.burst_duration.count() * (1 - conditions.loss_fraction) / kSlotsPerDraw;
  if (slot_us <= 0) return true;
  for (auto slot = static_cast<int64_t>(std::floor(time.count() / std::max(slot_us, 1e-3)));; --slot) {
    const uint64_t hash = mix_bits(link_seed + static_cast<uint64_t>(slot) * 0x9e3779b97f4a7c15);
    if (hash % kSlotsPerDraw == 0) return static_cast<double>(hash >> 11) * 0x1p-53 < conditions.loss_fraction;
  }
}

}  // namespace

bool draw_loss(const LinkConditions& conditions, uint64_t link_seed, Duration time, Random& random) {
  if (conditions.loss_fraction <= 0) return false;
  return conditions.burst_duration > 0us ? is_in_outage(conditions, link_seed, time)
                                         : random.draw_chance(conditions.loss_fraction);
}

}  // namespace wovenline
