#include "control/link_budget.h"

#include <algorithm>
#include <limits>

namespace wovenline {
namespace {

constexpr double kUnlimited = std::numeric_limits<double>::infinity();
// A longer path leaves too little of the deadline for both access links.
constexpr Duration kMaxPathDelay = 300ms;
// Bounds the work for one pair of regions; routing splits over fewer paths than this.
constexpr int kMaxPathsPerDemand = 8;

}  // namespace

LinkBudget::LinkBudget(const RegionMap& map, const Reservations& reservations, std::span<const AudioLimit> limits)
    : region_count_(map.get_regions().size()) {
  for (size_t from = 0; from < region_count_; ++from) {
    for (size_t to = 0; to < region_count_; ++to) {
      const MeshLink& link = map.get_link(from, to);
      // Callers of a region without live relays cross a link that no trunk measures.
      const bool usable = link.measurement.usable ||
                          map.get_regions()[from].live_relays.empty() != map.get_regions()[to].live_relays.empty();
      links_.push_back({.delay = usable ? link.delay : std::nullopt,
                        .limit_kbit_s = from == to ? kUnlimited : limits[links_.size()].get_kbit_s(),
                        .has_trunks = link.measurement.usable});
    }
  }
  refused_kbit_s_.assign(links_.size(), kUnlimited);

  std::vector<int64_t> reserved_kbit_s(links_.size());
  const auto find_region = [&](Reservations::Endpoint endpoint) {
    return endpoint.relay != kNoRelay ? map.find_region_of_relay(endpoint.relay)
                                      : map.find_region(endpoint.caller_region);
  };
  reservations.visit_audio_rates([&](Reservations::Endpoint source, Reservations::Endpoint target, int64_t kbit_s) {
    const std::optional<RegionIndex> from = find_region(source);
    const std::optional<RegionIndex> to = find_region(target);
    if (from && to && from != to) reserved_kbit_s[*from * region_count_ + *to] += kbit_s;
  });
  // Every pair has first claim on its direct link; what remains takes detours.
  std::vector<AudioDemand> remaining;
  for (size_t index = 0; index < links_.size(); ++index) {
    const double direct =
        links_[index].delay ? std::min<double>(reserved_kbit_s[index], links_[index].limit_kbit_s) : 0;
    links_[index].reserved_kbit_s = direct;
    if (direct < reserved_kbit_s[index]) {
      remaining.push_back({static_cast<RegionIndex>(index / region_count_),
                           static_cast<RegionIndex>(index % region_count_), reserved_kbit_s[index] - direct});
    }
  }
  for (const AudioDemand& demand : remaining) route_existing_demand(demand);
}

std::optional<AudioDemand> LinkBudget::reserve_audio(std::span<const AudioDemand> demands) {
  std::vector<std::pair<Path, double>> reserved;
  for (const AudioDemand& demand : demands) {
    if (demand.from == demand.to || demand.kbit_s <= 0) continue;
    const uint32_t direct = demand.from * region_count_ + demand.to;
    Path path;
    if (links_[direct].delay && links_[direct].get_headroom_kbit_s() >= demand.kbit_s) {
      path = {direct};
    } else if (demand.kbit_s < refused_kbit_s_[direct]) {
      path = find_path(demand.from, demand.to, demand.kbit_s);
      if (path.empty() && find_path(demand.from, demand.to, -kUnlimited).empty()) continue;
    }
    if (path.empty()) {
      refused_kbit_s_[direct] = std::min(refused_kbit_s_[direct], demand.kbit_s);
      for (const auto& [reserved_path, kbit_s] : reserved) add_reserved_rate(reserved_path, -kbit_s);
      return demand;
    }
    add_reserved_rate(path, demand.kbit_s);
    reserved.emplace_back(path, demand.kbit_s);
  }
  return std::nullopt;
}

LinkBudget::Path LinkBudget::find_path(RegionIndex from, RegionIndex to, double min_headroom_kbit_s) const {
  struct Candidate {
    Duration delay = kMaxPathDelay;
    Path path;
  };
  // Bellman-Ford, with one round for each hop.
  std::vector<Candidate> best(region_count_);
  best[from].delay = {};
  std::vector<std::pair<size_t, Candidate>> frontier{{from, best[from]}};
  for (size_t hop_count = 1; hop_count <= Path::kCapacity && !frontier.empty(); ++hop_count) {
    for (const auto& [region, candidate] : frontier) {
      for (size_t next = 0; next < region_count_; ++next) {
        const size_t index = region * region_count_ + next;
        const Link& link = links_[index];
        if (!link.delay || link.get_headroom_kbit_s() < min_headroom_kbit_s ||
            candidate.delay + *link.delay >= best[next].delay)
          continue;
        if (!link.has_trunks && (region != from || next != to)) continue;
        best[next] = {candidate.delay + *link.delay, candidate.path};
        best[next].path.push_back(index);
      }
    }
    frontier.clear();
    for (size_t region = 0; region < region_count_; ++region) {
      if (best[region].path.size() == hop_count && best[region].delay < best[to].delay) {
        frontier.emplace_back(region, best[region]);
      }
    }
  }
  return best[to].path;
}

void LinkBudget::add_reserved_rate(const Path& path, double kbit_s) {
  for (uint32_t index : path) links_[index].reserved_kbit_s += kbit_s;
}

void LinkBudget::route_existing_demand(const AudioDemand& demand) {
  double remaining_kbit_s = demand.kbit_s;
  for (int path_count = 0; path_count < kMaxPathsPerDemand && remaining_kbit_s > 0; ++path_count) {
    const Path path = find_path(demand.from, demand.to, 1);
    if (path.empty()) return;
    double kbit_s = remaining_kbit_s;
    for (uint32_t index : path) kbit_s = std::min(kbit_s, links_[index].get_headroom_kbit_s());
    add_reserved_rate(path, kbit_s);
    remaining_kbit_s -= kbit_s;
  }
}

}  // namespace wovenline
