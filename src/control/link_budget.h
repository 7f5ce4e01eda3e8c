// The room for more audio on the links between regions, after all reservations. Video needs none: it is shed.
#pragma once

#include "control/region_map.h"
#include "control/reservations.h"

namespace wovenline {

struct AudioDemand {
  RegionIndex from = 0;
  RegionIndex to = 0;
  double kbit_s = 0;
};

class LinkBudget {
 public:
  LinkBudget() = default;
  // Releases are credited only by building a new budget.
  LinkBudget(const RegionMap& map, const Reservations& reservations);

  // Reserves all demands, on direct links or on detours, and returns nullopt; or reserves none and returns one that
  // does not fit. Regions with no path between them have no link to overload, so their demands fit.
  std::optional<AudioDemand> reserve_audio(std::span<const AudioDemand> demands);

 private:
  struct Link {
    // nullopt unless the link is usable.
    std::optional<Duration> delay;
    double room_kbit_s = 0;
    // False for a link that only callers cross, which is no part of a detour.
    bool has_trunks = false;
  };
  // Indexes into links_.
  using Path = InlineVector<uint32_t, kMaxRouteLength - 1>;

  // The path of least delay whose links all have min_room_kbit_s; empty if none fits the hop limit and the deadline.
  Path find_path(RegionIndex from, RegionIndex to, double min_room_kbit_s) const;
  void subtract_rate(const Path& path, double kbit_s);
  void route_existing_demand(const AudioDemand& demand);

  size_t region_count_ = 0;
  // Empty while no link has a known capacity.
  std::vector<Link> links_;
  // Per pair of regions, the lowest rate that did not fit, so that a flood of refusals costs no path search.
  std::vector<double> refused_kbit_s_;
};

}  // namespace wovenline
