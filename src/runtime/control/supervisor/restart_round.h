// One attempt to start a cluster that has no quorum: stop every member, compare their disks, start a quorum.
#pragma once

#include "runtime/control/supervisor/etcd_process.h"
#include "runtime/control/supervisor/peer_client.h"
#include "runtime/control/supervisor/restart_plan.h"

namespace wovenline {

// Whether etcd has failed on one of the disks that the plan has started, or none of them has a readable ledger.
bool has_failed_starter(const RestartPlan& plan, const std::vector<NodeStatus>& statuses);

// Reads the disks of nodes without stopping their members. Throws ClusterError.
std::vector<NodeDisk> inspect_disks(PeerClient& client, const std::vector<ControlNodeAddress>& nodes);

// For some seconds after an operator's round has stopped a node, that node takes no part in automatic rounds.
enum class RoundOrigin : uint8_t { kAutomatic, kOperator };

// Each node answers the stop with a fresh token and starts only for its latest one, so an order from an earlier or a
// concurrent round has no effect. Every method throws ClusterError.
class RestartRound {
 public:
  // Stops the members of nodes and reads their disks. client outlives the round.
  RestartRound(PeerClient& client, std::vector<ControlNodeAddress> nodes, RoundOrigin origin,
               const std::set<std::string>& empty_node_names = {});

  const std::vector<NodeDisk>& get_disks() const { return disks_; }
  void start_member(const std::string& node_name, const StartOrder& order);
  // See StartOrder::timeout_factor.
  void execute_plan(const RestartPlan& plan, int timeout_factor = 1);

 private:
  size_t get_node_index(const std::string& node_name) const;
  std::vector<EtcdMember> wait_for_members(const RestartPlan& plan);

  PeerClient& client_;
  std::vector<ControlNodeAddress> nodes_;
  std::vector<NodeDisk> disks_;
  std::vector<uint64_t> tokens_;
};

}  // namespace wovenline
