#pragma once

#include "client/call_context.h"

namespace wovenline {

// Adds the CallerIntroduction to the heartbeats of one link and role until the relay has it, and keeps
// CallContext::counted_quality current.
class IntroductionTracker {
 public:
  void complete_heartbeat(CallContext& context, CallerHeartbeat& heartbeat) {
    if (!is_introduced_) heartbeat.introduction = {context.counted_quality, context.relays, describe_instance(context)};
    if (unanswered_) return;
    unanswered_ = {heartbeat.sequence, context.instance.start_time.has_value(),
                   heartbeat.primary ? std::optional(heartbeat.quality) : std::nullopt};
  }

  void record_answer(CallContext& context, uint32_t heartbeat_sequence) {
    if (!unanswered_ || heartbeat_sequence < unanswered_->sequence) return;
    is_introduced_ = unanswered_->has_start_time;
    context.counted_quality = unanswered_->primary_quality.value_or(context.counted_quality);
    unanswered_.reset();
  }

 private:
  struct SentHeartbeat {
    uint32_t sequence;
    bool has_start_time;
    std::optional<ReceptionCounts> primary_quality;
  };

  static CallerInstance describe_instance(CallContext& context) {
    CallerInstance& instance = context.instance;
    const std::optional<TimeBounds> bounds = context.clock.estimate_time(context.start_time);
    if (bounds && !instance.start_time)
      instance.start_time = bounds->earliest + (bounds->latest - bounds->earliest) / 2;
    instance.age_ms = context.get_uptime_ms();
    return instance;
  }

  bool is_introduced_ = false;
  // The oldest heartbeat since the last answer.
  std::optional<SentHeartbeat> unanswered_;
};

}  // namespace wovenline
