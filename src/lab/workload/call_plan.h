// The calls of one run. Every time in the lab is a Duration since the start of measured time, negative in the warm-up.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "common/ids.h"
#include "lab/network/endpoint.h"
#include "wire/ticket.h"

namespace wovenline {

// 2 * call_index + participant. A flow has the index of its sender.
using CallerIndex = uint32_t;

constexpr CallerIndex get_caller_index(size_t call_index, size_t participant) { return 2 * call_index + participant; }
constexpr size_t get_call_index(CallerIndex caller_index) { return caller_index / 2; }
constexpr CallerIndex get_peer_index(CallerIndex caller_index) { return caller_index ^ 1; }

// Senders stop this long before the end of their call, so that no packet is in flight when the receiver stops.
inline constexpr Duration kSenderStopMargin = 1500ms;

// Above the design target of 1.5 million calls, and within the loopback addresses that callers bind to.
inline constexpr size_t kMaxPlannedCalls = 2'000'000;

// The monotonic clock of a caller or a simulated relay.
struct SkewedClock {
  Duration offset{};
  double drift_ppm = 0;

  // What this clock reads when the true clock reads true_time, and the inverse, rounded up.
  Instant to_local_time(Duration true_time) const;
  Duration to_true_time(Instant local_time) const;
};

struct PlannedCaller {
  RegionIndex region_index = 0;
  // An offset of up to one hour, and a drift from -100 to 100 ppm.
  SkewedClock clock;
};

struct PlannedCall {
  GroupIndex group_index = 0;
  // From 0 to CallGroup::count - 1. A call that replaces an ended one takes over its slot.
  uint32_t slot = 0;
  std::array<PlannedCaller, 2> callers;
  // The first PUT.
  Duration request_time{};
  // The GET that checks the admission, followed by the DELETE. Receivers stay until then.
  Duration end_time{};
};

struct CallPlan {
  uint64_t seed = 0;
  // The measured time. A call that lasts to the end of the run has this end_time.
  Duration duration{};
  std::vector<std::string> region_names;
  // Indexed by group_index.
  std::vector<MediaProfile> profiles;
  // Ordered by request_time.
  std::vector<PlannedCall> calls;

  size_t get_caller_count() const { return 2 * calls.size(); }
  const PlannedCall& get_call(CallerIndex caller_index) const { return calls[get_call_index(caller_index)]; }
  const MediaProfile& get_profile(CallerIndex index) const { return profiles[get_call(index).group_index]; }
  const PlannedCaller& get_caller(CallerIndex caller_index) const {
    return get_call(caller_index).callers[caller_index % 2];
  }
};

// The same scenario and seed give the same plan in every process. Throws InputError past kMaxPlannedCalls.
CallPlan make_call_plan(const Scenario& scenario, uint64_t seed);
// For `up`: ended calls are replaced for up to a week.
CallPlan make_endless_call_plan(const Scenario& scenario);

Endpoint get_caller_endpoint(const CallPlan& plan, CallerIndex caller_index);

// The call_id and the JSON body of the call's PUT. The participants are "p0" and "p1".
std::string format_call_id(size_t call_index);
std::string format_admission_request(const CallPlan& plan, size_t call_index);

// A misbehaving caller raises the video rates in its own part of the ticket, so that only the ingress polices them.
Ticket make_caller_ticket(const CallPlan& plan, CallerIndex caller_index, Ticket ticket);

}  // namespace wovenline
