// The headroom for more audio on the links between regions, after all reservations. Video needs none: it is shed.
#pragma once

#include "control/audio_limit.h"
#include "control/reservations.h"

namespace wovenline {

struct AudioDemand {
  RegionIndex from = 0;
  RegionIndex to = 0;
  double kbit_s = 0;
  // Between callers and their relay, so it cannot take a detour.
  bool is_access = false;
};

// The legs of one direction of a call. Callers whose relay was removed count as attached in their own region.
InlineVector<AudioDemand, 3> list_audio_demands(const RegionMap& map, Reservations::Endpoint source,
                                                Reservations::Endpoint target, double kbit_s);

class LinkBudget {
 public:
  LinkBudget() = default;
  // limits has an element for each link, in the order of RegionMap::get_links. Releases are credited only by building
  // a new budget.
  LinkBudget(const RegionMap& map, const Reservations& reservations, std::span<const AudioLimit> limits);

  // Reserves all demands, on direct links or on detours, and returns nullopt; or reserves none and returns one that
  // does not fit. Regions without a usable path are charged to the links that they will use after the outage.
  std::optional<AudioDemand> reserve_audio(std::span<const AudioDemand> demands);
  double get_headroom_kbit_s(RegionIndex from, RegionIndex to) const {
    return links_[from * region_count_ + to].get_headroom_kbit_s();
  }
  // Detours through the link included.
  double get_reserved_kbit_s(size_t link_index) const { return links_[link_index].reserved_kbit_s; }

 private:
  struct Link {
    // nullopt unless the link is usable or has been. Zero for a cut link.
    std::optional<Duration> delay;
    bool is_usable = false;
    double limit_kbit_s = 0;
    double reserved_kbit_s = 0;
    // False for a link that only callers cross, which is no part of a detour.
    bool has_trunks = false;

    double get_headroom_kbit_s() const { return limit_kbit_s - reserved_kbit_s; }
  };
  // Indexes into links_.
  using Path = InlineVector<uint32_t, kMaxRouteLength - 1>;

  struct PathLimits {
    // What each cut link counts as.
    Duration cut_link_delay;
    Duration max_delay;
    // Routes cross a drained region only for lack of another path, not for lack of capacity.
    bool allows_drained_transit = true;
  };

  // The path of least delay whose links all have min_headroom_kbit_s; empty if none fits the hop limit and limits.
  Path find_path(RegionIndex from, RegionIndex to, double min_headroom_kbit_s, PathLimits limits) const;
  // Those that give the demand a path with the fewest cut links, if possible within the deadline; nullopt if it has no
  // path.
  std::optional<PathLimits> choose_path_limits(const AudioDemand& demand) const;
  void add_reserved_rate(const Path& path, double kbit_s);
  void route_existing_demand(const AudioDemand& demand);

  size_t region_count_ = 0;
  std::vector<Link> links_;
  std::vector<bool> has_live_relay_;
  // Per pair of regions, the lowest rate that did not fit, so that a flood of refusals costs no path search.
  std::vector<double> refused_kbit_s_;
};

}  // namespace wovenline
