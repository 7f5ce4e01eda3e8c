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

const Advert& get_own_advert(const Topology& topology) { return topology.get_advert(0); }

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
  std::vector<std::tuple<int, uint64_t, RelayId>> ranking;
  for (const DirectoryEntry& entry : directory.nodes) {
    const int tier = entry.id == destination         ? 0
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

void NeighbourManager::expire_trials(Instant now, const Topology& topology) {
  for (auto& [neighbour, release_time] : trials_) {
    const LinkAdvert* link = get_own_advert(topology).find_link(neighbour);
    if (link == nullptr) continue;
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
    next_review_time_ = now + kReviewInterval;
  }
  for (auto& [destination, search] : searches_) {
    if (std::exchange(search.is_round_due, false)) start_trials(now, topology, destination, search);
  }
  update_requests(topology, output);
  next_timeout_ = next_review_time_;
}

}  // namespace wovenline
