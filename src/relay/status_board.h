// Where the workers publish their state for other threads.
#pragma once

#include <mutex>
#include <vector>

#include "relay/relay_status.h"

namespace wovenline {

struct WorkerStatus {
  // Worker 0 also fills in ready, clock_uncertainty and links.
  RelayStatus status;
  double cpu_load = 0;
  bool drained = false;
  // The calls with a caller whose primary is this worker, or who sends through it.
  std::vector<ActiveCall> active_calls;
  std::optional<MeshTime> ticket_time;
  uint32_t moved_caller_count = 0;
  uint32_t silent_caller_count = 0;
};

class StatusBoard {
 public:
  explicit StatusBoard(size_t worker_count) : workers_(worker_count) {}

  void publish_status(size_t worker_index, WorkerStatus status);
  void add_new_call(const ActiveCall& call);
  void add_quality_record(const CallQuality& record);
  void set_membership_version(uint64_t version);

  RelayStatus get_status() const;
  bool is_drained() const;
  // Of the busiest worker.
  double get_cpu_load() const;
  // Fills in all but the fields that come from the configuration, and advances to the next slice.
  LoadReport take_load_report();

 private:
  RelayStatus merge_statuses() const;

  mutable std::mutex mutex_;
  std::vector<WorkerStatus> workers_;
  LoadReport next_report_;
  std::map<RelayId, Duration> neighbour_delays_;
};

}  // namespace wovenline
