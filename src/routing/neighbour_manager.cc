#include "routing/neighbour_manager.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

constexpr Duration kReviewInterval = 1s;
// Joins the members that a new relay learns in its first seconds into few plans.
constexpr Duration kMemberChangeDelay = 200ms;
// After this long, the peers of a dead relay get a substitute. A restart or a short partition changes no trunk.
constexpr Duration kSubstitutionDelay = 15s;
// A trial covers a few handshake attempts over the longest link.
constexpr Duration kTrialDuration = 1500ms;
// An established trunk outside the plan is kept this long after it was last needed.
constexpr Duration kIdleTrunkDuration = 20s;
constexpr Duration kRoundInterval = 150ms;
// Three rounds, which start within promise 3's second, try every relay of a mesh of 320.
constexpr size_t kTrialsPerRound = 96;
constexpr size_t kTrialsPerDelegatedRound = 16;
constexpr size_t kMaxTrialCount = 288;
// The relays of a region lose their paths together, so they share this many trials, which return in kTrialRefillTime.
constexpr double kRegionTrialCount = 1200;
constexpr double kMinRelayTrialCount = 16;
constexpr Duration kTrialRefillTime = 10s;
// A live destination lacks a route only because of the hop limit, or until the next search.
constexpr size_t kTrialsPerRoundWhileLive = 3;
constexpr size_t kMaxSearchCount = 64;
// A dead region looks like a partition to every other relay, and accepts all their current trials when it returns. So
// a relay with more adjacent regions than this, which probably all do the same, skips reviews. Its rate falls with
// the square of their number, because start_minority_trials bridges a real partition.
constexpr double kMaxFullRateRegionCount = 2;
constexpr size_t kPartitionTrialsPerReview = 2;
constexpr Duration kPartitionRetryInterval = 10s;
// The relays of a region that has lost the majority share this many trials per review, up to a limit for each that
// keeps its hellos under about 400 kbit/s.
constexpr size_t kRegionMinorityTrialsPerReview = 256;
constexpr size_t kMaxMinorityTrialsPerReview = 32;

const Advert& get_own_advert(const Topology& topology) { return topology.get_advert(0); }

// The regions that the owner has a usable trunk to, which can include its own.
RegionSet find_adjacent_regions(const Topology& topology) {
  RegionSet regions;
  for (const VersionedLink& link : get_own_advert(topology).links) {
    if (link.state.usable) regions.set(topology.get_directory().find_region(link.state.neighbour));
  }
  return regions;
}

// The relays in regions that the owner has a trunk to, through which a route to destination fits kMaxRouteLength.
NodeSet find_shortcut_relays(const Topology& topology, NodeIndex destination) {
  const Directory& directory = topology.get_directory();
  const RegionSet adjacent_regions = find_adjacent_regions(topology);
  NodeSet visited(directory.nodes.size());
  NodeSet shortcuts(directory.nodes.size());
  std::vector<NodeIndex> level{destination};
  for (size_t route_length = 3; route_length <= kMaxRouteLength; ++route_length) {
    for (const NodeIndex node : std::exchange(level, {})) {
      for (const VersionedLink& link : topology.get_advert(node).links) {
        const NodeIndex next = directory.find_node(link.state.neighbour);
        if (!link.state.usable || next == kNoNode || visited.test_set(next)) continue;
        level.push_back(next);
        shortcuts[next] = adjacent_regions[directory.nodes[next].region];
      }
    }
  }
  // If the owner is within the limit itself, the length is not what the route lacks.
  return visited[0] ? shortcuts.reset() : shortcuts;
}

}  // namespace

NeighbourManager::NeighbourManager(const LinkStateDatabase& database, Instant now, uint64_t seed)
    : database_(database), random_(seed), next_review_time_(now), next_timeout_(now) {}

bool NeighbourManager::request_path(Instant now, RelayId destination, bool is_delegated) {
  if (searches_.size() >= kMaxSearchCount && !searches_.contains(destination)) return false;
  PathSearchState& search = searches_[destination];
  if (now < search.next_round_time) return false;
  search.next_round_time = now + kRoundInterval;
  search.is_round_due = true;
  search.is_delegated = is_delegated;
  next_timeout_ = now;
  return true;
}

bool NeighbourManager::is_outside_plan(RelayId neighbour) const {
  return !std::ranges::binary_search(planned_, neighbour) &&
         std::ranges::find(planned_members_, neighbour, &DirectoryEntry::id) != planned_members_.end() &&
         database_.find_advert(neighbour) != nullptr;
}

void NeighbourManager::notify_members_changed(Instant now) {
  next_review_time_ = std::min(next_review_time_, now + kMemberChangeDelay);
  next_timeout_ = std::min(next_timeout_, next_review_time_);
}

// Dead relays stay in the plan, so they are dialled until they return or expire.
void NeighbourManager::update_plan(Instant now, const Topology& topology) {
  const Directory& directory = topology.get_directory();
  std::map<RelayId, Instant> failure_times;
  std::vector<RelayId> absent_relays;
  for (const DirectoryEntry& entry : directory.nodes) {
    if (topology.is_live(entry.id)) continue;
    const Instant failure_time = failure_times_.try_emplace(entry.id, now).first->second;
    failure_times.emplace(entry.id, failure_time);
    if (now - failure_time >= kSubstitutionDelay) absent_relays.push_back(entry.id);
  }
  failure_times_ = std::move(failure_times);
  std::sort(absent_relays.begin(), absent_relays.end());
  if (directory.nodes == planned_members_ && absent_relays == planned_absent_relays_) return;

  std::vector<PlanMember> members;
  for (const DirectoryEntry& entry : directory.nodes) {
    if (const RelayContact* contact = topology.find_contact(entry.id)) {
      members.push_back({entry.id, contact->region, entry.plane});
    }
  }
  const RelayId self = directory.nodes[0].id;
  std::vector<RelayId> planned = plan_neighbours(members, self);
  if (!absent_relays.empty()) {
    std::erase_if(members, [&](const auto& item) {
      return std::binary_search(absent_relays.begin(), absent_relays.end(), item.id);
    });
    for (RelayId substitute : plan_neighbours(members, self)) planned.push_back(substitute);
    std::sort(planned.begin(), planned.end());
  }
  // A trunk that leaves the plan becomes a trial, so it stays while it carries media.
  for (RelayId neighbour : planned_) trials_.emplace(neighbour, now + kTrialDuration);
  for (RelayId neighbour : planned) trials_.erase(neighbour);
  planned_ = std::move(planned);
  planned_members_ = directory.nodes;
  planned_absent_relays_ = std::move(absent_relays);
}

bool NeighbourManager::can_start_trial(const Topology& topology, RelayId relay) const {
  const LinkAdvert* link = get_own_advert(topology).find_link(relay);
  return relay != get_own_advert(topology).header.origin && topology.find_contact(relay) != nullptr &&
         (link == nullptr || !link->usable) && !std::binary_search(planned_.begin(), planned_.end(), relay) &&
         !trials_.contains(relay);
}

// Tries the destination, its region and its plane, then the other relays.
void NeighbourManager::start_trials(Instant now, const Topology& topology, RelayId destination,
                                    PathSearchState& search) {
  const Directory& directory = topology.get_directory();
  const NodeIndex node = directory.find_node(destination);
  if (node == kNoNode) return;
  const DirectoryEntry& target = directory.nodes[node];
  // A relay that the majority cannot reach is dead or cut off, and more trunks within the majority cannot change that.
  const bool is_target_isolated = !topology.is_live(destination) && 2 * failure_times_.size() < directory.nodes.size();
  const NodeSet shortcuts =
      topology.is_live(destination) ? find_shortcut_relays(topology, node) : NodeSet(directory.nodes.size());
  std::vector<std::tuple<int, uint64_t, RelayId>> ranking;
  for (const DirectoryEntry& entry : directory.nodes) {
    const bool is_shortcut = !search.is_delegated && shortcuts[directory.find_node(entry.id)];
    const int tier = entry.id == destination         ? -1
                     : is_shortcut                   ? 0
                     : entry.region == target.region ? 1
                     : entry.plane == target.plane   ? 2
                                                     : 3;
    if ((is_target_isolated && topology.is_live(entry.id)) || (search.is_delegated && tier > 1)) continue;
    if (!search.tried.contains(entry.id)) ranking.emplace_back(tier, random_(), entry.id);
  }
  if (ranking.empty()) search.tried.clear();
  std::sort(ranking.begin(), ranking.end());
  size_t remaining_count = search.is_delegated ? kTrialsPerDelegatedRound : kTrialsPerRound;
  if (topology.is_live(destination)) remaining_count = kTrialsPerRoundWhileLive;
  const double depth = std::max(kRegionTrialCount / directory.count_own_region_relays(), kMinRelayTrialCount);
  for (const auto& [tier, order, relay] : ranking) {
    if (remaining_count == 0 || trials_.size() >= kMaxTrialCount) break;
    if (can_start_trial(topology, relay)) {
      if (!trial_budget_.take_tokens(now, 1, depth / to_seconds(kTrialRefillTime), depth)) break;
      trials_.emplace(relay, now + kTrialDuration);
      --remaining_count;
    }
    search.tried.insert(relay);
  }
}

// Tries once each unreachable relay in a region whose planned trunk has failed. Later, and where the planned trunk has
// never worked, it tries one at random per kPartitionRetryInterval.
void NeighbourManager::start_partition_trials(Instant now, const Topology& topology) {
  const Directory& directory = topology.get_directory();
  std::erase_if(tried_unreachable_relays_, [&](RelayId relay) { return !failure_times_.contains(relay); });
  if (failure_times_.empty()) return;
  const double region_ratio = find_adjacent_regions(topology).count() / kMaxFullRateRegionCount;
  if (random_.draw_fraction() * region_ratio * region_ratio > 1) return;
  RegionSet unreachable_regions;
  RegionSet cut_regions;
  for (RelayId neighbour : planned_) {
    if (topology.is_live(neighbour)) continue;
    unreachable_regions.set(directory.find_region(neighbour));
    if (get_own_advert(topology).find_link(neighbour) != nullptr) cut_regions.set(directory.find_region(neighbour));
  }
  std::vector<RelayId> untried_relays;
  std::vector<RelayId> absent_relays;
  for (const auto& [relay, failure_time] : failure_times_) {
    const RegionSlot region = directory.find_region(relay);
    if (!unreachable_regions[region] || !can_start_trial(topology, relay)) continue;
    if (cut_regions[region] && !tried_unreachable_relays_.contains(relay)) {
      untried_relays.push_back(relay);
    } else if (now - failure_time >= kSubstitutionDelay) {
      absent_relays.push_back(relay);
    }
  }
  const auto start_random_trial = [&](std::vector<RelayId>& relays) {
    if (relays.empty() || trials_.size() >= kMaxTrialCount) return;
    const RelayId relay = relays[random_.draw_below(relays.size())];
    std::erase(relays, relay);
    trials_.emplace(relay, now + kTrialDuration);
    tried_unreachable_relays_.insert(relay);
    next_partition_retry_time_ =
        now + random_.draw_duration(kPartitionRetryInterval / 2, kPartitionRetryInterval * 3 / 2);
  };
  for (size_t count = 0; count < kPartitionTrialsPerReview; ++count) start_random_trial(untried_relays);
  if (now >= next_partition_retry_time_) start_random_trial(absent_relays);
}

// A relay is tried from the review after that of its loss, so a short outage starts no trial. After the first pass, the
// rate is kPartitionTrialsPerReview.
void NeighbourManager::start_minority_trials(Instant now, const Topology& topology) {
  const Directory& directory = topology.get_directory();
  std::erase_if(lost_relays_, [&](const auto& entry) { return !failure_times_.contains(entry.first); });
  if (2 * failure_times_.size() >= directory.nodes.size()) {
    std::vector<std::tuple<Instant, uint64_t, RelayId>> ranking;
    for (const auto& [relay, trial_time] : lost_relays_) {
      if (can_start_trial(topology, relay)) ranking.emplace_back(trial_time, random_(), relay);
    }
    std::ranges::sort(ranking);
    const size_t first_pass_count =
        std::clamp<size_t>(kRegionMinorityTrialsPerReview / directory.count_own_region_relays(),
                           kPartitionTrialsPerReview, kMaxMinorityTrialsPerReview);
    size_t started_count = 0;
    for (const auto& [trial_time, order, relay] : ranking) {
      const size_t max_count = trial_time == kDistantPast ? first_pass_count : kPartitionTrialsPerReview;
      if (started_count++ >= max_count || trials_.size() >= kMaxTrialCount) break;
      trials_.emplace(relay, now + kTrialDuration);
      lost_relays_[relay] = now;
    }
  }
  for (const RelayId relay : std::exchange(live_relays_, {})) {
    if (failure_times_.contains(relay)) lost_relays_.emplace(relay, kDistantPast);
  }
  for (const DirectoryEntry& entry : directory.nodes) {
    if (topology.is_live(entry.id)) live_relays_.push_back(entry.id);
  }
}

void NeighbourManager::expire_trials(Instant now, const Topology& topology) {
  const Directory& directory = topology.get_directory();
  RegionSet planned_regions;
  RegionSet connected_regions;
  for (RelayId neighbour : planned_) {
    const LinkAdvert* link = get_own_advert(topology).find_link(neighbour);
    planned_regions.set(directory.find_region(neighbour));
    if (link != nullptr && link->usable) connected_regions.set(directory.find_region(neighbour));
  }
  for (auto& [neighbour, release_time] : trials_) {
    const LinkAdvert* link = get_own_advert(topology).find_link(neighbour);
    if (link == nullptr) continue;
    // None of several trunks across one cut is a bridge, so their relays would release them all together.
    const RegionSlot region = directory.find_region(neighbour);
    if (link->usable && planned_regions[region] && !connected_regions[region]) {
      connected_regions.set(region);
      release_time = std::max(release_time, now + kTrialDuration);
    }
    if (link->carries_media || (link->usable && now >= release_time && database_.is_bridge(neighbour))) {
      release_time = now + kIdleTrunkDuration;
    }
  }
  std::erase_if(trials_, [&](const auto& trial) { return now >= trial.second; });
  std::erase_if(searches_, [&](const auto& search) { return now - search.second.next_round_time > kTrialDuration; });
}

void NeighbourManager::update_requests(const Topology& topology, RouterOutput& output) {
  for (auto request = requested_.begin(); request != requested_.end();) {
    if (trials_.contains(request->first) || std::binary_search(planned_.begin(), planned_.end(), request->first)) {
      ++request;
    } else {
      output.release_neighbour(request->first);
      request = requested_.erase(request);
    }
  }
  const auto request_neighbour = [&](RelayId neighbour) {
    const RelayContact* contact = topology.find_contact(neighbour);
    if (contact == nullptr || requested_[neighbour] == *contact) return;
    requested_[neighbour] = *contact;
    output.request_neighbour(*contact);
  };
  for (RelayId neighbour : planned_) request_neighbour(neighbour);
  for (const auto& [neighbour, release_time] : trials_) request_neighbour(neighbour);
}

void NeighbourManager::poll(Instant now, const Topology& topology, RouterOutput& output) {
  if (now < next_timeout_) return;
  if (now >= next_review_time_) {
    update_plan(now, topology);
    expire_trials(now, topology);
    start_partition_trials(now, topology);
    start_minority_trials(now, topology);
    next_review_time_ = now + kReviewInterval;
  }
  for (auto& [destination, search] : searches_) {
    if (std::exchange(search.is_round_due, false)) start_trials(now, topology, destination, search);
  }
  update_requests(topology, output);
  next_timeout_ = next_review_time_;
}

}  // namespace wovenline
