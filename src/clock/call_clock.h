// The time scales on which a caller stamps its packets and checks its peer's.
//
// The seal of a packet covers the ID of its scale, so a send time is never compared with a clock on another scale. That
// scale is normally mesh time. While a relay's interval is wide, each caller also offers its own clock as a scale,
// which costs the peer the delay of the offer and depends on no wall clock. See docs/clocks.md.
#pragma once

#include "clock/relay_time_scales.h"
#include "common/inline_vector.h"
#include "common/random.h"
#include "wire/clock_offer.h"

namespace wovenline {

// The earliest possible send time of a packet.
struct SendStamp {
  TimeScaleId scale = kUnnamedTimeScale;
  MeshTime time;
};

class CallClock {
 public:
  // The relays' scales, two offered clocks and kUnnamedTimeScale.
  using ScaleList = InlineVector<TimeScaleId, RelayTimeScales::kMaxScaleCount + 3>;

  void add_sample(const ClockSample& sample);
  void discard_samples(TimeScaleId scale) { relay_scales_.discard_samples(scale); }
  // Bounds the mesh time of local_time, which may be before the samples. nullopt before the first sample.
  std::optional<TimeBounds> get_bounds(Instant local_time) const {
    return relay_scales_.get_bounds(relay_scales_.get_selected_scale(), local_time);
  }

  // For a packet that the application offered at offer_time. nullopt before the first sample.
  std::optional<SendStamp> create_stamp(Instant now, Instant offer_time);

  // The scales that a packet of the peer may be on, starting with that of its newest packet.
  ScaleList list_scales() const;
  std::optional<TimeBounds> get_bounds(TimeScaleId scale, Instant local_time) const;
  // For an authentic packet of the peer's current epoch.
  void record_peer_scale(Instant now, TimeScaleId scale);

  // Returns an offer if one is due.
  std::optional<ClockOffer> create_offer(Instant now, Random& random);
  void receive_offer(Instant now, const ClockOffer& offer);

 private:
  // The local clock plus a constant.
  struct OfferedClock {
    TimeScaleId scale = kUnnamedTimeScale;
    Duration offset{};
  };
  // From the peer's offers.
  struct PeerClock {
    TimeScaleId scale = kUnnamedTimeScale;
    // The peer's clock minus the local one was at least min_offset at min_offset_time.
    Duration min_offset{};
    Instant min_offset_time;
    // The peer's latest possible time on mesh_scale minus its clock.
    TimeScaleId mesh_scale = kUnnamedTimeScale;
    Duration mesh_lead{};
    Instant receive_time;

    MeshTime get_earliest_time(Instant local_time) const;
  };

  const OfferedClock* find_offered_clock(TimeScaleId scale) const;

  RelayTimeScales relay_scales_;
  Instant wide_sample_time_ = kDistantPast;
  TimeScaleId peer_scale_ = kUnnamedTimeScale;

  // The current one, then the one that the peer may still use.
  InlineVector<OfferedClock, 2> offered_clocks_;
  // When a relay's wide interval last widened this caller's.
  Instant wide_bounds_time_ = kDistantPast;
  Instant peer_request_time_ = kDistantPast;
  Instant next_offer_time_ = kDistantPast;

  std::optional<PeerClock> peer_clock_;
  bool uses_peer_clock_ = false;
};

}  // namespace wovenline
