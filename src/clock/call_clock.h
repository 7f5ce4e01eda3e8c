// The time scales on which a caller stamps its packets and checks its peer's.
//
// The seal of a packet covers the ID of its scale, so a send time is never compared with a clock on another scale. That
// scale is normally mesh time. While a caller's bounds on it are wide or missing, each caller also offers its own clock
// as a scale, which costs the peer the delay of the offer and depends on no wall clock. See docs/clocks.md.
#pragma once

#include "clock/caller_clock.h"
#include "common/inline_vector.h"
#include "common/random.h"
#include "wire/clock_offer.h"

namespace wovenline {

// A relay read relay_time after request_time and before reply_time.
struct ClockSample {
  Instant request_time;
  TimeBounds relay_time;
  Instant reply_time;
  // If false, relay_time is only an estimate.
  bool is_proven = true;
  bool is_from_primary = true;
  // What the backend's bound on the asymmetry implies for the request and for the reply, if the measured round trip was
  // all spent in the network. Zero without such a bound.
  Duration min_one_way_delay{};
  // See MeshClockReading::is_stepping.
  bool is_stepping = false;
};

// How much closer to the true time a stamp and a deadline check are than the relays alone could prove.
struct ClockSavings {
  Duration send{};
  Duration receive{};
};

// The earliest possible send time of a packet, or on kUnprovenScale an estimate.
struct SendStamp {
  TimeScaleId scale = kMeshScale;
  MeshTime time;
};

class CallClock {
 public:
  // kMeshScale, kUnprovenScale and two offered clocks.
  using ScaleList = InlineVector<TimeScaleId, 4>;

  void add_sample(const ClockSample& sample);
  // See Client::set_max_local_delay.
  void set_max_local_delay(Duration delay) { max_local_delay_ = delay; }
  // The application's clock read utc between start_time and end_time.
  void add_application_sample(Instant start_time, const TimeBounds& utc, Instant end_time);
  // Bounds the primary relay's time at local_time, proven or not. nullopt before the first sample.
  std::optional<TimeBounds> estimate_time(Instant local_time) const;
  // Proven bounds on the time of scale at local_time, which may be before the samples.
  std::optional<TimeBounds> get_bounds(TimeScaleId scale, Instant local_time) const;
  // The width of the bounds on mesh time, or without a proof that of the estimate. Zero before the first sample.
  Duration get_uncertainty(Instant now) const;
  ClockSavings get_savings(Instant now) const;

  // For a packet that the application offered at offer_time. nullopt before the first sample.
  std::optional<SendStamp> create_stamp(Instant now, Instant offer_time);

  // The scales that a packet of the peer may be on, starting with that of its newest packet.
  ScaleList list_scales() const;
  void record_peer_scale(TimeScaleId scale) {
    if (scale != kUnprovenScale) peer_scale_ = scale;
    has_heard_peer_with_precise_time_ = has_precise_sample_;
  }

  // The peer's packets contradict this caller's mesh time. If that is only held over, the callers' clocks replace it.
  void discard_holdover(Instant now);

  // Returns an offer if one is due. It must be sealed on kUnprovenScale, which every peer can open.
  std::optional<ClockOffer> create_offer(Instant now, Random& random);
  // The send time for an offer. Relays would take stamp for expired if it covers the time before a step.
  MeshTime get_offer_send_time(Instant now, const SendStamp& stamp) const;
  void receive_offer(Instant now, const ClockOffer& offer);

 private:
  // The local clock plus a constant.
  struct OfferedClock {
    TimeScaleId scale = kMeshScale;
    Duration offset{};
  };
  // From the peer's offers.
  struct PeerClock {
    TimeScaleId scale = kMeshScale;
    // The peer's clock minus the local one was at least min_offset at min_offset_time.
    Duration min_offset{};
    Instant min_offset_time;
    // The peer's latest possible mesh time minus its clock. Absent if it has no proof.
    std::optional<Duration> mesh_lead;
    Instant receive_time;
    // The peer's ClockOffer::peer_clock_cost, and its flags.
    std::optional<Duration> return_cost;
    bool is_before_step = false;
    bool is_after_step = false;
    bool reports_steps = false;
    // During the notice of a step, min_offset cost no more of the deadline than the mesh time before it.
    bool matches_time_before_step = false;

    MeshTime get_earliest_time(Instant local_time) const;
  };

  std::optional<TimeBounds> get_mesh_bounds(Instant local_time) const;
  // While the primary announces a step: bounds on the mesh time before it.
  std::optional<TimeBounds> get_bounds_before_step(Instant now) const;
  void update_staggered_step(const ClockSample& sample, bool is_wide);
  // For a precise sample of the primary. Returns true if the earlier samples may be of another time.
  bool detect_hidden_step(const ClockSample& sample);
  // See ClockOffer::is_after_step.
  bool is_after_step(Instant now) const;
  // Whether the peer's clock is still needed during a notice, and leaves margin of the deadline.
  bool can_bridge_step(Instant now, Duration margin) const;
  bool has_peer_followed_step(Instant now, const ClockOffer& offer) const;

  CallerClock mesh_clock_{StepCoverage::kUntilAccepted};
  // Mesh time by the backend's bound, and by the application's clock. Each is ignored while it contradicts mesh_clock_.
  CallerClock asserted_clock_{StepCoverage::kUntilAccepted};
  CallerClock application_clock_;
  // The samples of mesh_clock_, but not held for a queue, so that its bounds widen by the delay that can hide a step.
  CallerClock expiring_clock_;
  Duration max_local_delay_{};
  OffsetFilter primary_clock_;
  // The primary's proven samples since its last precise one. Before a step, they cover both times.
  OffsetFilter wide_primary_clock_;
  // Behind a queue, a standby has taken an announced step since the primary's last precise sample.
  bool is_step_staggered_ = false;
  Instant wide_sample_time_ = kDistantPast;
  Instant queued_sample_time_ = kDistantPast;
  Instant step_notice_time_ = kDistantPast;
  // When the primary last announced a step that it had not taken yet.
  Instant pending_step_time_ = kDistantPast;
  // The primary's first precise sample after that.
  Instant completed_step_time_ = kDistantPast;
  // Mesh time minus local time before the notice. Later samples can narrow to the new time without a contradiction.
  std::optional<DriftingInterval> offset_before_notice_;
  // The same from the primary's last precise sample, until a sample is shifted against it.
  std::optional<DriftingInterval> steady_offset_;
  Instant precise_primary_time_ = kDistantPast;
  Instant shift_time_ = kDistantPast;
  Duration shift_distance_{};
  // The uncertainty before the step. It stands for the delay of both access links, which a stamp's gain excludes.
  Duration step_access_cost_{};
  TimeScaleId peer_scale_ = kMeshScale;
  bool has_precise_sample_ = false;
  // The primary's last sample was precise, and announced no step.
  bool has_steady_primary_ = false;
  bool has_heard_peer_with_precise_time_ = false;
  // Offers set ClockOffer::may_have_missed_step until this time.
  Instant missed_step_end_time_ = kDistantPast;

  // The current one, then the one that the peer may still use.
  InlineVector<OfferedClock, 2> offered_clocks_;
  // When a relay's wide or missing interval last left this caller without precise bounds.
  Instant wide_bounds_time_ = kDistantPast;
  Instant peer_request_time_ = kDistantPast;
  Instant next_offer_time_ = kDistantPast;

  std::optional<PeerClock> peer_clock_;
  // See ClockOffer::peer_clock_cost.
  std::optional<Duration> peer_clock_cost_;
  bool uses_peer_clock_ = false;
};

}  // namespace wovenline
