// The mesh as placement and the link budget see it: regions, their relays, and the links between regions.
#pragma once

#include "control/admission_config.h"
#include "control/ledger.h"
#include "control/relay_registry.h"

namespace wovenline {

using RegionIndex = uint16_t;

// Bounds the matrix of links. Relays of further regions get no callers.
inline constexpr size_t kMaxRegionCount = 256;

struct RegionRelay {
  RelayId id = kNoRelay;
  // Whether it may be a primary or a standby.
  bool live = false;
  // The reservations that it can hold in all: its capacity less unreserved callers, or 0 if its CPU is saturated.
  uint32_t caller_limit = 0;
  uint32_t capacity_callers = 0;
  // Placement evens out load_offset + load_scale * the used share of the capacity. In a region with a busy relay that
  // is the expected CPU load.
  double load_offset = 0;
  double load_scale = 1;
  // The reservations that would saturate a busy relay, by its last report.
  uint32_t cpu_caller_limit = UINT32_MAX;
  // See LoadReport.
  uint64_t cpu_capacity = UINT64_MAX;
  // IPv4 and IPv6. Both are false if it has been down for long.
  std::array<bool, 2> has_family{};
  // The policy drains it, or its last report was of a drain.
  bool is_draining = false;
  // It reports and is not stopping, whether or not the policy drains it.
  bool is_running = false;
};

struct MeshRegion {
  std::string name;
  // By ID. A relay's index here is its plane.
  std::vector<RegionRelay> relays;
  std::vector<RelayId> live_relays;
  // The regions with live relays that callers of this one can reach, nearest first.
  std::vector<RegionIndex> neighbours;
  // Also those that callers could reach earlier, or whose relays are all down.
  std::vector<RegionIndex> known_neighbours;
};

// One direction between two regions.
struct MeshLink {
  // The usable trunks between live relays, as indexes into the two regions' relays, sorted by the first.
  std::vector<std::pair<uint16_t, uint16_t>> trunks;
  // Of all its trunks together.
  LinkMeasurement measurement;
  // The lowest that was last measured or configured, whether or not the link is usable now.
  std::optional<Duration> delay;
  std::optional<DataRate> configured_capacity;
  // A relay of either region has had a trunk to the other.
  bool was_usable = false;
};

class RegionMap {
 public:
  RegionMap() = default;
  RegionMap(Instant now, const Ledger& ledger, const RelayRegistry& registry,
            const std::vector<ConfiguredLink>& configured_links);

  const std::vector<MeshRegion>& get_regions() const { return regions_; }
  std::optional<RegionIndex> find_region(std::string_view name) const;
  std::optional<RegionIndex> find_region_of_relay(RelayId relay) const;
  // The relay is in a region.
  const RegionRelay& get_relay(RelayId relay) const {
    return regions_[relay_locations_[relay].region].relays[relay_locations_[relay].index];
  }
  const MeshLink& get_link(RegionIndex from, RegionIndex to) const { return links_[from * regions_.size() + to]; }
  // That of the reverse link if the link itself has none.
  std::optional<Duration> find_delay(RegionIndex from, RegionIndex to) const {
    return get_link(from, to).delay ? get_link(from, to).delay : get_link(to, from).delay;
  }
  // Row by row: the link from `from` to `to` has the index from * region count + to.
  const std::vector<MeshLink>& get_links() const { return links_; }
  bool has_same_regions(const RegionMap& other) const { return region_indexes_ == other.region_indexes_; }
  bool has_live_relay() const;
  bool has_family(size_t family_index) const { return has_family_[family_index]; }

 private:
  struct RelayLocation {
    RegionIndex region = UINT16_MAX;
    uint16_t index = 0;
  };

  MeshLink& get_mutable_link(RegionIndex from, RegionIndex to) { return links_[from * regions_.size() + to]; }
  std::optional<RegionIndex> add_region(const std::string& name);
  void add_relays(Instant now, const Ledger& ledger, const RelayRegistry& registry);
  void add_measured_links(Instant now, const RelayRegistry& registry);
  void add_former_links(const RelayRegistry& registry);
  void add_configured_link(const ConfiguredLink& configured);
  void add_stored_delay(const RegionDelay& stored);
  void list_neighbours(RegionIndex index);

  std::vector<MeshRegion> regions_;
  std::map<std::string, RegionIndex, std::less<>> region_indexes_;
  // Indexed by RelayId.
  std::vector<RelayLocation> relay_locations_;
  std::vector<MeshLink> links_;
  std::array<bool, 2> has_family_{};
};

}  // namespace wovenline
