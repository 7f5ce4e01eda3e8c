// Which relay pairs keep a trunk. These are pure functions, so all nodes with the same members get the same result.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "wire/relay_contact.h"

namespace wovenline {

// Up to this many relays also have trunks across planes, and still fewer per relay than 40 regions in planes.
inline constexpr size_t kMaxSmallMeshSize = 32;

// A relay's index within its region. Relays of equal plane in regions of similar size are neighbours.
using Plane = uint16_t;

// The region-pair controllers of a region run on the first this many of its live relays, in the order of
// keep_controller_hosts. The plan gives every relay of the region a trunk to twice as many, so that some may fail.
inline constexpr size_t kControllerHostCount = 8;

// Keeps the count relays with the lowest hash of their ID.
void keep_controller_hosts(std::vector<RelayId>& relays, size_t count);

struct PlanMember {
  RelayId id = kNoRelay;
  std::string_view region;
  // Before assign_planes, the plane that the relay has claimed, if any.
  std::optional<Plane> plane;
};

// Gives every member a plane that is unique in its region. A claim stands unless a lower ID claims the same plane;
// the other members take the lowest free planes in order of ID.
void assign_planes(std::span<PlanMember> members);

// Returns the neighbours of relay in ascending order; the relation is symmetric. Every member has a plane.
std::vector<RelayId> plan_neighbours(std::span<const PlanMember> members, RelayId relay);

// The same for a mesh without claims. It is exact unless a relay joined below the highest ID of its region or has been
// removed; the links in load reports are exact in every case.
std::vector<RelayId> plan_neighbours(std::span<const RelayContact> members, RelayId relay);

}  // namespace wovenline
