// What one relay, the origin, tells the mesh about itself and its outgoing links.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/units.h"
#include "routing/neighbour_plan.h"
#include "wire/priority.h"
#include "wire/relay_contact.h"

namespace wovenline {

// Bounds every table that is indexed by relay.
inline constexpr size_t kMaxNodeCount = 4096;
// Keeps a full advert within one control message.
inline constexpr size_t kMaxAdvertLinkCount = 400;

// An origin's update counter. It wraps and skips kNoVersion.
using Version = uint32_t;
inline constexpr Version kNoVersion = 0;

constexpr bool is_newer_version(Version version, Version other) {
  return version != kNoVersion && (other == kNoVersion || static_cast<int32_t>(version - other) > 0);
}

inline constexpr uint8_t kMaxFlapLevel = 3;
// The priority limit is advertised in eighths of a layer.
inline constexpr Priority kPriorityLimitStep = kRanksPerLayer / 8;
inline constexpr uint8_t kNoLimitCode = kNoPriorityLimit / kPriorityLimitStep;

// Delay codes step by 0.5 ms up to 32 ms, 1 ms up to 128 ms, 2 ms up to 256 ms and 16 ms from there.
uint8_t encode_delay(Duration delay);
constexpr float decode_delay_ms(uint8_t code) {
  const auto value = static_cast<float>(code);
  if (code < 64) return value / 2;
  if (code < 160) return value - 32;
  return code < 224 ? 2 * value - 192 : 16 * value - 3328;
}

// One direction of a trunk, quantized.
struct LinkAdvert {
  RelayId neighbour = kNoRelay;
  bool usable = false;
  // Traffic has measured this link within the last seconds; an idle link's state can be a second or more old.
  bool carries_media = false;
  // Up to kMaxFlapLevel; rises with each outage and decays.
  uint8_t flap_level = 0;
  uint8_t delay_code = 0;
  uint8_t loss_percent = 0;
  uint8_t limit_code = kNoLimitCode;

  Priority get_priority_limit() const { return limit_code * kPriorityLimitStep; }
  bool has_failed_under_media() const { return !usable && carries_media; }
  bool operator==(const LinkAdvert&) const = default;
};

struct VersionedLink {
  LinkAdvert state;
  // No earlier than the version that last changed state, so any holder of the advert can build a delta.
  Version changed_version = kNoVersion;
};

inline constexpr uint8_t kCpuLevelCount = 4;

struct AdvertHeader {
  RelayId origin = kNoRelay;
  // Random per process start. A delta applies only to an advert of the same incarnation.
  uint16_t incarnation = 0;
  Version version = kNoVersion;
  bool draining = false;
  // With draining: the relay will exit, whatever the policy says of it.
  bool is_stopping = false;
  std::optional<Plane> claimed_plane;
  // A worker has almost no CPU to spare.
  bool is_saturated = false;
  // The CPU load, rounded down to a multiple of 1 / kCpuLevelCount.
  uint8_t cpu_level = 0;
  // The relay's interval is wide or missing, so the deadline proof of its new calls costs the return delay too.
  bool lacks_precise_clock = false;
  // Those of a later release, which are flooded unchanged.
  ByteVector unknown_fields;

  bool operator==(const AdvertHeader&) const = default;
};

// Immutable once shared. A member that is known only by its contact has kNoVersion and no links.
struct Advert {
  AdvertHeader header;
  std::shared_ptr<const RelayContact> contact;
  // The version of the last full advert. Links may have been removed before it, which a delta cannot express.
  Version oldest_delta_base = kNoVersion;
  // In ascending order of neighbour.
  std::vector<VersionedLink> links;

  const LinkAdvert* find_link(RelayId neighbour) const;
  void set_link(const LinkAdvert& state, Version changed_version);
};

}  // namespace wovenline
