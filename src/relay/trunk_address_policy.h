// When a lane to a dual-stack neighbour changes its IP family without an outage. A dial keeps the first address that
// answers, which during an outage of the other may be a much slower one. But a hello shows neither the capacity nor the
// stability of an address. So only a lane that sheds or is too slow tries a faster family, with a backoff after each
// failure. If it loses more audio than it did in the other family, it reverts a recent move, or skips the backoff.
#pragma once

#include <optional>

#include "common/units.h"

namespace wovenline {

class TrunkAddressPolicy {
 public:
  // The state of a lane since its previous sample.
  struct Sample {
    // Without queueing.
    Duration round_trip_time{};
    bool is_busy = false;
    // It carried audio that a shorter delay would not improve.
    bool has_timely_audio = false;
    bool sheds_media = false;
    bool has_audio = false;
    // Of the audio in both directions.
    double late_audio_fraction = 0;
    // Of the outgoing audio and datagrams.
    double shed_audio_fraction = 0;
    double loss_fraction = 0;
  };

  TrunkAddressPolicy(Instant now, Duration round_trip_time, bool is_initiator)
      : is_initiator_(is_initiator),
        open_time_(now),
        lowest_round_trip_time_(round_trip_time),
        probe_time_(now),
        history_{.change_time = now, .lowest_round_trip_time = round_trip_time} {}

  // This session replaces that of previous, in the same IP family or in the other.
  void inherit_history(const TrunkAddressPolicy& previous) { history_ = previous.history_; }
  void record_family_change(Instant now, const TrunkAddressPolicy& previous, bool is_outage);

  void add_sample(Instant now, const Sample& sample);
  // Returns true if the lane should send a hello to the other address now.
  bool try_start_probe(Instant now);
  // The other address has answered after round_trip_time. Returns true if the lane should move there.
  bool record_reply(Instant now, Duration round_trip_time);

 private:
  // What outlives a session.
  struct History {
    Instant change_time;
    // Since change_time. A later session may have seen only a full queue.
    Duration lowest_round_trip_time{};
    // Of the family that the lane left at change_time; null before the first change.
    std::optional<Duration> other_round_trip_time;
    // The audio_loss_fraction_ with which the lane left that family; 0 after an outage.
    double other_audio_loss_fraction = 0;
    Instant other_audio_shed_time = kDistantPast;
    // When a lane that shed has moved or its capacity has recovered, or else its first audio after the move.
    Instant trial_start_time = kNever;
    // Since change_time, before a move to a faster family.
    Duration backoff{};
  };

  bool is_on_faster_family() const;
  bool loses_more_audio() const;
  bool needs_revert(Instant now) const;
  bool needs_faster_family(Instant now) const;

  const bool is_initiator_;
  const Instant open_time_;
  // Of the whole session, so that a queue is no reason to change the address.
  Duration lowest_round_trip_time_;
  Instant probe_time_;
  Instant reply_time_ = kDistantPast;
  Instant timely_audio_time_ = kDistantPast;
  Instant shed_time_ = kDistantPast;
  Instant audio_shed_time_ = kDistantPast;
  // The audio that was late, shed or beyond repair in the last sample with audio.
  double audio_loss_fraction_ = 0;
  double late_audio_fraction_ = 0;
  bool is_busy_ = false;
  History history_;
};

// Two sessions that open within this time come from simultaneous dials, and both ends keep that of the lower relay ID.
inline constexpr Duration kSimultaneousDialTime = 1s;

}  // namespace wovenline
