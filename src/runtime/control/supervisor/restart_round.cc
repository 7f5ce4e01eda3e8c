#include "runtime/control/supervisor/restart_round.h"

#include <future>
#include <thread>

#include "net/clocks.h"

namespace wovenline {
namespace {

using nlohmann::json;

// For etcd to load a database of full size and replay its log.
constexpr Duration kMemberListTimeout = 20s;
constexpr Duration kMemberListInterval = 50ms;

std::vector<json> send_to_each_node(PeerClient& client, const std::vector<ControlNodeAddress>& nodes,
                                    std::string_view command, const json& arguments) {
  std::vector<std::future<json>> results;
  results.reserve(nodes.size());
  for (const ControlNodeAddress& node : nodes)
    results.push_back(std::async(std::launch::async, [&] { return client.send_command(node, command, arguments); }));
  std::vector<json> replies;
  replies.reserve(nodes.size());
  for (std::future<json>& result : results) replies.push_back(result.get());
  return replies;
}

NodeDisk parse_node_disk(const ControlNodeAddress& node, const json& reply) {
  NodeDisk disk{.node_name = node.name, .damage = reply.value("damage", ""), .peer_url = node.etcd_peer_url};
  if (reply.contains("disk")) disk.state = reply["disk"].get<RaftDiskState>();
  return disk;
}

}  // namespace

bool has_failed_starter(const RestartPlan& plan, const std::vector<NodeStatus>& statuses) {
  return is_ledger_unreadable(statuses) || std::ranges::any_of(statuses, [&](const NodeStatus& status) {
           return status.member && !status.member->disk_damage.empty() &&
                  std::ranges::count(plan.starter_names, status.node.name) > 0;
         });
}

std::vector<NodeDisk> inspect_disks(PeerClient& client, const std::vector<ControlNodeAddress>& nodes) {
  std::vector<NodeDisk> disks;
  std::ranges::transform(nodes, send_to_each_node(client, nodes, "inspect", json::object()), std::back_inserter(disks),
                         parse_node_disk);
  return disks;
}

RestartRound::RestartRound(PeerClient& client, std::vector<ControlNodeAddress> nodes, RoundOrigin origin,
                           const std::set<std::string>& empty_node_names)
    : client_(client), nodes_(std::move(nodes)) {
  const json arguments{{"is_operator", origin == RoundOrigin::kOperator},
                       {"peer_urls", client_.get_peer_urls()},
                       {"empty_nodes", empty_node_names}};
  for (const json& reply : send_to_each_node(client_, nodes_, "stop", arguments)) {
    tokens_.push_back(reply.at("token"));
    disks_.push_back(parse_node_disk(nodes_[disks_.size()], reply));
  }
}

void RestartRound::start_member(const std::string& node_name, const StartOrder& order) {
  const size_t index = get_node_index(node_name);
  client_.send_command(nodes_[index], "start", {{"token", tokens_[index]}, {"order", order}});
}

void RestartRound::execute_plan(const RestartPlan& plan, int timeout_factor) {
  const StartMode mode = plan.starts_alone ? StartMode::kAlone : StartMode::kFromDisk;
  for (const std::string& name : plan.starter_names)
    start_member(name, {.mode = mode, .timeout_factor = timeout_factor});
  if (plan.empty_starter_count == 0) return;

  const std::vector<EtcdMember> members = wait_for_members(plan);
  std::vector<const NodeDisk*> candidates;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const bool is_voter = std::any_of(members.begin(), members.end(), [&](const EtcdMember& member) {
      return !member.is_learner && member.peer_url == nodes_[index].etcd_peer_url;
    });
    if (is_voter && std::count(plan.starter_names.begin(), plan.starter_names.end(), nodes_[index].name) == 0) {
      candidates.push_back(&disks_[index]);
    }
  }
  if (candidates.size() < plan.empty_starter_count)
    throw ClusterError("too few of the voting members' nodes are present");
  std::stable_partition(candidates.begin(), candidates.end(), [](const NodeDisk* disk) { return !disk->state; });
  candidates.resize(plan.empty_starter_count);
  for (const NodeDisk* disk : candidates)
    start_member(disk->node_name, {.mode = StartMode::kEmpty, .members = members, .timeout_factor = timeout_factor});
}

size_t RestartRound::get_node_index(const std::string& node_name) const {
  return std::find_if(nodes_.begin(), nodes_.end(), [&](const auto& node) { return node.name == node_name; }) -
         nodes_.begin();
}

// While etcd replays its log, it lists earlier members.
std::vector<EtcdMember> RestartRound::wait_for_members(const RestartPlan& plan) {
  std::string problem = "its voters differ from those on its disk";
  for (const Instant deadline = read_monotonic_clock() + kMemberListTimeout; read_monotonic_clock() < deadline;) {
    try {
      std::vector<EtcdMember> members = client_.fetch_etcd_members(nodes_[get_node_index(plan.starter_names.front())]);
      std::set<MemberId> voters;
      for (const EtcdMember& member : members) {
        if (!member.is_learner) voters.insert(member.id);
      }
      if (voters == plan.newest_disk.voters) return members;
    } catch (const ClusterError& error) {
      problem = error.what();
      if (has_failed_starter(plan, client_.fetch_statuses())) break;
    }
    std::this_thread::sleep_for(kMemberListInterval);
  }
  throw ClusterError("the member with the newest disk did not start: " + problem);
}

}  // namespace wovenline
