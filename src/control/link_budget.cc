#include "control/link_budget.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>

namespace wovenline {
namespace {

constexpr double kUnlimited = std::numeric_limits<double>::infinity();
// A longer path leaves too little of the deadline for both access links.
constexpr Duration kMaxPathDelay = 300ms;
// These admit 0, 1, 2, 3 and any number of cut links to a path. More than needed would add the capacity of every cut
// detour.
constexpr std::array kCutLinkDelays{kMaxPathDelay, kMaxPathDelay / 2, kMaxPathDelay / 3, kMaxPathDelay / 4, Duration{}};
// Bounds the work for one pair of regions; routing splits over fewer paths than this.
constexpr int kMaxPathsPerDemand = 8;

}  // namespace

InlineVector<AudioDemand, 3> list_audio_demands(const RegionMap& map, Reservations::Endpoint source,
                                                Reservations::Endpoint target, double kbit_s) {
  const std::optional<RegionIndex> first = map.find_region(source.caller_region);
  const std::optional<RegionIndex> ingress = map.find_region_of_relay(source.relay);
  const std::optional<RegionIndex> egress = map.find_region_of_relay(target.relay);
  const std::optional<RegionIndex> last = map.find_region(target.caller_region);
  const std::array path{first, ingress ? ingress : first, egress ? egress : last, last};
  InlineVector<AudioDemand, 3> demands;
  for (size_t index = 0; index + 1 < path.size(); ++index) {
    if (path[index] && path[index + 1] && path[index] != path[index + 1])
      demands.push_back({*path[index], *path[index + 1], kbit_s, index != 1});
  }
  return demands;
}

LinkBudget::LinkBudget(const RegionMap& map, const Reservations& reservations, std::span<const AudioLimit> limits)
    : region_count_(map.get_regions().size()) {
  for (size_t from = 0; from < region_count_; ++from) {
    has_live_relay_.push_back(!map.get_regions()[from].live_relays.empty());
    for (size_t to = 0; to < region_count_; ++to) {
      const MeshLink& link = map.get_link(from, to);
      // Callers of a region without live relays cross a link that no trunk measures.
      const bool usable = link.measurement.usable || (link.delay && map.get_regions()[from].live_relays.empty() !=
                                                                        map.get_regions()[to].live_relays.empty());
      const AudioLimit& limit = limits[links_.size()];
      Link& entry = links_.emplace_back(Link{.delay = link.delay,
                                             .is_usable = usable,
                                             .limit_kbit_s = from == to ? kUnlimited : limit.get_kbit_s(),
                                             .has_trunks = link.measurement.usable});
      if (usable || from == to) continue;
      // What the trunks measured as the link failed says nothing about it after the outage.
      entry.limit_kbit_s = limit.get_configured_kbit_s();
      if (link.delay || link.configured_capacity || link.was_usable) entry.delay = Duration{};
    }
  }
  refused_kbit_s_.assign(links_.size(), kUnlimited);

  std::vector<double> reserved_kbit_s(links_.size());
  reservations.visit_audio_rates([&](Reservations::Endpoint source, Reservations::Endpoint target, int64_t kbit_s) {
    for (const AudioDemand& demand : list_audio_demands(map, source, target, kbit_s)) {
      const size_t index = demand.from * region_count_ + demand.to;
      (demand.is_access ? links_[index].reserved_kbit_s : reserved_kbit_s[index]) += demand.kbit_s;
    }
  });
  // After the callers that cross it, every pair has first claim on its direct link; what remains takes detours.
  std::vector<AudioDemand> remaining;
  for (size_t index = 0; index < links_.size(); ++index) {
    const double direct =
        links_[index].is_usable ? std::clamp(links_[index].get_headroom_kbit_s(), 0.0, reserved_kbit_s[index]) : 0;
    links_[index].reserved_kbit_s += direct;
    if (direct < reserved_kbit_s[index]) {
      remaining.push_back({static_cast<RegionIndex>(index / region_count_),
                           static_cast<RegionIndex>(index % region_count_), reserved_kbit_s[index] - direct});
    }
  }
  for (const AudioDemand& demand : remaining) route_existing_demand(demand);
}

std::optional<AudioDemand> LinkBudget::reserve_audio(std::span<const AudioDemand> demands) {
  absl::InlinedVector<std::pair<Path, double>, 6> reserved;
  for (const AudioDemand& demand : demands) {
    if (demand.from == demand.to || demand.kbit_s <= 0) continue;
    const uint32_t direct = demand.from * region_count_ + demand.to;
    Path path;
    if ((demand.is_access || links_[direct].is_usable) && links_[direct].get_headroom_kbit_s() >= demand.kbit_s) {
      path = {direct};
    } else if (!demand.is_access && demand.kbit_s < refused_kbit_s_[direct]) {
      const std::optional<PathLimits> limits = choose_path_limits(demand);
      // No link is known that the demand could overload.
      if (!limits) continue;
      path = find_path(demand.from, demand.to, demand.kbit_s, *limits);
    }
    if (path.empty()) {
      if (!demand.is_access) refused_kbit_s_[direct] = std::min(refused_kbit_s_[direct], demand.kbit_s);
      for (const auto& [reserved_path, kbit_s] : reserved) add_reserved_rate(reserved_path, -kbit_s);
      return demand;
    }
    add_reserved_rate(path, demand.kbit_s);
    reserved.emplace_back(path, demand.kbit_s);
  }
  return std::nullopt;
}

LinkBudget::Path LinkBudget::find_path(RegionIndex from, RegionIndex to, double min_headroom_kbit_s,
                                       PathLimits limits) const {
  struct Candidate {
    Duration delay;
    Path path;
  };
  // Bellman-Ford, with one round for each hop.
  std::vector<Candidate> best(region_count_, {limits.max_delay});
  best[from].delay = {};
  std::vector<std::pair<size_t, Candidate>> frontier{{from, best[from]}};
  for (size_t hop_count = 1; hop_count <= Path::kCapacity && !frontier.empty(); ++hop_count) {
    for (const auto& [region, candidate] : frontier) {
      for (size_t next = 0; next < region_count_; ++next) {
        const size_t index = region * region_count_ + next;
        const Link& link = links_[index];
        if (!link.delay || link.get_headroom_kbit_s() < min_headroom_kbit_s) continue;
        const Duration delay = candidate.delay + (link.is_usable ? *link.delay : limits.cut_link_delay);
        if (delay >= best[next].delay || (link.is_usable && !link.has_trunks && (region != from || next != to)))
          continue;
        best[next] = {delay, candidate.path};
        best[next].path.push_back(index);
      }
    }
    frontier.clear();
    for (size_t region = 0; region < region_count_; ++region) {
      if (best[region].path.size() == hop_count && best[region].delay < best[to].delay &&
          (limits.allows_drained_transit || has_live_relay_[region])) {
        frontier.emplace_back(region, best[region]);
      }
    }
  }
  return best[to].path;
}

std::optional<LinkBudget::PathLimits> LinkBudget::choose_path_limits(const AudioDemand& demand) const {
  if (links_[demand.from * region_count_ + demand.to].is_usable)
    return PathLimits{kCutLinkDelays.front(), kMaxPathDelay, false};
  // Regions that have only a longer path still load its links.
  for (const int scale : {1, 2}) {
    for (const Duration delay : kCutLinkDelays) {
      const PathLimits limits{scale * delay, scale * kMaxPathDelay};
      if (!find_path(demand.from, demand.to, -kUnlimited, limits).empty()) return limits;
    }
  }
  return std::nullopt;
}

void LinkBudget::add_reserved_rate(const Path& path, double kbit_s) {
  for (uint32_t index : path) links_[index].reserved_kbit_s += kbit_s;
}

void LinkBudget::route_existing_demand(const AudioDemand& demand) {
  const std::optional<PathLimits> limits = choose_path_limits(demand);
  if (!limits) return;
  double remaining_kbit_s = demand.kbit_s;
  for (int path_count = 0; path_count < kMaxPathsPerDemand && remaining_kbit_s > 0; ++path_count) {
    const Path path = find_path(demand.from, demand.to, 1, *limits);
    if (path.empty()) return;
    double kbit_s = remaining_kbit_s;
    for (uint32_t index : path) kbit_s = std::min(kbit_s, links_[index].get_headroom_kbit_s());
    add_reserved_rate(path, kbit_s);
    remaining_kbit_s -= kbit_s;
  }
}

}  // namespace wovenline
