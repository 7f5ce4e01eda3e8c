#include "flow/credit_monitor.h"

#include <utility>

#include "clock/offset_bounds.h"

namespace wovenline {
namespace {

// Exceeds two intervals of reports, and is less than a reboot takes.
constexpr Duration kMaxSilence = 900ms;
// Rounding and header compression change the credit by less.
constexpr Duration kMinFall = 2ms;
// Outlasts the time for which a link gives less credit after a standstill, or a route change that imitates one.
constexpr Duration kMinFallDuration = kExchangeLifetime + 1200ms;

// The part of the fall of the trusted bound that the proven bound does not share.
Duration get_credit_fall(const OffsetInterval& earlier, const OffsetInterval& later) {
  return std::max(earlier.max - later.max - std::max(earlier.min - later.min, 0us), 0us);
}

}  // namespace

Duration CreditMonitor::add_sample(Instant now, const Route& route, const OffsetInterval& bounds, Duration margin) {
  auto* state = std::ranges::find(routes_, route, &RouteState::route);
  if (state == routes_.end()) {
    state = std::ranges::min_element(routes_, {}, &RouteState::time);
    *state = {route, bounds};
  }
  const Duration previous_margin = std::exchange(state->margin, margin);
  const OffsetInterval previous = std::exchange(state->bounds, bounds);
  if (previous.min - bounds.min > kMoveTolerance) state->move_time = now;
  if (now - std::exchange(state->time, now) >= kMaxSilence || now - state->move_time <= kExchangeLifetime) {
    state->earlier.reset();
    return {};
  }
  // A link that expects its credit to return adds it to the margin.
  if (!state->earlier && margin <= previous_margin && margin < kDeliveryDeadline &&
      get_credit_fall(previous, bounds) > kMoveTolerance)
    return get_credit_fall(previous, bounds);
  if (!state->earlier && get_credit_fall(previous, bounds) > kMinFall) state->earlier = {previous, now};
  if (!state->earlier || now - state->earlier->time < kMinFallDuration) return {};
  const Duration fall = get_credit_fall(state->earlier->offset, bounds);
  state->earlier.reset();
  return fall;
}

void CreditMonitor::reset_route(const Route& route) {
  auto* state = std::ranges::find(routes_, route, &RouteState::route);
  if (state != routes_.end()) state->time = kDistantPast;
}

}  // namespace wovenline
