// The control nodes on virtual time: a real AdmissionService each, over a model of etcd.
#pragma once

#include <deque>

#include "control/admission_service.h"
#include "lab/network/network_timeline.h"
#include "lab/simulator/scheduler.h"

namespace wovenline {

// The store is one log that never loses a committed batch, which is what the supervised etcd cluster provides. The
// model decides when it is available: a commit needs a majority that the leader can reach, and elections and restarts
// take time. So the kill event's `disk` has no effect here.
class SimulatedControl {
 public:
  // scheduler and timeline outlive it.
  SimulatedControl(Scheduler& scheduler, NetworkTimeline& timeline, AdmissionConfig config);

  // The reply is kUnavailable while there is no leader. callback runs as an action of the scheduler.
  void submit_request(const CallRequest& request, const ReplyCallback& callback);
  // Passes report to every node that the relay reaches, directly or through one other node, and returns the leader's
  // reply.
  std::optional<ControlUpdate> receive_load_report(RelayIndex relay, const LoadReport& report);
  // event is a partition, or a kill or pause of a control node. It outlives this object.
  void apply_event(const Event& event, bool is_undo);
  // Does nothing while there is no leader.
  void change_policy(const std::vector<PolicyChange>& changes, const PolicyCallback& callback);
  void set_keys(const MeshKeys& keys);

  const MeshKeys& get_keys() const { return config_.keys; }

 private:
  struct Node {
    // Null while the node is killed.
    std::unique_ptr<AdmissionService> service;
    int kill_count = 0;
    int pause_count = 0;
    // Whether its store member votes. A restarted node joins at join_time, or later if it finds no quorum.
    bool is_member = true;
    Duration join_time{};

    bool is_running() const { return service && pause_count == 0; }
  };

  Instant get_local_time() const;
  std::optional<Duration> find_round_trip_time(const Endpoint& endpoint, uint32_t node_index);
  // The time in which node_index hears from a majority; nullopt if it cannot.
  std::optional<Duration> find_quorum_time(uint32_t node_index);
  uint32_t resolve_target(const NodeSelector& target) const;
  void run_tick();
  void join_restarted_nodes();
  void update_leader();
  void remove_leader();
  void replicate_log(Node& node);
  void start_commit();
  void finish_commit(LedgerBatch batch, uint64_t term);

  Scheduler& scheduler_;
  NetworkTimeline& timeline_;
  NetworkCursor network_;
  AdmissionConfig config_;
  SeededEntropy entropy_;
  Random random_;
  std::vector<Node> nodes_;
  std::deque<LedgerBatch> log_;
  std::optional<uint32_t> leader_index_;
  uint32_t last_leader_index_ = 0;
  // Counts the changes of leader.
  uint64_t term_ = 0;
  // Without a working leader until then, another is elected.
  Duration election_time_;
  // The node that each active event hit.
  std::map<const Event*, uint32_t> event_targets_;
};

}  // namespace wovenline
