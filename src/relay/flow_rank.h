#pragma once

#include <algorithm>
#include <cmath>

#include "common/random.h"
#include "wire/priority.h"

namespace wovenline {

// A flow's ranks within its layers; see Priority. Both directions of a call get the same hash, so they are shed
// together.
class FlowRank {
 public:
  FlowRank(CallId call_id, Instant now) : hash_(mix_bits(call_id)), served_since_(now) { update_rank(now); }

  uint8_t get_audio_rank() const { return audio_rank_; }
  uint8_t get_video_rank() const { return static_cast<uint8_t>(hash_); }

  // Called about once a second.
  void update_rank(Instant now) {
    const double served_ratio = to_seconds(now - served_since_) / to_seconds(kNewcomerTime);
    if (served_ratio < 1) {
      audio_rank_ = kFirstNewcomerRank + (hash_ >> 8) % (kFirstCopyRank - kFirstNewcomerRank);
      return;
    }
    // A flow that gained rank while it is shed would pass under the limit and overload the link again.
    if (shed_since_ != kNever) return;
    const int tier = 1 + static_cast<int>(std::log(served_ratio) / std::log(kAgeRatioPerTier));
    audio_rank_ = std::max(0, kFirstNewcomerRank - tier * kRanksPerTier) + (hash_ >> 16) % kRanksPerTier;
  }

  void record_audio_outcome(Instant now, bool shed) {
    if (!shed) {
      shed_since_ = kNever;
      return;
    }
    shed_since_ = std::min(shed_since_, now);
    if (audio_rank_ >= kFirstNewcomerRank || now - shed_since_ >= kSeniorityGraceTime) {
      served_since_ = now;
      update_rank(now);
    }
  }

 private:
  // Long enough for a link to settle after a burst of new calls.
  static constexpr Duration kNewcomerTime = 3s;
  // Ranks change rarely, since a link chooses its limit from their recent rates. The last tier is reached after 2
  // hours.
  static constexpr double kAgeRatioPerTier = 3;
  // Calls of one tier are spread over this many ranks, so that a link can shed a part of them.
  static constexpr int kRanksPerTier = 16;
  // An old call keeps its rank through a short dip of the limit.
  static constexpr Duration kSeniorityGraceTime = 1s;

  uint64_t hash_;
  Instant served_since_;
  Instant shed_since_ = kNever;
  uint8_t audio_rank_ = 0;
};

}  // namespace wovenline
