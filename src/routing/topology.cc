#include "routing/topology.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "common/random.h"

namespace wovenline {
namespace {

// A caller's candidates outside its region span several regions, in case the nearest one fails too.
constexpr size_t kCandidatesPerOtherRegion = 1;
// The caller's next network may have only the address family that its present link does not use.
constexpr size_t kCandidatesOfOtherFamily = 2;

// Replaces the last ranks of chosen that do not match with the first others below rank_count that do, until min_count
// match. chosen is ascending, before and after.
void require_ranks(std::vector<size_t>& chosen, size_t rank_count, size_t min_count,
                   const std::function<bool(size_t)>& matches) {
  size_t match_count = std::ranges::count_if(chosen, matches);
  for (size_t rank = 0; rank < rank_count && match_count < std::min(min_count, chosen.size()); ++rank) {
    if (!matches(rank) || std::ranges::count(chosen, rank) > 0) continue;
    *std::find_if_not(chosen.rbegin(), chosen.rend(), matches) = rank;
    ++match_count;
  }
  std::ranges::sort(chosen);
}

}  // namespace

Topology::Topology(std::shared_ptr<const Directory> directory, AdvertTable adverts, NodeSet reachable,
                   std::shared_ptr<const TrafficPolicy> policy)
    : directory_(std::move(directory)),
      adverts_(std::move(adverts)),
      reachable_(std::move(reachable)),
      policy_(std::move(policy)) {
  if (policy_) policy_costs_ = PolicyCosts(*policy_, *directory_);
}

std::shared_ptr<const Topology> Topology::copy_without_policy() const {
  AdvertTable adverts = adverts_;
  for (std::shared_ptr<const Advert>& advert : adverts) {
    if (!is_drained_by_policy(*advert)) continue;
    auto undrained = std::make_shared<Advert>(*advert);
    undrained->header.draining = false;
    advert = std::move(undrained);
  }
  return std::make_shared<const Topology>(directory_, std::move(adverts), reachable_);
}

const RelayContact* Topology::find_contact(RelayId relay) const {
  const NodeIndex node = directory_->find_node(relay);
  return node == kNoNode ? nullptr : adverts_[node]->contact.get();
}

Duration Topology::get_region_delay(RelayId from, RelayId to) const {
  const RegionSlot from_region = get_directory().find_region(from);
  const RegionSlot to_region = get_directory().find_region(to);
  const RegionPairState& links = get_region_graph().get_link(from_region, to_region);
  return from_region == to_region || links.usable_link_count == 0 ? 0us : from_milliseconds(links.min_delay_ms);
}

float Topology::get_region_loss_percent(RelayId from, RelayId to) const {
  const RegionSlot from_region = get_directory().find_region(from);
  const RegionSlot to_region = get_directory().find_region(to);
  return from_region == to_region ? 0 : get_region_graph().get_link(from_region, to_region).get_loss_percent();
}

bool Topology::crosses_full_region_pair(const Route& route) const {
  return std::adjacent_find(route.begin(), route.end(), [&](RelayId from, RelayId to) {
           const RegionSlot from_region = directory_->find_region(from);
           const RegionSlot to_region = directory_->find_region(to);
           return from_region != to_region && get_region_graph().get_link(from_region, to_region).is_full;
         }) != route.end();
}

bool Topology::is_live(RelayId relay) const {
  const NodeIndex node = directory_->find_node(relay);
  return node != kNoNode && reachable_[node];
}

const LinkAdvert* Topology::find_link(RelayId origin, RelayId neighbour) const {
  const NodeIndex node = directory_->find_node(origin);
  return node == kNoNode ? nullptr : adverts_[node]->find_link(neighbour);
}

const RegionGraph& Topology::get_region_graph() const {
  std::call_once(region_graph_flag_, [this] {
    auto graph = std::make_unique<RegionGraph>(directory_->region_names.size());
    for (size_t node = 0; node < adverts_.size(); ++node) {
      if (reachable_[node]) graph->add_advert(*directory_, *adverts_[node]);
    }
    region_graph_ = std::move(graph);
  });
  return *region_graph_;
}

// The delay of the shortest direct link from region to each region. It reads the last adverts of dead relays too,
// because the callers of a dead region need it most. An unknown region is taken to be the owner's.
std::vector<float> Topology::measure_region_delays(const std::string& region) const {
  const auto& names = directory_->region_names;
  const auto name = std::find(names.begin() + 1, names.end(), region);
  const size_t source = name == names.end() ? directory_->nodes[0].region : name - names.begin();
  std::vector<float> delays(names.size(), kInfiniteCost);
  for (size_t node = 0; node < adverts_.size(); ++node) {
    if (directory_->nodes[node].region != source) continue;
    for (const VersionedLink& link : adverts_[node]->links) {
      const NodeIndex neighbour = directory_->find_node(link.state.neighbour);
      if (neighbour == kNoNode) continue;
      float& delay = delays[directory_->nodes[neighbour].region];
      delay = std::min(delay, decode_delay_ms(link.state.delay_code));
    }
  }
  delays[source] = -1;
  return delays;
}

std::vector<RelayContact> Topology::list_attachment_candidates(const std::string& region, uint64_t hash, size_t count,
                                                               bool uses_ipv4) const {
  const std::vector<float> delays = measure_region_delays(region);
  std::vector<bool> is_region_reachable(delays.size());
  for (size_t node = 0; node < adverts_.size(); ++node) {
    if (reachable_[node]) is_region_reachable[directory_->nodes[node].region] = true;
  }
  std::vector<std::tuple<float, uint64_t, NodeIndex>> ranking;
  for (size_t node = 0; node < adverts_.size(); ++node) {
    const Advert& advert = *adverts_[node];
    if (!advert.contact || (advert.header.draining && !is_drained_by_policy(advert))) continue;
    const DirectoryEntry& entry = directory_->nodes[node];
    // A caller may reach a region that no trunk reaches.
    if (!reachable_[node] && is_region_reachable[entry.region]) continue;
    ranking.emplace_back(advert.header.draining ? kInfiniteCost : delays[entry.region], combine_hashes(hash, entry.id),
                         node);
  }
  std::sort(ranking.begin(), ranking.end());

  // Each region first gets a quota; what is left of count is then filled in the same order.
  std::vector<size_t> region_counts(delays.size());
  std::vector<size_t> chosen;
  std::vector<size_t> skipped;
  for (size_t rank = 0; rank < ranking.size() && chosen.size() < count; ++rank) {
    const auto [delay, score, node] = ranking[rank];
    const size_t quota = delay < 0 ? std::max<size_t>(count / 2, count > 2 ? 2 : 1) : kCandidatesPerOtherRegion;
    const bool is_chosen = !adverts_[node]->header.draining && region_counts[directory_->nodes[node].region]++ < quota;
    (is_chosen ? chosen : skipped).push_back(rank);
  }
  skipped.resize(std::min(skipped.size(), count - chosen.size()));
  chosen.insert(chosen.end(), skipped.begin(), skipped.end());
  std::sort(chosen.begin(), chosen.end());
  const auto require_family = [&](bool is_ipv4, size_t min_count) {
    require_ranks(chosen, ranking.size(), min_count,
                  [&](size_t rank) { return adverts_[std::get<2>(ranking[rank])]->contact->has_family(is_ipv4); });
  };
  require_family(!uses_ipv4, kCandidatesOfOtherFamily);
  // A call may have no path in time but through its own region, even if the policy drains that.
  require_ranks(chosen, ranking.size(), AttachmentList::kCapacity,
                [&](size_t rank) { return delays[directory_->nodes[std::get<2>(ranking[rank])].region] < 0; });
  require_family(uses_ipv4, AttachmentList::kCapacity);

  std::vector<RelayContact> contacts;
  contacts.reserve(chosen.size());
  for (size_t rank : chosen) contacts.push_back(*adverts_[std::get<2>(ranking[rank])]->contact);
  return contacts;
}

std::vector<RelayId> Topology::list_rendezvous_relays(uint64_t key, size_t count) const {
  std::vector<std::pair<uint64_t, RelayId>> ranking;
  for (size_t node = 0; node < adverts_.size(); ++node) {
    const RelayId relay = directory_->nodes[node].id;
    if (reachable_[node]) ranking.emplace_back(combine_hashes(key, relay), relay);
  }
  std::vector<RelayId> relays(std::min(count, ranking.size()));
  std::partial_sort(ranking.begin(), ranking.begin() + relays.size(), ranking.end(), std::greater());
  for (size_t rank = 0; rank < relays.size(); ++rank) relays[rank] = ranking[rank].second;
  return relays;
}

}  // namespace wovenline
