// One relay or control node, with the faults that act on its process. Faults may overlap: the node returns to normal
// when the last of a kind is undone.
#pragma once

#include <functional>
#include <memory>

#include "lab/cluster/cluster_directory.h"
#include "lab/cluster/process_throttle.h"
#include "lab/scenario/clock_faults.h"
#include "runtime/support/child_process.h"

namespace wovenline {

class NodeProcess {
 public:
  struct Config {
    LabNodeIndex index = 0;
    bool is_relay = false;
    // Added to the launcher's nice value.
    int niceness = 0;
    // Gets the pid of each new process.
    std::function<void(pid_t)> observe_start;
    // Varies the times of stalls.
    uint64_t seed = 0;
  };

  // directory outlives the node.
  NodeProcess(const ClusterDirectory& directory, Config config) : directory_(directory), config_(std::move(config)) {}
  ~NodeProcess() { kill_processes(); }

  // Starts the process unless it runs or a fault keeps it down.
  void start_if_due();
  // As start_if_due, after reaping an ended process. Returns the exit status of one that no event has ended; the node
  // then stays down until a kill or drain is undone.
  std::optional<int> reconcile_process();

  // busiest_use is for CpuFaults::apply_event.
  void apply_event(const Event& event, bool is_undo, double busiest_use);
  // The part of the relay's wall clock offset that aligns this machine with machine 0.
  void set_machine_clock_offset(Duration offset);
  // Copies a control node's disk, for kill events with disk = "old". The node is paused meanwhile.
  void save_old_disk();

  // Whether a black_hole event is active. The relay learns it through its admin port.
  bool is_black_hole() const { return black_hole_count_ > 0; }
  // nullopt while it is down.
  std::optional<pid_t> get_pid() const;
  // Of all its processes so far, from the kernel: user and system time, and the peak resident size.
  Duration read_cpu_time();
  double read_peak_memory_mib();
  double get_mean_cpu_use() const { return cpu_usage_.get_mean_use(); }

 private:
  void signal_processes(int signal_number) const;
  void kill_processes();
  void release_process();
  void replace_disk();
  void write_clock_offset();

  const ClusterDirectory& directory_;
  const Config config_;
  std::unique_ptr<ChildProcess> process_;
  ProcessThrottle throttle_{config_.seed};
  CpuUsageHistory cpu_usage_;
  // The active kill and drain events, pause events and black_hole events.
  int stop_count_ = 0;
  int pause_count_ = 0;
  int black_hole_count_ = 0;
  bool is_draining_ = false;
  bool has_crashed_ = false;
  DiskState next_disk_ = DiskState::kKeep;
  ClockFaults clock_faults_;
  ClockFaults::State written_clock_state_;
  Duration machine_clock_offset_{};
  Duration ended_cpu_time_{};
  double peak_memory_mib_ = 0;
};

// The last lines of a log, for an error message.
std::string read_log_tail(const std::filesystem::path& log_file);

}  // namespace wovenline
