#include "routing/neighbour_plan.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "common/limit_counter.h"
#include "common/random.h"

namespace wovenline {
namespace {

// The expected neighbours of a relay within its region. A random graph of this degree on 1,000 relays joins 99.99% of
// pairs within two hops.
constexpr size_t kMaxRegionDegree = 96;
// The expected number of other regions that a region has trunks to.
constexpr size_t kMaxPeerRegionCount = 64;
// The expected trunks between two regions of a small mesh, besides those of the planes. They share one link, where each
// costs 2 kbit/s when calm and ten times that under loss.
constexpr size_t kMaxRegionPairTrunkCount = 36;
// The trunks of a controller's host to its region and to kMaxPeerRegionCount others must fit one advert.
constexpr size_t kMaxRegionSize = 320;
const LimitCounter kRegionSizeLimit("region_relays", "several controllers compete for the links to another region");

using Region = std::vector<const PlanMember*>;

uint64_t hash_name(std::string_view name) {
  uint64_t hash = 0;
  for (char character : name) hash = combine_hashes(hash, static_cast<uint8_t>(character));
  return hash;
}

// Keeps about kept_count of count pairs. A change of count affects only the marginal pairs.
bool is_pair_sampled(uint64_t first, uint64_t second, size_t count, size_t kept_count) {
  if (count <= kept_count + 1) return true;
  return combine_hashes(std::min(first, second), std::max(first, second)) < UINT64_MAX / count * kept_count;
}

// Rendezvous hashing among the relays of larger whose plane is congruent to that of member. With regions of equal size
// that is the one relay of the same plane; a much larger region spreads its trunks over all its relays.
RelayId choose_peer(const PlanMember& member, const Region& larger, size_t modulus) {
  const auto get_score = [&](const PlanMember* peer) {
    return std::pair(*peer->plane % modulus == *member.plane % modulus, combine_hashes(member.id, peer->id));
  };
  const auto has_lower_score = [&](const auto* left, const auto* right) { return get_score(left) < get_score(right); };
  return (*std::max_element(larger.begin(), larger.end(), has_lower_score))->id;
}

size_t get_plane_modulus(const Region& region) {
  size_t plane_count = 1;
  for (const PlanMember* member : region) plane_count = std::max<size_t>(plane_count, *member->plane + 1);
  return std::bit_ceil(plane_count);
}

// Each relay of the smaller region gets one trunk to the larger region.
void append_peers(const PlanMember& self, const Region& own, const Region& other, std::vector<RelayId>& neighbours) {
  if (std::pair(own.size(), self.region) < std::pair(other.size(), other.front()->region)) {
    neighbours.push_back(choose_peer(self, other, get_plane_modulus(own)));
    return;
  }
  const size_t modulus = get_plane_modulus(other);
  for (const PlanMember* member : other) {
    if (choose_peer(*member, own, modulus) == self.id) neighbours.push_back(member->id);
  }
}

void append_controller_peers(RelayId relay, const Region& region, std::vector<RelayId>& neighbours) {
  if (!kRegionSizeLimit.check_capacity(region.size() - 1, kMaxRegionSize)) return;
  std::vector<RelayId> members;
  for (const PlanMember* member : region) members.push_back(member->id);
  std::vector<RelayId> hosts = members;
  keep_controller_hosts(hosts, 2 * kControllerHostCount);
  const bool is_host = std::ranges::find(hosts, relay) != hosts.end();
  std::ranges::remove_copy(is_host ? members : hosts, std::back_inserter(neighbours), relay);
}

}  // namespace

void keep_controller_hosts(std::vector<RelayId>& relays, size_t count) {
  std::ranges::sort(relays, {}, [](RelayId relay) { return mix_bits(relay); });
  relays.resize(std::min(relays.size(), count));
}

void assign_planes(std::span<PlanMember> members) {
  std::map<std::string_view, std::vector<PlanMember*>> regions;
  for (PlanMember& member : members) regions[member.region].push_back(&member);
  for (auto& [name, region] : regions) {
    std::sort(region.begin(), region.end(), [](const auto* left, const auto* right) { return left->id < right->id; });
    std::set<Plane> claimed;
    for (PlanMember* member : region) {
      if (member->plane && !claimed.insert(*member->plane).second) member->plane.reset();
    }
    Plane next_plane = 0;
    for (PlanMember* member : region) {
      if (member->plane) continue;
      while (claimed.contains(next_plane)) ++next_plane;
      member->plane = next_plane++;
    }
  }
}

std::vector<RelayId> plan_neighbours(std::span<const PlanMember> members, RelayId relay) {
  const auto self = std::find_if(members.begin(), members.end(), [&](const auto& item) { return item.id == relay; });
  if (self == members.end()) return {};
  std::map<std::string_view, Region> regions;
  for (const PlanMember& member : members) regions[member.region].push_back(&member);

  std::vector<RelayId> neighbours;
  const Region& own_region = regions.at(self->region);
  const auto append_sample = [&](const Region& region, size_t count, size_t kept_count) {
    for (const PlanMember* member : region) {
      if (member->id != relay && is_pair_sampled(relay, member->id, count, kept_count))
        neighbours.push_back(member->id);
    }
  };
  for (const auto& [name, region] : regions) {
    if (name == self->region) {
      append_sample(region, region.size(), kMaxRegionDegree);
      if (regions.size() > 1) append_controller_peers(relay, region, neighbours);
    } else if (is_pair_sampled(hash_name(name), hash_name(self->region), regions.size(), kMaxPeerRegionCount)) {
      append_peers(*self, own_region, region, neighbours);
      if (members.size() <= kMaxSmallMeshSize)
        append_sample(region, own_region.size() * region.size(), kMaxRegionPairTrunkCount);
    }
  }
  std::sort(neighbours.begin(), neighbours.end());
  neighbours.erase(std::unique(neighbours.begin(), neighbours.end()), neighbours.end());
  return neighbours;
}

std::vector<RelayId> plan_neighbours(std::span<const RelayContact> members, RelayId relay) {
  std::vector<PlanMember> plan_members;
  plan_members.reserve(members.size());
  for (const RelayContact& contact : members) plan_members.push_back({contact.id, contact.region});
  assign_planes(plan_members);
  return plan_neighbours(plan_members, relay);
}

}  // namespace wovenline
