// The faults of a scenario. Times are scenario times: zero is the end of the warm-up.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "lab/scenario/link_conditions.h"

namespace wovenline {

// Indexes into Scenario::regions, Scenario::relays and Scenario::groups.
using RegionIndex = uint32_t;
using RelayIndex = uint32_t;
using GroupIndex = uint32_t;

// The group of the callers that the scenario does not list. The index of such a caller is that of its region.
inline constexpr GroupIndex kNoGroup = UINT32_MAX;
// A caller has at most the networks `access` and `second_access`, with the indexes 0 and 1.
inline constexpr size_t kLabNetworkCount = 2;

// A name in an event.
struct NodeSelector {
  enum class Kind : uint8_t { kRegion, kRelay, kAllRelays, kControl, kControlLeader, kControlFollower };
  Kind kind = Kind::kRegion;
  // Of the region, relay or control node; 0 for the other kinds.
  uint32_t index = 0;

  bool is_control() const { return kind >= Kind::kControl; }
  bool operator==(const NodeSelector&) const = default;
};

enum class EventAction : uint8_t {
  // NetworkTimeline applies these six.
  kSetLink,
  kCutLink,
  kBrownout,
  kPartition,
  kSetAccess,
  kLimitPackets,
  // The driver applies the rest.
  kRebind,
  kKill,
  kPause,
  kDrain,
  kStepClock,
  kSlewClock,
  kBlackHole,
  kStall,
  kLimitCpu,
};

inline constexpr auto kEventActionNames = std::to_array<std::string_view>(
    {"set_link", "cut_link", "brownout", "partition", "set_access", "limit_packets", "rebind", "kill", "pause", "drain",
     "step_clock", "slew_clock", "black_hole", "stall", "limit_cpu"});

enum class DiskState : uint8_t { kKeep, kEmpty, kOld };

// A fixed share of one group's callers. A caller's index is 2 * slot + participant, where slot is from 0 to
// CallGroup::count - 1. A call that replaces an ended one takes over its slot.
struct CallerSelection {
  GroupIndex group = 0;
  uint32_t caller_count = 0;
  uint32_t selected_count = 0;
  // Varies the selected callers between events and seeds.
  uint64_t seed = 0;
  uint8_t network_index = 0;
  // With kNoGroup, the one selected caller.
  RegionIndex region = 0;

  bool contains_caller(uint32_t caller_index) const;
};

struct Event {
  EventAction action = EventAction::kSetLink;
  Duration start_time{};
  // When the event is undone.
  std::optional<Duration> end_time;
  // set_link and cut_link: two regions or two relays.
  std::array<NodeSelector, 2> between{};
  bool one_way = false;
  // set_link, brownout and set_access.
  LinkSettings settings;
  // limit_packets, kill and the actions after it; for brownout, the region.
  NodeSelector target;
  // partition.
  std::vector<std::vector<NodeSelector>> sides;
  // set_access and rebind.
  CallerSelection callers;
  // limit_packets.
  PacketRateLimit packet_limit;
  // kill.
  DiskState disk = DiskState::kKeep;
  // step_clock and slew_clock.
  Duration clock_offset{};
  // step_clock.
  bool is_kernel_synchronized = true;
  // slew_clock.
  double slew_rate_ppm = 0;
  // stall: the length of one stall, and the share of the time that stalls take.
  Duration stall_duration{};
  double stall_fraction = 0;
  // stall: if set, only this worker thread stops.
  std::optional<uint32_t> worker_index;
  // limit_cpu: the busiest target's CPU use before the event, over the CPU that each target gets.
  double cpu_load = 0;
  // limit_cpu: the time from start_time, when the budget is computed, until it applies.
  Duration cpu_limit_delay{};
  // For reports and logs, such as "cut_link a - b".
  std::string description;

  bool is_network_event() const { return action <= EventAction::kLimitPackets; }
  bool is_cpu_event() const { return action == EventAction::kStall || action == EventAction::kLimitCpu; }
};

// Throws InputError for an event that real processes cannot play.
void reject_simulation_only_events(const std::vector<Event>& events);

// The start or the end of an event.
struct EventStep {
  Duration time{};
  size_t event_index = 0;
  bool is_undo = false;
};

// Ordered by time. At equal times, undo steps come first, then the order of the file.
std::vector<EventStep> list_event_steps(const std::vector<Event>& events);

}  // namespace wovenline
