#include "control/placement.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>

#include "wire/turn_credential.h"

namespace wovenline {
namespace {

// A full region spills to neighbours within this one-way delay: both callers of a call may pay it, and the rest of the
// deadline is needed for access links and repair.
constexpr Duration kMaxSpillDelay = 75ms;
// A pair of relays in different planes counts as this much more loaded, plus kCrossPlaneCallers. Calls then share few
// trunks, which fills datagrams and reveals losses sooner.
constexpr double kCrossPlaneFactor = 1.25;
constexpr uint32_t kCrossPlaneCallers = 8;
// A ticket then still works after one relay has stopped.
constexpr size_t kRelaysPerFamily = 2;

// Lists the standbys and spares of a primary.
class RelayLister {
 public:
  RelayLister(const RegionMap& map, uint64_t hash) : map_(map), regions_(map.get_regions()), hash_(hash) {}

  RelayList list_relays(RegionIndex home_index, RegionIndex serving, RelayId primary) const {
    const MeshRegion& home = regions_[home_index];
    RelayList relays{primary};
    add_live_relay(relays, serving, serving);
    // The two nearest regions other than the primary's, which start with the caller's own after a spill.
    InlineVector<RegionIndex, 2> others;
    if (serving != home_index && !home.live_relays.empty()) others.push_back(home_index);
    for (RegionIndex neighbour : home.neighbours) {
      if (others.size() == decltype(others)::kCapacity) break;
      if (neighbour != serving) others.push_back(neighbour);
    }
    if (!others.empty()) add_live_relay(relays, serving, others.front());
    // A region that looks dead may only be cut off, and then its callers reach nothing else.
    if (home.live_relays.empty() && !home.relays.empty()) relays.push_back(choose_unserving_relay(home));
    add_live_relay(relays, serving, serving);
    if (!others.empty()) add_live_relay(relays, serving, others.back());
    if (!others.empty()) add_live_relay(relays, serving, others.front());
    fill_spares(relays, home);
    add_missing_families(relays, home, kRelaysPerFamily);
    return relays;
  }

  // A caller learns further relays only from one that it has reached, and may have only one address family.
  // min_count is 1 or 2.
  void add_missing_families(RelayList& relays, const MeshRegion& home, size_t min_count) const {
    for (const size_t family_index : {0, 1}) {
      if (!map_.has_family(family_index)) continue;
      size_t count = std::ranges::count_if(relays, [&](RelayId id) { return is_live_with_family(id, family_index); });
      while (count < min_count && add_relay_of_family(relays, home, family_index)) ++count;
    }
  }

 private:
  // Appends a live relay of region that is not listed yet, if possible one with a trunk to the primary. A standby
  // without one delivers each duplicate of a protected flow itself, which doubles the audio on the caller's link. Both
  // callers use the same hash, so in regions of equal size their standbys share a plane as their primaries do.
  void add_live_relay(RelayList& relays, RegionIndex serving, RegionIndex region) const {
    absl::InlinedVector<RelayId, 32> candidates;
    const auto get_near_relay = [&](const auto& trunk) { return regions_[serving].relays[trunk.first].id; };
    const auto& trunks = map_.get_link(serving, region).trunks;
    for (auto trunk = std::ranges::lower_bound(trunks, relays.front(), {}, get_near_relay);
         trunk != trunks.end() && get_near_relay(*trunk) == relays.front(); ++trunk) {
      const RelayId relay = regions_[region].relays[trunk->second].id;
      if (!relays.contains(relay)) candidates.push_back(relay);
    }
    if (candidates.empty()) {
      std::ranges::copy_if(regions_[region].live_relays, std::back_inserter(candidates),
                           [&](RelayId relay) { return !relays.contains(relay); });
    }
    if (!candidates.empty()) relays.push_back(candidates[combine_hashes(hash_, relays.size()) % candidates.size()]);
  }

  // region has relays, and none is live.
  RelayId choose_unserving_relay(const MeshRegion& region) const {
    absl::InlinedVector<RelayId, 32> running_relays;
    for (const RegionRelay& relay : region.relays) {
      if (relay.is_running) running_relays.push_back(relay.id);
    }
    return running_relays.empty() ? region.relays[hash_ % region.relays.size()].id
                                  : running_relays[hash_ % running_relays.size()];
  }

  // Returns false if there is no relay to add.
  bool add_relay_of_family(RelayList& relays, const MeshRegion& home, size_t family_index) const {
    const auto has_family = [&](RelayId relay) {
      return map_.find_region_of_relay(relay) && map_.get_relay(relay).has_family[family_index];
    };
    const auto is_candidate = [&](RelayId relay) { return has_family(relay) && !relays.contains(relay); };
    std::vector<RelayId> candidates;
    const auto search_region = [&](const MeshRegion& region) {
      if (candidates.empty()) std::ranges::copy_if(region.live_relays, std::back_inserter(candidates), is_candidate);
    };
    search_region(home);
    for (const RegionIndex neighbour : home.neighbours) search_region(regions_[neighbour]);
    std::ranges::for_each(regions_, search_region);
    if (candidates.empty()) {
      // A relay that is down may be restarting.
      if (std::ranges::any_of(relays, has_family)) return false;
      for (const MeshRegion& region : regions_) {
        for (const RegionRelay& relay : region.relays) {
          if (relay.has_family[family_index]) candidates.push_back(relay.id);
        }
      }
    }
    if (relays.size() < RelayList::kCapacity) relays.push_back(kNoRelay);
    const size_t last_index = relays.size() - 1;
    relays[is_live_with_family(relays[last_index], family_index) ? last_index - 1 : last_index] =
        candidates[hash_ % candidates.size()];
    return true;
  }

  bool is_live_with_family(RelayId relay, size_t family_index) const {
    return map_.find_region_of_relay(relay) && map_.get_relay(relay).live &&
           map_.get_relay(relay).has_family[family_index];
  }

  // A relay that is down or cut off now may be the only one left when the caller needs a spare. Each round takes one
  // relay of each region, nearest first.
  void fill_spares(RelayList& relays, const MeshRegion& home) const {
    // A draining relay may never report again, and a call is not released without the reports of its tickets' relays.
    const bool omits_draining = relays.size() >= AttachmentList::kCapacity;
    const auto add_spare = [&](const MeshRegion& region) {
      for (size_t offset = 0; offset < region.relays.size() && relays.size() < RelayList::kCapacity; ++offset) {
        const RelayId relay = region.relays[(hash_ % region.relays.size() + offset) % region.relays.size()].id;
        if (omits_draining && map_.get_relay(relay).is_draining) continue;
        if (!relays.contains(relay)) return relays.push_back(relay);
      }
    };
    for (size_t previous_size = 0; previous_size < relays.size() && relays.size() < RelayList::kCapacity;) {
      previous_size = relays.size();
      add_spare(home);
      for (RegionIndex neighbour : home.known_neighbours) add_spare(regions_[neighbour]);
    }
  }

  const RegionMap& map_;
  const std::vector<MeshRegion>& regions_;
  uint64_t hash_;
};

class Placer {
 public:
  Placer(const RegionMap& map, const Reservations& reservations, const LinkBudget& budget, double audio_kbit_s,
         uint32_t caller_cost, uint64_t hash)
      : map_(map),
        regions_(map.get_regions()),
        reservations_(reservations),
        budget_(budget),
        audio_kbit_s_(audio_kbit_s),
        caller_cost_(caller_cost),
        hash_(hash) {}

  std::variant<Placement, PlacementFailure> place_call(std::array<RegionIndex, 2> caller_regions) const {
    std::array<RegionIndex, 2> serving{};
    for (size_t index = 0; index < serving.size(); ++index) {
      const MeshRegion& home = regions_[caller_regions[index]];
      const std::optional<RegionIndex> region = find_serving_region(
          caller_regions[index], caller_regions[1 - index], index == 1 ? std::optional(serving[0]) : std::nullopt);
      if (!region)
        return PlacementFailure{caller_regions[index], !home.live_relays.empty() || !home.neighbours.empty()};
      serving[index] = *region;
    }
    const std::array<RelayId, 2> primaries = choose_primaries(serving);
    const RelayLister lister(map_, hash_);
    return Placement{lister.list_relays(caller_regions[0], serving[0], primaries[0]),
                     lister.list_relays(caller_regions[1], serving[1], primaries[1])};
  }

 private:
  // Reserved and unreserved ones, up to the capacity.
  uint32_t count_callers(const RegionRelay& relay) const {
    return relay.capacity_callers - relay.caller_limit +
           std::min(relay.caller_limit, reservations_.get_caller_count(relay.id));
  }

  // In callers of this call.
  uint32_t get_headroom(const RegionRelay& relay) const {
    return count_spare_callers(relay, reservations_, caller_cost_);
  }

  // The load that relay would have with added_callers more.
  double get_load(const RegionRelay& relay, uint32_t added_callers) const {
    return relay.load_offset + relay.load_scale * (count_callers(relay) + added_callers) / relay.capacity_callers;
  }

  // peer_region already serves the other caller, whose reservation does not exist yet.
  std::optional<RegionIndex> find_serving_region(RegionIndex home, RegionIndex peer_home,
                                                 std::optional<RegionIndex> peer_region) const {
    const auto has_headroom = [&](RegionIndex index) {
      uint64_t headroom = 0;
      for (const RegionRelay& relay : regions_[index].relays) headroom += get_headroom(relay);
      return headroom >= (peer_region == index ? 2U : 1U);
    };
    if (has_headroom(home)) return home;
    const bool home_is_live = !regions_[home].live_relays.empty();
    std::optional<RegionIndex> behind_full_link;
    for (RegionIndex neighbour : regions_[home].neighbours) {
      if (home_is_live && map_.get_link(home, neighbour).delay > kMaxSpillDelay) break;
      // Of the regions at an unknown distance, only the peer's is certain not to lengthen the path.
      if (!map_.find_delay(home, neighbour) && !map_.find_delay(home, peer_home) && has_headroom(peer_home))
        neighbour = peer_home;
      if (!has_headroom(neighbour)) continue;
      const double kbit_s = audio_kbit_s_ * (peer_home == home && peer_region == neighbour ? 2 : 1);
      if (std::min(budget_.get_headroom_kbit_s(home, neighbour), budget_.get_headroom_kbit_s(neighbour, home)) >=
          kbit_s)
        return neighbour;
      if (!behind_full_link) behind_full_link = neighbour;
    }
    return behind_full_link;
  }

  RelayId find_least_loaded(const MeshRegion& region, uint32_t needed_headroom, RelayId excluded = kNoRelay) const {
    const RegionRelay* best = nullptr;
    for (const RegionRelay& relay : region.relays) {
      if (relay.id == excluded || get_headroom(relay) < needed_headroom) continue;
      if (best == nullptr || get_load(relay, needed_headroom) < get_load(*best, needed_headroom)) best = &relay;
    }
    return best != nullptr ? best->id : kNoRelay;
  }

  // One relay for two callers of a region; else the least loaded pair with a trunk; else any two.
  std::array<RelayId, 2> choose_primaries(std::array<RegionIndex, 2> serving) const {
    const MeshRegion& first = regions_[serving[0]];
    const MeshRegion& second = regions_[serving[1]];
    if (const RelayId shared = serving[0] == serving[1] ? find_least_loaded(first, 2) : kNoRelay; shared != kNoRelay) {
      return {shared, shared};
    }
    std::array<RelayId, 2> best{};
    double best_load = std::numeric_limits<double>::infinity();
    const size_t plane_count = std::min(first.relays.size(), second.relays.size());
    for (const auto& [first_index, second_index] : map_.get_link(serving[0], serving[1]).trunks) {
      const RegionRelay& near = first.relays[first_index];
      const RegionRelay& far = second.relays[second_index];
      if (near.id == far.id || get_headroom(near) == 0 || get_headroom(far) == 0) continue;
      const double load =
          first_index % plane_count == second_index % plane_count
              ? get_load(near, 1) + get_load(far, 1)
              : (get_load(near, kCrossPlaneCallers) + get_load(far, kCrossPlaneCallers)) * kCrossPlaneFactor;
      if (load < best_load) {
        best_load = load;
        best = {near.id, far.id};
      }
    }
    if (best[0] != kNoRelay) return best;
    const RelayId near = find_least_loaded(first, 1);
    return {near, find_least_loaded(second, 1, near)};
  }

  const RegionMap& map_;
  const std::vector<MeshRegion>& regions_;
  const Reservations& reservations_;
  const LinkBudget& budget_;
  double audio_kbit_s_;
  uint32_t caller_cost_;
  uint64_t hash_;
};

}  // namespace

uint32_t count_spare_callers(const RegionRelay& relay, const Reservations& reservations, uint32_t caller_cost) {
  const uint32_t limit = std::min(relay.caller_limit, relay.cpu_caller_limit);
  const uint32_t spare_count = limit - std::min(limit, reservations.get_caller_count(relay.id));
  const uint64_t spare_cost = relay.cpu_capacity - std::min(relay.cpu_capacity, reservations.get_caller_cost(relay.id));
  return std::min<uint64_t>(spare_count, spare_cost / caller_cost);
}

bool has_cpu_for_rate_change(const RegionMap& map, const Reservations& reservations, const CallRecord& current,
                             const CallRecord& changed) {
  const int64_t increase = int64_t{get_reserved_caller_cost(changed)} - get_reserved_caller_cost(current);
  const int caller_count = current.placement[0].front() == current.placement[1].front() ? 2 : 1;
  return increase <= 0 || std::ranges::all_of(current.placement, [&](const RelayList& relays) {
           const RelayId primary = relays.front();
           return !map.find_region_of_relay(primary) ||
                  reservations.get_caller_cost(primary) + caller_count * increase <=
                      map.get_relay(primary).cpu_capacity;
         });
}

std::variant<Placement, PlacementFailure> place_call(const RegionMap& map, const Reservations& reservations,
                                                     const LinkBudget& budget,
                                                     std::array<RegionIndex, 2> caller_regions, double audio_kbit_s,
                                                     uint32_t caller_cost, uint64_t hash) {
  return Placer(map, reservations, budget, audio_kbit_s, caller_cost, hash).place_call(caller_regions);
}

RelayList replace_unusable_relays(const RegionMap& map, RegionIndex home, const RelayList& relays,
                                  std::span<const RelayId> carrying_relays, bool uses_turn, uint64_t hash) {
  const std::vector<MeshRegion>& regions = map.get_regions();
  if (regions[home].live_relays.empty() && regions[home].neighbours.empty()) return relays;
  const RegionIndex serving = regions[home].live_relays.empty() ? regions[home].neighbours.front() : home;
  const auto is_live = [&](RelayId relay) { return map.find_region_of_relay(relay) && map.get_relay(relay).live; };
  const auto is_serving = [&](RelayId relay) { return is_live(relay) && map.find_region_of_relay(relay) == serving; };
  // A TURN client gets only the first relays, and learns of no others.
  const std::span<const RelayId> usable(relays.begin(),
                                        std::min(relays.size(), uses_turn ? kMaxTurnRelayCount : SIZE_MAX));
  if (uses_turn ? std::ranges::all_of(usable, is_live)
                : is_live(relays.front()) || std::ranges::any_of(usable, is_serving)) {
    RelayList kept_relays = relays;
    if (!uses_turn) RelayLister(map, hash).add_missing_families(kept_relays, regions[home], 1);
    return kept_relays;
  }
  // The relay with the highest hash stays the same while others come and go.
  RelayId primary =
      std::ranges::max(regions[serving].live_relays, {}, [&](RelayId relay) { return combine_hashes(hash, relay); });
  if (const auto carrier = std::ranges::find_if(carrying_relays, is_serving); carrier != carrying_relays.end())
    primary = *carrier;
  if (const auto survivor = std::ranges::find_if(usable, is_live); uses_turn && survivor != usable.end())
    primary = *survivor;
  return RelayLister(map, hash).list_relays(home, *map.find_region_of_relay(primary), primary);
}

}  // namespace wovenline
