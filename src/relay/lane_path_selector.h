// Chooses the network path of a lane without an outage: its source port, and the IP family of a dual-stack neighbour.
// Each alternative has a PathValidator, and is probed with hellos. See docs/routing.md.
#pragma once

#include <array>
#include <optional>

#include "link/validation/path_validator.h"

namespace wovenline {

class LanePathSelector {
 public:
  // Port index 0 is the relay's listening port.
  static constexpr uint8_t kPortCount = 4;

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

  // The parameters are those of the lane's session.
  LanePathSelector(Instant now, Duration round_trip_time, bool is_initiator, uint8_t port_index);

  // This session replaces that of previous, in the same IP family or in the other.
  void inherit_families(const LanePathSelector& previous) { families_ = previous.families_; }
  void record_family_change(Instant now, const LanePathSelector& previous, bool is_outage);
  // Returns true if the lane should probe the other family now.
  bool poll_family_probe(Instant now, const Sample& sample);
  // Returns true if the lane should move to the other family, which has answered after round_trip_time.
  bool record_family_reply(Instant now, Duration round_trip_time);

  // Returns the index of the port from which the lane should send a probe now. loss_fraction excludes overflow.
  std::optional<uint8_t> poll_port_probe(Instant now, double loss_fraction, Duration round_trip_time);
  // Returns true if the lane should move to port_index. That needs a series of probes without any loss, so loss that
  // all ports share moves nothing.
  bool record_port_reply(Instant now, uint8_t port_index);

 private:
  // A hello shows only the delay of a family. Its loss is that of the audio when the lane last used it.
  struct Family {
    // Valid while the region pair's controller may still apply a capacity that it measured in this family.
    PathValidator validator;
    Duration round_trip_time{};
    double late_fraction = 0;
    // Late, shed or beyond repair.
    double loss_fraction = 0;
  };
  // What outlives a session.
  struct Families {
    Family current;
    Family other;
    // Until then, a move to the faster family is reverted if that loses more audio. kNever until its first audio.
    Instant trial_end_time = kDistantPast;
    // Until then, only lost audio starts another trial.
    Instant retry_time = kDistantPast;
    bool has_reverted = false;
  };

  void measure_family(Instant now, const Sample& sample);
  bool is_on_faster_family() const;
  bool loses_more_audio() const;
  bool needs_revert(Instant now) const;
  bool needs_faster_family(Instant now) const;

  const bool is_initiator_;
  const Instant open_time_;
  // The minimum of this session, so that a queue is no reason to move.
  Duration round_trip_time_;
  Instant family_reply_time_ = kDistantPast;
  Instant timely_audio_time_ = kDistantPast;
  Instant shed_time_ = kDistantPast;
  Instant audio_shed_time_ = kDistantPast;
  Families families_;

  const uint8_t port_index_;
  uint8_t trial_port_index_;
  // Of the running trial of a port.
  uint8_t probe_count_ = 0;
  uint8_t reply_count_ = 0;
  std::array<PathValidator, kPortCount> ports_;
};

// Two sessions that open within this time come from simultaneous dials, and both ends keep that of the lower relay ID.
inline constexpr Duration kSimultaneousDialTime = 1s;

}  // namespace wovenline
