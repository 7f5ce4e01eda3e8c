// Plays a call plan's media through PlainCallers and counts what arrives.
#pragma once

#include "lab/checker/tool_health.h"
#include "lab/workload/call_plan.h"
#include "plain_caller.h"

namespace wovenline {

// Of the packets sent between start_time and end_time.
struct PlaybackCounts {
  std::array<uint64_t, kLayerCount> offered{};
  std::array<uint64_t, kLayerCount> on_time{};
  DurationHistogram audio_latency;
  ToolHealth health;
};

// Sends from now until end_time, and returns one delivery deadline later.
PlaybackCounts play_media(const CallPlan& plan, PlainCallers& callers, Instant start_time, Instant end_time);

}  // namespace wovenline
