#include "runtime/control/supervisor/restart_plan.h"

#include <fmt/format.h>

namespace wovenline {
namespace {

size_t get_quorum_size(const RaftDiskState& disk) { return disk.voters.size() / 2 + 1; }
bool is_voter(const RaftDiskState& disk) { return disk.voters.contains(disk.member_id); }
// A learner holds no committed entry that the voters do not also hold, unless its log has its promotion.
bool may_have_voted(const NodeDisk& disk) {
  return is_voter(*disk.state) || disk.state->last_voters.contains(disk.state->member_id);
}

// False if the other members would dial this disk's member at another node's address, or if its log does not lead to
// its database.
bool can_start_in_quorum(const NodeDisk& disk) {
  const RaftDiskState& state = *disk.state;
  const auto url = state.peer_urls.find(state.member_id);
  return (url == state.peer_urls.end() || url->second == disk.peer_url) && state.database_index <= state.last_index &&
         !state.is_sole_start_pending;
}

bool can_lead_quorum(const NodeDisk& disk) { return is_voter(*disk.state) && can_start_in_quorum(disk); }

std::pair<uint64_t, uint64_t> get_log_position(const NodeDisk& disk) {
  return {disk.state->last_term, disk.state->last_index};
}

// A database that is ahead of the newest consistent disk's log has more revisions than that log can add to that disk's
// database. If it has not, its index is wrong.
void mark_wrong_database_indexes(std::vector<NodeDisk>& disks) {
  const NodeDisk* reference = nullptr;
  for (const NodeDisk& disk : disks) {
    if (!disk.state || !disk.damage.empty() || disk.state->database_index > disk.state->last_index) continue;
    if (may_have_voted(disk) && (reference == nullptr || get_log_position(disk) > get_log_position(*reference)))
      reference = &disk;
  }
  if (reference == nullptr) return;
  const RaftDiskState& state = *reference->state;
  for (NodeDisk& disk : disks) {
    if (disk.state && disk.damage.empty() &&
        disk.state->database_index > std::max(state.last_index, disk.state->last_index) &&
        disk.state->database_revision <= state.database_revision + (state.last_index - state.database_index)) {
      disk.damage = fmt::format("its database has index {}, but only revision {}", disk.state->database_index,
                                disk.state->database_revision);
    }
  }
}

// Every committed entry is on more than half of the voters, so any half of them includes a copy. An empty starter of an
// earlier round has a voter's ID but no entry.
std::string describe_missing_voters(const std::set<MemberId>& voters, const std::vector<NodeDisk>& disks) {
  const size_t usable_count = std::ranges::count_if(voters, [&](MemberId id) {
    return std::ranges::any_of(
        disks, [&](const NodeDisk& disk) { return disk.state->member_id == id && disk.state->last_index > 0; });
  });
  if (usable_count * 2 >= voters.size()) return "";
  return fmt::format("only {} of {} voting members still have their data", usable_count, voters.size());
}

void add_other_starters(const std::vector<NodeDisk>& disks, RestartPlan& plan) {
  const size_t quorum_size = get_quorum_size(plan.newest_disk);
  std::set<MemberId> other_voters = plan.newest_disk.voters;
  other_voters.erase(plan.newest_disk.member_id);
  // The first leader commits a change of the voters.
  const std::set<MemberId>& last_voters = plan.newest_disk.last_voters;
  const bool has_pending_change =
      last_voters.contains(plan.newest_disk.member_id) && last_voters != plan.newest_disk.voters;
  std::set<MemberId> unused_ids = other_voters;
  if (has_pending_change) std::erase_if(unused_ids, [&](MemberId id) { return !last_voters.contains(id); });
  for (const NodeDisk& disk : disks) {
    // A disk with an older, smaller voter set could win an election without the newest disk's vote. Empty, it cannot.
    const size_t possible_votes =
        std::ranges::count_if(disk.state->voters, [&](MemberId id) { return other_voters.contains(id); });
    if (is_voter(*disk.state) && std::min(possible_votes, quorum_size - 1) >= get_quorum_size(*disk.state)) continue;
    if (plan.starter_names.size() < quorum_size && can_start_in_quorum(disk) &&
        unused_ids.erase(disk.state->member_id) > 0)
      plan.starter_names.push_back(disk.node_name);
  }
  plan.empty_starter_count = quorum_size - plan.starter_names.size();
  if (has_pending_change && (plan.empty_starter_count > 0 || plan.starter_names.size() <= last_voters.size() / 2))
    plan.start_alone();
}

RestartPlan plan_from_intact_disks(std::vector<NodeDisk> disks) {
  std::erase_if(disks, [](const NodeDisk& disk) { return !disk.state || !disk.damage.empty(); });
  if (disks.empty()) return {.problem = "no node has usable data"};
  for (const NodeDisk& disk : disks) {
    if (disk.state->cluster_id == disks.front().state->cluster_id) continue;
    return {.problem = fmt::format("the disks of {} and {} belong to different clusters", disks.front().node_name,
                                   disk.node_name)};
  }
  std::ranges::stable_sort(disks, std::greater(), get_log_position);
  std::ranges::stable_sort(disks, {}, &NodeDisk::failed_start_count);
  const NodeDisk& newest = *std::ranges::max_element(disks, {}, [](const NodeDisk& disk) {
    return std::tuple(may_have_voted(disk), get_log_position(disk), can_lead_quorum(disk));
  });
  if (!may_have_voted(newest)) return {.problem = "no disk belongs to a voting member"};

  const auto is_ahead_of_all_logs = [&](const NodeDisk& disk) {
    return may_have_voted(disk) && disk.state->database_index > newest.state->last_index;
  };
  const NodeDisk& newest_database = *std::ranges::max_element(disks, {}, [&](const NodeDisk& disk) {
    return std::pair(is_ahead_of_all_logs(disk), disk.state->database_revision);
  });
  if (is_ahead_of_all_logs(newest_database)) {
    return {.starter_names = {newest_database.node_name},
            .starts_alone = true,
            .newest_disk = *newest_database.state,
            .problem = fmt::format("the database of {} has entry {}, but the logs end at {}, so the disks are copies "
                                   "of running nodes",
                                   newest_database.node_name, newest_database.state->database_index,
                                   newest.state->last_index)};
  }
  RestartPlan plan{.starter_names = {newest.node_name},
                   .starts_alone = !can_lead_quorum(newest),
                   .newest_disk = *newest.state,
                   .problem = describe_missing_voters(newest.state->voters, disks)};
  if (plan.problem.empty()) plan.problem = describe_missing_voters(newest.state->last_voters, disks);
  if (!plan.starts_alone) add_other_starters(disks, plan);
  return plan;
}

// The round has not stopped such a voter. If it runs, an election does not need the vote of the newest disk.
bool has_voter_outside_round(const RaftDiskState& state, const std::vector<NodeDisk>& disks) {
  return std::ranges::any_of(state.peer_urls, [&](const auto& member) {
    return (state.voters.contains(member.first) || state.last_voters.contains(member.first)) &&
           std::ranges::count(disks, member.second, &NodeDisk::peer_url) == 0;
  });
}

}  // namespace

void RestartPlan::start_alone() {
  starter_names.resize(1);
  empty_starter_count = 0;
  starts_alone = true;
}

RestartPlan plan_restart(std::vector<NodeDisk> disks) {
  mark_wrong_database_indexes(disks);
  RestartPlan plan = plan_from_intact_disks(disks);
  if (!plan.problem.empty() && std::ranges::none_of(disks, &NodeDisk::may_have_ledger))
    return {.problem = "no node has data; create the cluster with 'wovenline control bootstrap'"};
  for (const NodeDisk& disk : disks) {
    if (std::ranges::count(plan.starter_names, disk.node_name) > 0 && has_voter_outside_round(*disk.state, disks))
      plan.start_alone();
  }
  std::string damages;
  for (const NodeDisk& disk : disks) {
    if (disk.damage.empty()) continue;
    damages += fmt::format("; {}: {}", disk.node_name, disk.damage);
    if (plan.problem.empty() && disk.state && disk.state->get_quorum_commit_index() > plan.newest_disk.last_index)
      plan.problem = fmt::format("only the damaged disk of {} has the committed entry {}", disk.node_name,
                                 disk.state->get_quorum_commit_index());
  }
  if (!plan.problem.empty()) plan.problem += damages;
  return plan;
}

}  // namespace wovenline
