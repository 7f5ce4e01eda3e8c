// This machine's share of a scenario as processes: the emulator, the control nodes and the relays.
#pragma once

#include <atomic>

#include "lab/addressing/block_reservation.h"
#include "lab/cluster/commands.h"
#include "lab/cluster/control_monitor.h"
#include "lab/cluster/emulator_process.h"
#include "lab/cluster/machine_group.h"
#include "lab/cluster/node_process.h"

namespace wovenline {

// For one thread. Destroying it kills every process.
class Cluster {
 public:
  // Starts the processes and returns once calls can be admitted and carried on all machines. Throws InputError for bad
  // options, std::runtime_error if a process fails, and Interruption. scenario and waiter outlive the cluster.
  Cluster(const Scenario& scenario, const ClusterOptions& options, InterruptibleWaiter& waiter);

  // Starts the warm-up on all machines at once. From then on, get_scenario_time is valid.
  void start_warmup();
  // Restarts the nodes whose faults have ended, notices crashes and keeps the clocks aligned. Call it every 20 ms.
  void supervise_processes();
  // Does nothing for a node of another machine.
  void apply_event(LabNodeIndex node, const Event& event, bool is_undo, double busiest_use);

  // When measured time starts, on this machine's clock.
  Instant get_start_time() const { return Instant{start_time_ - clock_offsets_.monotonic}; }
  Duration get_scenario_time() const { return read_monotonic_clock() - get_start_time(); }
  const Scenario& get_scenario() const { return scenario_; }
  const MachineLayout& get_layout() const { return layout_; }
  MachineGroup& get_machines() { return machines_; }
  const AddressPlan& get_addresses() const { return reservation_->get_plan(); }
  const ClusterDirectory& get_directory() const { return directory_; }
  const std::string& get_api_token() const { return secrets_.api_token; }
  std::vector<std::string> get_control_urls() const;
  std::string get_admin_url(LabNodeIndex node) const;
  EmulatorProcess& get_emulator() { return *emulator_; }
  std::optional<uint32_t> get_leader_index() { return control_monitor_->get_leader_index(); }
  // Null for a node of another machine.
  NodeProcess* find_node(LabNodeIndex node) { return nodes_[node].get(); }
  // One sentence for each node that exited without an event telling it to.
  const std::vector<std::string>& get_warnings() const { return warnings_; }

 private:
  struct BlackHoleState {
    // The process that has confirmed the fault, or 0.
    std::atomic<pid_t> enabled_pid = 0;
    std::atomic<bool> has_pending_request = false;
  };

  void update_black_hole(LabNodeIndex node);
  void agree_on_setup(const ClusterOptions& options);
  void start_emulator(const ClusterOptions& options);
  void start_nodes();
  void bootstrap_control_nodes();
  void wait_for_condition(const std::string& description, const std::function<bool()>& condition);
  void wait_for_relays();
  void wait_for_control_nodes();
  void save_old_disks();
  void align_clocks();

  const Scenario& scenario_;
  InterruptibleWaiter& waiter_;
  const MachineLayout layout_;
  ClusterDirectory directory_;
  MachineGroup machines_;
  std::optional<BlockReservation> reservation_;
  ClusterSecrets secrets_;
  std::optional<EmulatorProcess> emulator_;
  std::vector<std::unique_ptr<NodeProcess>> nodes_;
  std::optional<ControlMonitor> control_monitor_;
  // By node. The callbacks of client_ use it.
  std::vector<BlackHoleState> black_holes_ = std::vector<BlackHoleState>(nodes_.size());
  HttpClient client_;
  ClockOffsets clock_offsets_;
  // On machine 0's monotonic clock.
  Duration start_time_{};
  Instant next_node_check_time_ = kDistantPast;
  std::vector<std::string> warnings_;
};

}  // namespace wovenline
