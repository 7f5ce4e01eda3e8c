// Control messages between a caller and a relay. The order of fields and of variant alternatives is the wire format.
#pragma once

#include "common/random.h"
#include "wire/message_codec.h"
#include "wire/reception_counts.h"
#include "wire/status_reason.h"
#include "wire/video_limit.h"

namespace wovenline {

inline constexpr size_t kMaxListedRelays = 8;

// Control messages are repaired for this long; each is also superseded by a later one.
inline constexpr Duration kControlMessageLifetime = 1s;

// Identifies the grant that a caller holds.
struct GrantVersion {
  // That of its last GrantUpdate, or 0.
  uint16_t revision = 0;
  int32_t hash = 0;

  auto tie_fields() { return std::tie(revision, hash); }
};

inline int32_t hash_sealed_grant(Bytes sealed_grant) { return static_cast<int32_t>(hash_bytes(sealed_grant)); }

// One opening of a call. A participant has several if its application restarts, or opens the ticket twice.
struct CallerInstance {
  // Random, and not 0.
  uint32_t id = 0;
  uint32_t age_ms = 0;
  // Estimated once, from the first clock sample, so that all relays get the same value.
  std::optional<MeshTime> start_time;

  auto tie_fields() { return std::tie(id, age_ms, start_time); }
};

struct CallerIntroduction {
  // What the caller's primaries have added to their metrics.
  ReceptionCounts counted_quality;
  // The links to these cross the same bottlenecks as the trunks to their regions.
  AttachmentList relays;
  CallerInstance instance;

  auto tie_fields() { return std::tie(counted_quality, relays, instance); }
};

// Sent about once a second and when the role changes. The relay answers with a RelayNotice.
struct CallerHeartbeat {
  // Starts at 1 on each connection.
  uint32_t sequence = 0;
  bool primary = false;
  // A standby in another region, while the primary works. Its path crosses links that the trunks also use.
  bool background = false;
  bool audio_shed = false;
  StatusReason reason = StatusReason::kNone;
  // How many layers, counted from audio, the caller's uplink carries.
  uint8_t uplink_layer_count = kLayerCount;
  // PeerReport::rates_kbit_s of the peer, up to which the relay probes the downlink.
  LayerRates peer_rates_kbit_s{};
  // For a new primary, the capacity that the former one measured; otherwise 0.
  uint32_t downlink_kbit_s = 0;
  // The caller's link and its deadline check take this much less than one round trip.
  Duration clock_savings{};
  ReceptionCounts quality;
  // The call's reservation is on another relay.
  bool is_assigned_elsewhere = false;
  // Nothing has arrived from the peer yet, as while the call rings.
  bool awaits_peer = false;
  // This instance has closed the call, and has connected only to say so.
  bool is_closed = false;
  // A relay that this caller's packets should not cross, because one of the callers found it to be a black hole.
  // It must be set, if only to kNoRelay, for a later field to be set.
  std::optional<RelayId> avoided_relay;
  std::optional<GrantVersion> grant_version;
  // Set on a new link and after a change of role, until the relay has answered.
  std::optional<CallerIntroduction> introduction;

  auto tie_fields() {
    return std::tie(sequence, primary, background, audio_shed, reason, uplink_layer_count, peer_rates_kbit_s,
                    downlink_kbit_s, clock_savings, quality, is_assigned_elsewhere, awaits_peer, is_closed,
                    avoided_relay, grant_version, introduction);
  }
};

// What the relay can do for the caller.
struct ServiceState {
  bool draining = false;
  bool has_route = true;
  // Every route has stopped answering probes. This comes a few hundred milliseconds before has_route falls.
  bool route_suspect = false;
  // The route sheds some flows' audio or is direct and has a long queue, so silence is no reason to try other relays.
  bool route_overloaded = false;
  // The route sheds, or a trunk to a region that the call uses. The path to a relay in another region may cross the
  // same bottleneck.
  bool trunk_congested = false;
  // The relay is short of CPU.
  bool relay_overloaded = false;
  // How many layers, counted from audio, the mesh carries from this caller .
  uint8_t route_layer_count = kLayerCount;
  // The payload rate that the link to this caller has left for video.
  RateLimit downlink_video_limit = kNoRateLimit;

  // The relay has no CPU for this call, so receiving its audio would take CPU from others.
  bool is_call_shed() const { return relay_overloaded && route_layer_count == 0; }
  bool operator==(const ServiceState&) const = default;
  auto tie_fields() {
    return std::tie(draining, has_route, route_suspect, route_overloaded, trunk_congested, relay_overloaded,
                    route_layer_count, downlink_video_limit);
  }
};

struct RelayNotice {
  // Starts at 1 on each connection.
  uint32_t sequence = 0;
  // The heartbeat that this answers, or 0 if the state changed or the relay has no mesh time.
  uint32_t heartbeat_sequence = 0;
  MeshTime earliest_time;
  MeshTime latest_time;
  // If false, no kernel vouches for those times, and they are only an estimate.
  bool is_time_proven = false;
  ServiceState service;
  Duration route_delay{};
  uint8_t route_length = 0;
  // The capacity of the link to the caller, or 0 without a limit.
  uint32_t downlink_kbit_s = 0;
  // The recent loss of the relay's datagrams to the caller.
  uint8_t downlink_loss_percent = 0;
  // The relay's congested trunks carry so little that its callers may try their own link to the peer's relay.
  bool allows_bypass = false;
  // The relay has recently dropped audio above the admitted rate.
  bool has_policed_audio = false;
  // This standby has set CPU aside for the caller, whose audio is shed.
  bool invites_caller = false;
  // See MeshClockReading::is_stepping.
  bool is_time_stepping = false;
  // No route reaches the peer's primary. The route ends at one of its standbys, to which it may not be attached.
  bool routes_to_standby = false;
  // That standby is outside the region of the peer's primary.
  bool is_peer_region_unreachable = false;
  // False for an earlier release, at which any new session displaces that of a newer instance.
  bool orders_instances = false;

  auto tie_fields() {
    return std::tie(sequence, heartbeat_sequence, earliest_time, latest_time, is_time_proven, service, route_delay,
                    route_length, downlink_kbit_s, downlink_loss_percent, allows_bypass, has_policed_audio,
                    invites_caller, is_time_stepping, routes_to_standby, is_peer_region_unreachable, orders_instances);
  }
};

// A relay sends its grant when that changes, and again while heartbeats show another version. The caller keeps it
// unless its own revision is higher, and answers with the grant that it then has, to all its relays.
struct GrantUpdate {
  uint16_t revision = 0;
  LayerRates rates_kbit_s{};
  ByteVector sealed_grant;

  auto tie_fields() { return std::tie(revision, rates_kbit_s, sealed_grant); }
};

struct RelayListRequest {
  std::string region;
  // A second RelayList answers with the contacts of these.
  AttachmentList peer_relays;

  auto tie_fields() { return std::tie(region, peer_relays); }
};

struct RelayList {
  std::vector<RelayContact> relays;

  auto tie_fields() { return std::tie(relays); }
};

// Where a caller was attached at a time. From a caller, it publishes its own location and asks for its peer's; from a
// relay, it is the peer's.
struct CallerLocation {
  MeshTime time;
  AttachmentList relays;
  // Set, with no relays, if the caller has closed the call: the epoch of its last packets. With relays, it is the epoch
  // of an instance of the peer that a newer one has replaced.
  std::optional<uint32_t> closed_epoch;

  auto tie_fields() { return std::tie(time, relays, closed_epoch); }
};

struct Detach {
  ReceptionCounts quality;
  // Set if the caller closes the call. Its relays publish this for a peer that misses the last report, and the primary
  // answers with CallEnded.
  std::optional<CallerLocation> final_location;
  // The standby that records and confirms the close, because the primary does not answer.
  std::optional<RelayId> confirming_relay;

  auto tie_fields() { return std::tie(quality, final_location, confirming_relay); }
};

struct CallEnded {
  static auto tie_fields() { return std::tie(); }
};

// A newer instance of the participant is attached, so the receiver must stop.
struct InstanceReplaced {
  static auto tie_fields() { return std::tie(); }
};

using UplinkMessage = std::variant<CallerHeartbeat, GrantUpdate, RelayListRequest, CallerLocation, Detach>;
using DownlinkMessage = std::variant<RelayNotice, GrantUpdate, RelayList, CallerLocation, CallEnded, InstanceReplaced>;

}  // namespace wovenline
