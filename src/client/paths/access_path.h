// What the choice of a path knows of one link between a caller and a relay.
#pragma once

#include <string_view>

#include "common/datagram.h"
#include "link/validation/path_validator.h"
#include "wire/route.h"

namespace wovenline {

// Room for a search over both IP families and TLS.
inline constexpr size_t kMaxAccessPathCount = 32;
// Path IDs start at 1, and are not reused in a call.
using PathId = uint32_t;

// What a network can block or throttle, whatever the relay.
struct Carrier {
  NetworkId network_id = 0;
  Transport transport = Transport::kUdp;
  bool is_ipv4 = true;

  bool operator==(const Carrier&) const = default;
};

// Orders the paths that work. Each field outweighs all later ones.
struct PathCost {
  // Its relay drains, or its network is being removed.
  bool is_closing = false;
  bool is_metered = false;
  bool uses_tls = false;
  // It is not in the region, or not the relay, on which the control nodes reserved the call.
  bool is_outside_home = false;
  bool is_unassigned = false;
  // The ticket does not name the relay as a standby.
  bool is_unlisted = false;

  auto operator<=>(const PathCost&) const = default;
};

// A link renews its evidence itself, and a failed one stays failed until it answers or is replaced.
inline constexpr ValidationTimeouts kLinkTimeouts{
    .evidence_lifetime = 24h, .failure_timeout = 1500ms, .min_backoff = 24h, .max_backoff = 24h};
// With the peer's link and the clock bounds, a slower link leaves no time for a route between regions.
inline constexpr Duration kMaxLinkDelay = 280ms;
// A smaller difference between two links may be noise.
inline constexpr Duration kMinLinkDelayGain = 100ms;
// Both exceed what a mobile link usually has.
inline constexpr double kHighLossFraction = 0.12;
inline constexpr Duration kMaxJitter = 60ms;
// Bursts of loss are shorter.
inline constexpr Duration kMinStallSilence = 120ms;
// A brownout of 15%, with a mobile link's loss and the noise of one second's estimate.
inline constexpr double kMaxRandomLossFraction = 0.3;
// A link has more recent datagrams while it carries audio, and fewer with reports alone.
inline constexpr double kMinLossSampleCount = 15;

struct AccessPath {
  PathId id = 0;
  Carrier carrier;
  uint8_t port_index = 0;
  RelayId relay = kNoRelay;
  std::string_view region;
  // The relay is outside the caller's region, so the link crosses links between regions.
  bool is_remote = false;
  // The last path to this relay failed.
  bool is_retry = false;
  PathCost cost;
  // kValid from the handshake on, unless the link is suspect or the relay is a black hole. The estimate holds the round
  // trip and the loss of the worse direction.
  PathValidator validator{kLinkTimeouts};
  // Covers many seconds, in which an idle link has enough datagrams.
  Duration min_round_trip_time{};
  // kNever without a queue.
  Instant queue_start_time = kNever;
  Duration queue_delay{};
  // What was sent at this time should have been answered. kNever while nothing is overdue.
  Instant doubt_time = kNever;
  // An acknowledgement is due, and nothing has arrived for longer than usual. It precedes doubt_time, and is more often
  // a false alarm.
  bool is_silent = false;
  // See SilenceMeter.
  Duration usual_silence = kMaxJitter;
  // The send time of the newest acknowledged datagram.
  Instant acknowledged_time = kDistantPast;
  // When a datagram last arrived, a packet through the relay's forwarding path, and the peer's audio.
  Instant receive_time = kDistantPast;
  Instant forwarding_time = kDistantPast;
  Instant audio_time = kDistantPast;
  // When the relay last reported a shortage of CPU.
  Instant overload_time = kDistantPast;
  // The relay answers heartbeats, but returns no path challenge.
  bool is_black_hole = false;
  // From the relay's last notice.
  bool has_route = true;
  bool is_overloaded = false;
  bool invites_caller = false;
  // cost.is_closing holds only because of a drain without a deadline.
  bool is_drain_optional = false;
  uint8_t region_loss_percent = 0;

  bool is_valid() const { return validator.is_valid(); }
  bool must_be_left() const { return cost.is_closing && !is_drain_optional; }
  bool has_link() const { return receive_time != kDistantPast; }
  // A suspect relay that is still heard is more likely behind a queue.
  bool is_down(Instant now) const { return !is_valid() && (is_black_hole || now - receive_time > kMaxJitter); }
  Duration get_round_trip_time() const { return validator.get_estimate().delay; }
  double get_loss_fraction() const { return validator.get_estimate().loss_fraction; }
  // Repairing 15% of loss takes about 150 ms.
  Duration get_repair_time() const { return from_seconds(get_loss_fraction()); }
  // The part of the deadline that the link uses.
  Duration get_link_delay() const { return get_round_trip_time() + get_repair_time(); }
  bool is_congested() const { return get_loss_fraction() > kHighLossFraction || queue_delay > kMaxJitter; }
  // Whether it crosses the bottleneck at which a trunk sheds. Calls that may bypass that trunk accept the loss of a
  // brownout as random. queue_delay omits a queue that is older than the link, so they also check the round trip.
  bool shares_bottleneck(bool is_route_narrow) const {
    return is_remote && (get_loss_fraction() > (is_route_narrow ? kMaxRandomLossFraction : kHighLossFraction) ||
                         queue_delay > kMaxJitter || (is_route_narrow && get_round_trip_time() > kMaxLinkDelay));
  }
  // Nothing sheds the link to a remote relay, so the probes of many callers would keep it full.
  bool is_behind_full_link() const { return is_remote && is_congested() && get_link_delay() > kMaxLinkDelay; }
};

using PathList = InlineVector<const AccessPath*, kMaxAccessPathCount>;

// One way for this caller's packets: over an access path to its ingress relay, and through the mesh to an egress.
struct CandidatePair {
  PathId path_id = 0;
  RelayId egress = kNoRelay;

  bool operator==(const CandidatePair&) const = default;
};

}  // namespace wovenline
