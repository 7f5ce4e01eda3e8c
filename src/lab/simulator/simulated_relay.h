// A relay process on virtual time.
#pragma once

#include "lab/scenario/clock_faults.h"
#include "lab/simulator/cpu_model.h"
#include "lab/simulator/simulated_process.h"
#include "relay/relay.h"

namespace wovenline {

// Methods that change it run as actions of its partition.
class SimulatedRelay final : public SimulatedProcess {
 public:
  using ReportCallback = std::function<void(Duration time, LoadReport report)>;

  // make_config gives the configuration at each start. send_report is called on the partition's thread.
  SimulatedRelay(const SkewedClock& clock, uint64_t seed, std::function<RelayConfig()> make_config,
                 ReportCallback send_report);

  // Starts the relay unless it runs, or a kill or drain event still holds it down.
  void start_relay();
  // event acts on a process. busiest_use is for CpuFaults::apply_event.
  void apply_event(const Event& event, bool is_undo, double busiest_use = 0);
  // Before the start. Without the model, processing takes no time.
  void enable_cpu_model(const SkewedClock& clock, uint64_t seed, double max_cost_error) {
    cpu_model_.emplace(clock, seed, max_cost_error, *this);
  }
  const std::optional<CpuModel>& get_cpu_model() const { return cpu_model_; }

  // Null while the process does not run.
  Relay* get_relay() { return relay_.get(); }
  const Relay* get_relay() const { return relay_.get(); }

 private:
  void process_datagram(const NetworkPath& source, MutableBytes datagram, Duration socket_delay) override;
  void process_timer() override;
  void stop_relay();
  void send_report_if_due();
  void run_periodic_work();
  void observe_wall_clock();
  void save_clock_state();
  void reboot_host();
  void wake_thread(size_t thread_index);
  void poll_thread(size_t thread_index);
  void update_timer();
  MeshTime get_wall_time() const { return kSimulationEpoch + get_time() + clock_faults_.get_state(get_time()).offset; }

  std::function<RelayConfig()> make_config_;
  ReportCallback send_report_;
  std::unique_ptr<Relay> relay_;
  std::optional<CpuModel> cpu_model_;
  // Of the workers, unless cpu_model_ runs them, and then of the coordinator.
  std::vector<Duration> poll_times_;
  size_t worker_count_ = 0;
  Duration periodic_work_time_{};
  Duration report_time_{};
  Duration urgency_check_time_{};
  Duration clock_save_time_{};
  ByteVector saved_clock_state_;
  ClockFaults clock_faults_;
  // The active kill and drain events, and the active black_hole events.
  int stop_count_ = 0;
  int black_hole_count_ = 0;
  bool is_draining_ = false;
};

}  // namespace wovenline
