#include "runtime/control/supervisor/restart_plan.h"

#include <fmt/format.h>

namespace wovenline {
namespace {

size_t get_quorum_size(const RaftDiskState& disk) { return disk.voters.size() / 2 + 1; }
bool is_voter(const RaftDiskState& disk) { return disk.voters.contains(disk.member_id); }

std::pair<uint64_t, uint64_t> get_log_position(const NodeDisk& disk) {
  return disk.state ? std::pair(disk.state->last_term, disk.state->last_index) : std::pair<uint64_t, uint64_t>();
}

RestartPlan plan_from_intact_disks(std::vector<NodeDisk> disks) {
  std::erase_if(disks, [](const NodeDisk& disk) { return !disk.state || !disk.damage.empty(); });
  if (disks.empty()) return {.problem = "no node has usable data"};
  for (const NodeDisk& disk : disks) {
    if (disk.state->cluster_id == disks.front().state->cluster_id) continue;
    return {.problem = fmt::format("the disks of {} and {} belong to different clusters", disks.front().node_name,
                                   disk.node_name)};
  }
  std::stable_sort(disks.begin(), disks.end(), [](const NodeDisk& first, const NodeDisk& second) {
    return get_log_position(first) > get_log_position(second);
  });
  // A learner cannot be elected, and holds no committed entry that the voters do not also hold.
  const auto newest =
      std::find_if(disks.begin(), disks.end(), [](const NodeDisk& disk) { return is_voter(*disk.state); });
  if (newest == disks.end()) return {.problem = "no disk belongs to a voting member"};

  RestartPlan plan{.starter_names = {newest->node_name}, .newest_disk = *newest->state};
  const std::set<MemberId>& voters = plan.newest_disk.voters;
  std::set<MemberId> usable{plan.newest_disk.member_id};
  std::vector<const NodeDisk*> others;
  for (const NodeDisk& disk : disks) {
    if (!voters.contains(disk.state->member_id) || !usable.insert(disk.state->member_id).second) continue;
    if (others.size() + 1 < get_quorum_size(plan.newest_disk)) others.push_back(&disk);
  }
  // Every committed entry is on more than half of the voters, so any half of them includes a copy.
  if (usable.size() * 2 < voters.size()) {
    plan.problem = fmt::format("only {} of {} voting members still have their data", usable.size(), voters.size());
  }
  // A disk with an older, smaller voter set could win an election without the newest disk's vote. Empty, it cannot.
  std::set<MemberId> other_starters = voters;
  other_starters.erase(plan.newest_disk.member_id);
  for (const NodeDisk* disk : others) {
    const size_t possible_votes = std::count_if(disk->state->voters.begin(), disk->state->voters.end(),
                                                [&](MemberId id) { return other_starters.contains(id); });
    const size_t vote_count = std::min(possible_votes, get_quorum_size(plan.newest_disk) - 1);
    if (!is_voter(*disk->state) || vote_count < get_quorum_size(*disk->state))
      plan.starter_names.push_back(disk->node_name);
  }
  plan.empty_starter_count = get_quorum_size(plan.newest_disk) - plan.starter_names.size();
  return plan;
}

}  // namespace

RestartPlan plan_restart(const std::vector<NodeDisk>& disks) {
  if (std::ranges::none_of(disks, [](const NodeDisk& disk) { return disk.state || !disk.damage.empty(); }))
    return {.problem = "no node has data; create the cluster with 'wovenline control bootstrap'"};
  RestartPlan plan = plan_from_intact_disks(disks);
  std::string damages;
  for (const NodeDisk& disk : disks) {
    if (disk.damage.empty()) continue;
    damages += fmt::format("; {}: {}", disk.node_name, disk.damage);
    if (plan.problem.empty() && disk.state && disk.state->commit_index > plan.newest_disk.last_index)
      plan.problem = fmt::format("only the damaged disk of {} has the committed entry {}", disk.node_name,
                                 disk.state->commit_index);
  }
  if (!plan.problem.empty()) plan.problem += damages;
  return plan;
}

}  // namespace wovenline
