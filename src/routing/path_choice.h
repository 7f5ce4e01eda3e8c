// The options and the results of PathSelector.
#pragma once

#include "common/units.h"
#include "wire/priority.h"
#include "wire/route.h"

namespace wovenline {

enum class TwoPathCopyMode : uint8_t { kOff, kAdaptive, kAlways };

struct PathSelectorConfig {
  // Puts every flow on the path that is cheapest now. That gives the lowest latency while no link is full, and is off
  // because all ingresses then overload the same detour and oscillate. Turn it on only to reproduce that herd; see
  // journal/traffic-split.md.
  bool always_best_path = false;
  // Sends audio on a second route all the time when its path is too long to fail over within the deadline. That about
  // doubles the trunk bytes of such audio; see journal/failover.md.
  bool protect_long_paths = true;
  // The last hop of that route carries a packet only on request. False spends a third more bytes on such audio, and
  // hides a fault one round trip of that hop sooner (journal/trunk-bytes.md).
  bool offer_duplicates = true;
  // kAdaptive copies audio to a second path while its own is suspect or too lossy to repair. kAlways also bridges long
  // outages from their start, but doubles audio's trunk bytes; turn it on if links often fail for 50 ms or more. kOff
  // is for comparisons; see journal/link-repair.md.
  TwoPathCopyMode two_path_copies = TwoPathCopyMode::kAdaptive;
  // Video follows its audio to another region pair only as far as it is known to fit. Without this a failover loses no
  // video where the detour is wide, and loses audio where it is narrow. Turn it off if every link has ample capacity;
  // see journal/failover-load.md.
  bool ramp_moved_video = true;
};

struct PathChoice {
  // Starts with this relay.
  Route route;
  Duration delay{};
  // The lowest priority limit along route.
  Priority priority_limit = kNoPriorityLimit;
  // A disjoint route that also gets the flow's audio while route is suspect or cannot be repaired in time; else empty.
  Route audio_copy_route;
  Duration audio_copy_delay{};
  // A path to the egress has failed and none has answered a probe since, so the egress itself may be dead.
  bool is_egress_suspect = false;
  // A bottleneck on route reports a queue that can make audio late, so silence is no sign of a failure.
  bool has_long_queue = false;
  // When a path to the egress last failed under flows.
  Instant failure_time = kDistantPast;
  // How much later the packets in flight arrive if a link of route is cut.
  Duration failover_time{};
};

struct Detour {
  // The crossed relays followed by the new remainder.
  Route route;
  // From this relay to the destination.
  Duration delay{};
  float cost = 0;
  // The route carries all audio and shares no region pair with what it avoids.
  bool bypasses_bottleneck = false;
  // Any further packet would displace another.
  bool is_full = false;
};

}  // namespace wovenline
