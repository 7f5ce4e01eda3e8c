#include "flow/arrival_gain.h"

#include <utility>

namespace wovenline {
namespace {

// A new route explains a gain, and its first packets have often waited for a handshake or are replayed.
constexpr Duration kInitialPeriod = 500ms;
// Jitter and a queue that drains gain less than this multiple of the time between two packets.
constexpr int kMinBurstFactor = 4;

}  // namespace

void ArrivalGain::add_arrival(Instant now, const Route& route, Duration arrival_offset, Duration gain,
                              Instant checked_time) {
  if (checked_time >= gain_time_ || now - gain_time_ >= kExchangeLifetime) {
    sum_ = {};
    for (RouteState& state : routes_) state.gain_sum = {};
  }
  const Duration previous_cover = get_cover();
  if (previous_cover == 0us) offset_before_gain_ = last_offset_;
  RouteState& state = select_route(now, route);
  gain = std::max(gain, measure_route_gain(now, arrival_offset, state));
  if (gain > 0us && now - state.start_time >= kInitialPeriod) {
    if (sum_ == 0us) gain_time_ = now;
    state.gain_sum += gain;
    sum_ = std::max(sum_, state.gain_sum);
  }
  added_cover_ = get_cover() - previous_cover;
  if (added_cover_ > kMoveTolerance) gain_time_ = now;
}

ArrivalGain::RouteState& ArrivalGain::select_route(Instant now, const Route& route) {
  auto* state = std::ranges::find(routes_, route, &RouteState::route);
  if (state == routes_.end()) state = std::ranges::min_element(routes_, {}, &RouteState::last_time);
  if (state->route != route || now - state->last_time >= kExchangeLifetime) *state = {route, now, now};
  return *state;
}

Duration ArrivalGain::measure_route_gain(Instant now, Duration arrival_offset, RouteState& state) const {
  const Duration silence = now - std::exchange(state.last_time, now);
  const RelativeInterval arrival{OffsetInterval::from_point(arrival_offset), now};
  const OffsetInterval fastest = state.fastest_arrival.value_or(arrival).get_offset_at(now);
  if (arrival_offset <= fastest.max) state.fastest_arrival = arrival;
  // Packets that were all late have waited for a paused relay, or in a queue that the next exchange may have to cross.
  if (!last_offset_ || fastest.min - *last_offset_ >= kDeliveryDeadline) return {};
  // The packets that have waited through a standstill arrive together. The queue of a new route drains more slowly.
  const Duration gain = fastest.min - arrival_offset;
  return gain > kMinBurstFactor * silence ? gain : 0us;
}

}  // namespace wovenline
