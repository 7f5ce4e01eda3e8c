// Where the workers and the coordinator publish their state for other threads.
#pragma once

#include <mutex>
#include <vector>

#include "relay/packet_rate_budget.h"
#include "relay/relay_status.h"

namespace wovenline {

inline constexpr Duration kStatusInterval = 200ms;

struct WorkerStatus {
  RelayStatus status;
  double cpu_load = 0;
  bool drained = false;
  bool has_drain_timed_out = false;
  // The calls with a caller whose primary is this worker, or who sends through it.
  std::vector<ActiveCall> active_calls;
  std::optional<MeshTime> ticket_time;
  uint32_t moved_caller_count = 0;
  uint32_t silent_caller_count = 0;
  // The sums of estimate_caller_cost, of the primary callers with and without a reservation on this relay.
  uint64_t assigned_caller_cost = 0;
  uint64_t moved_caller_cost = 0;
};

class StatusBoard {
 public:
  explicit StatusBoard(size_t worker_count) : workers_(worker_count + 1), host_samples_(worker_count) {}

  // The coordinator's index is the count of workers. Its status has only counters, links and dialled_neighbours.
  void publish_status(size_t thread_index, WorkerStatus status);
  // For each load sample, which is more frequent than a status.
  void publish_cpu_estimate(size_t worker_index, const CpuEstimate& estimate);
  // Each worker publishes one per kHostLossInterval. Returns the limit of PacketRateBudget.
  Priority publish_host_sample(Instant now, size_t worker_index, const HostSample& sample);
  void add_new_call(const ActiveCall& call);
  // The age_ms of both is that at now.
  void add_quality_record(Instant now, const CallQuality& record);
  void add_status_change(Instant now, const CallerStatusChange& change);
  void set_policy_version(uint64_t version);
  void set_membership(uint64_t version, const std::vector<RelayContact>& members);

  RelayStatus get_status() const;
  bool is_drained() const;
  // Of the busiest worker.
  double get_cpu_load() const;
  // Fills in all but the fields that come from the configuration, and advances to the next slice. The ages of
  // the records include their time on this board up to now.
  LoadReport take_load_report(Instant now = kDistantPast);
  // The CPU capacity is far below that of the last load report.
  bool has_capacity_dropped() const;

 private:
  RelayStatus merge_statuses() const;
  std::optional<uint64_t> estimate_cpu_capacity() const;

  mutable std::mutex mutex_;
  std::vector<WorkerStatus> workers_;
  std::vector<HostSample> host_samples_;
  PacketRateBudget packet_rate_;
  LoadReport next_report_;
  // When each element of next_report_.ended_calls and of next_report_.status_changes was added.
  std::vector<Instant> quality_record_times_;
  std::vector<Instant> status_change_times_;
  std::optional<uint64_t> reported_cpu_capacity_;
  std::map<RelayId, Duration> neighbour_delays_;
};

}  // namespace wovenline
