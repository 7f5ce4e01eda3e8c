// The headroom for more audio on the links between regions, after all reservations. Video needs none: it is shed.
#pragma once

#include "control/audio_limit.h"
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
  // limits has an element for each link, in the order of RegionMap::get_links. Releases are credited only by building
  // a new budget.
  LinkBudget(const RegionMap& map, const Reservations& reservations, std::span<const AudioLimit> limits);

  // Reserves all demands, on direct links or on detours, and returns nullopt; or reserves none and returns one that
  // does not fit. Regions with no path between them have no link to overload, so their demands fit.
  std::optional<AudioDemand> reserve_audio(std::span<const AudioDemand> demands);
  // Detours through the link included.
  double get_reserved_kbit_s(size_t link_index) const { return links_[link_index].reserved_kbit_s; }

 private:
  struct Link {
    // nullopt unless the link is usable.
    std::optional<Duration> delay;
    double limit_kbit_s = 0;
    double reserved_kbit_s = 0;
    // False for a link that only callers cross, which is no part of a detour.
    bool has_trunks = false;

    double get_headroom_kbit_s() const { return limit_kbit_s - reserved_kbit_s; }
  };
  // Indexes into links_.
  using Path = InlineVector<uint32_t, kMaxRouteLength - 1>;

  // The path of least delay whose links all have min_headroom_kbit_s; empty if none fits the hop limit and the
  // deadline.
  Path find_path(RegionIndex from, RegionIndex to, double min_headroom_kbit_s) const;
  void add_reserved_rate(const Path& path, double kbit_s);
  void route_existing_demand(const AudioDemand& demand);

  size_t region_count_ = 0;
  std::vector<Link> links_;
  // Per pair of regions, the lowest rate that did not fit, so that a flood of refusals costs no path search.
  std::vector<double> refused_kbit_s_;
};

}  // namespace wovenline
