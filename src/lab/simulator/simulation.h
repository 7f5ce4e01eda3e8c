// Plays a scenario on virtual time (docs/simulator.md).
#pragma once

#include <deque>

#include "lab/network/rebind_schedule.h"
#include "lab/report/report.h"
#include "lab/simulator/simulated_backend.h"
#include "lab/simulator/simulated_caller.h"
#include "lab/simulator/simulated_relay.h"

namespace wovenline {

class Simulation {
 public:
  // The result does not depend on thread_count, which is from 1 to kMaxSimulationThreadCount.
  Simulation(Scenario scenario, size_t thread_count);

  // Plays everything before end_time, or to the end of the scenario.
  void run_until(Duration end_time);
  // A step that max_end_time shortens moves the later steps, and so changes the result.
  void run_step(Duration max_end_time);
  // Plays the rest, checks the admissions, and returns the report.
  Json finish_run();

  // Run action on that node at time.
  void schedule_relay_action(RelayIndex relay, Duration time, std::function<void(SimulatedRelay&)> action);
  void schedule_caller_action(CallerIndex caller, Duration time, std::function<void(SimulatedCaller&)> action);

  Duration get_time() const { return engine_.get_time(); }
  const Scenario& get_scenario() const { return scenario_; }
  const CallPlan& get_plan() const { return plan_; }
  const RunRecord& get_record() const { return results_.record; }
  const SimulatedRelay& get_relay(RelayIndex relay) const { return relays_[relay]; }
  const SimulatedCaller& get_caller(CallerIndex caller) const { return callers_[caller]; }
  SimulatedControl& get_control() { return control_; }
  uint64_t count_sent_datagrams() const { return engine_.count_sent_datagrams(); }

 private:
  struct PendingReport {
    Duration time{};
    RelayIndex relay = 0;
    LoadReport report;
  };

  void add_relay(RelayIndex relay, Random& random);
  RelayConfig make_relay_config(RelayIndex relay) const;
  void apply_event(const Event& event, bool is_undo);
  void start_call(size_t call_index, const std::array<Ticket, 2>& tickets);
  void deliver_load_reports();

  Scenario scenario_;
  CallPlan plan_;
  size_t thread_count_;
  RunResults results_;
  NetworkModel network_;
  RebindSchedule rebinds_;
  Scheduler scheduler_;
  SimulatedControl control_;
  SimulatedBackend backend_;
  std::vector<RelayContact> contacts_;
  std::deque<SimulatedRelay> relays_;
  std::deque<SimulatedCaller> callers_;
  std::mutex report_mutex_;
  std::vector<PendingReport> pending_reports_;
  Engine engine_;
};

}  // namespace wovenline
