// Runs a simulated relay's workers as the socket loop does, and lets their work take time (docs/cpu.md).
#pragma once

#include <functional>
#include <map>

#include "common/cpu_work.h"
#include "lab/scenario/cpu_faults.h"
#include "lab/workload/call_plan.h"
#include "relay/relay.h"

namespace wovenline {

// Each worker has a core, and all share the budget of a limit_cpu event. Times are true times.
class CpuModel final : DatagramSink {
 public:
  // Each cost differs from that of cpu_work.h by a random factor of up to max_cost_error. output outlives the model.
  CpuModel(const SkewedClock& clock, uint64_t seed, double max_cost_error, DatagramSink& output);

  // relay is null while the process does not run.
  void set_relay(Duration now, Relay* relay, size_t worker_count);
  void apply_event(Duration now, const Event& event, bool is_undo, double busiest_use);
  void queue_datagram(Duration now, size_t worker_index, const NetworkPath& source, Bytes datagram);
  void wake_worker(Duration now, size_t worker_index);
  // Runs the steps that are due. Returns false if a fault has stopped the process.
  bool run_workers(Duration now);

  // When the process may next run a step, or its other work that is due at other_work_time.
  Duration get_next_run_time(Duration other_work_time) const;
  // Since the end of the warm-up.
  Duration get_cpu_time() const { return cpu_time_ - warmup_cpu_time_; }
  double get_mean_use() const { return usage_.get_mean_use(); }

 private:
  // A pass is one or more kReceive steps, then kPoll, then kEndPass. In the last two states the worker sleeps, and only
  // a waiting one can be woken.
  enum class Step : uint8_t { kReceive, kPoll, kEndPass, kSleep, kWait };

  struct QueuedDatagram {
    Instant arrival_time;
    NetworkPath source;
    ByteVector bytes;
  };

  struct ModelledWorker {
    LoadMeter meter;
    Duration step_time{};
    Step step = Step::kWait;
    std::deque<QueuedDatagram> socket;
    size_t socket_size = 0;
    uint64_t dropped_count = 0;
    uint64_t event_count = 0;
    Duration pass_start_time{};
    bool has_backlog = false;
    bool is_wake_requested = false;
    Instant timeout;
    CpuTime counted_cost{};
    Duration cpu_time{};
  };

  MutableBytes begin_datagram() override { return output_.begin_datagram(); }
  void commit_datagram(const NetworkPath& path, size_t size) override;

  // For the kernel's work.
  void add_cost(CpuWork work, size_t count = 1);
  double get_cost_error(CpuWork work) const { return cost_errors_[static_cast<size_t>(work)]; }
  double get_cost_factor(Duration now) const;
  void run_step(Duration now, size_t worker_index);
  void receive_batch(Instant now, size_t worker_index);
  void end_pass(Duration now, size_t worker_index);

  SkewedClock clock_;
  DatagramSink& output_;
  uint64_t seed_;
  CpuFaults faults_;
  // The stalls of single workers.
  std::map<size_t, CpuFaults> worker_faults_;
  Duration resume_time_ = Duration::min();
  Relay* relay_ = nullptr;
  std::vector<ModelledWorker> workers_;
  std::array<double, static_cast<size_t>(CpuWork::kForwardedPacket) + 1> cost_errors_{};
  size_t running_worker_index_ = 0;
  CpuTime step_cost_{};
  NetworkPath last_sent_path_;
  Duration cpu_time_{};
  Duration warmup_cpu_time_{};
  CpuUsageHistory usage_;
};

}  // namespace wovenline
