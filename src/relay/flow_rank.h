#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/random.h"
#include "wire/priority.h"

namespace wovenline {

// A flow's ranks within its layers; see Priority. Both directions of a call get the same hash, so they are shed
// together.
class FlowRank {
 public:
  FlowRank(CallId call_id, Instant now) : hash_(mix_bits(call_id)), served_since_(now) {
    // A call can still be new at one of its relays and established at the other. In different orders, each would shed
    // calls that the other keeps.
    constexpr int kRanksPerOffset = (kFirstCopyRank - kFirstNewFlowRank) / kRanksPerAge;
    audio_rank_ = previous_rank_ =
        kFirstNewFlowRank + get_rank_offset() * kRanksPerOffset + (hash_ >> 8) % kRanksPerOffset;
  }

  uint8_t get_audio_rank() const { return audio_rank_; }
  uint8_t get_video_rank() const { return static_cast<uint8_t>(hash_); }

  // Called about once a second. A flow that gained rank while it is shed would pass under the limit.
  void update_rank(Instant now) {
    const double age_ratio = to_seconds(now - served_since_) / to_seconds(kMinEstablishedAge);
    // One rank can hold many calls. Half of the first shed rank moves up, so that the link can restore the other half.
    if (audio_rank_ == limit_ && limit_ + 1 < kFirstNewFlowRank && std::exchange(may_yield_rank_, false)) ++audio_rank_;
    if (age_ratio < 1 || now - shed_time_ < kMinServedTime) return;
    const double age_rank = (kFirstNewFlowRank - kRanksPerAge) / std::sqrt(std::sqrt(age_ratio));
    previous_rank_ = std::exchange(audio_rank_, static_cast<int>(age_rank) + get_rank_offset());
    update_time_ = now;
    may_yield_rank_ = (hash_ >> 32 & 1) != 0;
  }

  // limit is that of the flow's route. A new one was chosen for the ranks of a moment ago, which therefore apply.
  void record_limit(Instant now, Priority limit) {
    if (limit < std::min(std::exchange(limit_, limit), kOriginalAudioLimit) && now - update_time_ < kLimitDelay) {
      audio_rank_ = previous_rank_;
    }

    if (audio_rank_ >= limit) record_shedding(now);
  }

  void record_shedding(Instant now) {
    shed_time_ = now;
    if (audio_rank_ >= kFirstNewFlowRank) served_since_ = now;
  }

 private:
  // Long enough for a link to settle after a burst of new calls. The rank then falls with the fourth root of the age:
  // by 15 from 10 to 20 s, and by 3 from one to two hours.
  static constexpr Duration kMinEstablishedAge = 3s;
  // Calls of one age are spread over this many ranks, so that a link can shed a part of them.
  static constexpr int kRanksPerAge = 12;
  // A route appears unlimited for a moment after a move, or when its probes are lost.
  static constexpr Duration kMinServedTime = 2s;
  // A probe interval and a round trip with queues.
  static constexpr Duration kLimitDelay = 400ms;

  int get_rank_offset() const { return (hash_ >> 16) % kRanksPerAge; }

  uint64_t hash_;
  Instant served_since_;
  Instant shed_time_ = kDistantPast;
  Instant update_time_ = kDistantPast;
  Priority limit_ = kNoPriorityLimit;
  uint8_t audio_rank_;
  uint8_t previous_rank_;
  bool may_yield_rank_ = false;
};

}  // namespace wovenline
