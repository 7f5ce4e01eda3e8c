#pragma once

#include "client/call_context.h"

namespace wovenline {

// Adds the CallerIntroduction to the heartbeats of one link and role until the relay has it, and keeps
// counted_quality and confirmed_primary of the CallContext current.
class IntroductionTracker {
 public:
  void complete_heartbeat(CallContext& context, RelayId relay, CallerHeartbeat& heartbeat) {
    heartbeat.uptime_ms = context.get_uptime_ms();
    // A failover counts once the new primary has answered, so that it stands for a recorded session.
    const bool changes_primary = heartbeat.primary && !context.has_ended && context.confirmed_primary != relay &&
                                 context.confirmed_primary != kNoRelay;
    heartbeat.quality.failover_count = context.get_failover_count() + changes_primary;
    if (!is_introduced_) heartbeat.introduction = {context.counted_quality, context.relays};
    newest_ = {heartbeat.sequence, relay, heartbeat.primary ? std::optional(heartbeat.quality) : std::nullopt};
    if (!unanswered_) unanswered_ = newest_;
  }

  void record_answer(CallContext& context, uint32_t heartbeat_sequence) {
    if (!unanswered_ || heartbeat_sequence < unanswered_->sequence) return;
    is_introduced_ = true;
    // After an outage, the relay has counted far more than the oldest heartbeat said.
    if (heartbeat_sequence == newest_.sequence) unanswered_ = newest_;
    if (unanswered_->primary_quality) {
      context.counted_quality = *unanswered_->primary_quality;
      context.confirmed_primary = unanswered_->relay;
    }
    unanswered_.reset();
  }

 private:
  struct SentHeartbeat {
    uint32_t sequence;
    RelayId relay;
    std::optional<ReceptionCounts> primary_quality;
  };

  bool is_introduced_ = false;
  // The oldest heartbeat since the last answer.
  std::optional<SentHeartbeat> unanswered_;
  SentHeartbeat newest_{};
};

}  // namespace wovenline
