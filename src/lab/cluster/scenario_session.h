// A started cluster with its callers and events: what `run` and `up` have in common.
#pragma once

#include <future>

#include "lab/cluster/event_player.h"
#include "lab/load/load_generator.h"

namespace wovenline {

class ScenarioSession {
 public:
  // Starts the cluster, the warm-up and the callers. All arguments outlive the session.
  ScenarioSession(const Scenario& scenario, const CallPlan& plan, const ClusterOptions& options,
                  InterruptibleWaiter& waiter);
  ~ScenarioSession();

  // Plays what is due, then sleeps until the next step, but for at most 20 ms and not past limit (a scenario time).
  void run_once(Duration limit = Duration::max());
  bool has_load_ended() const;
  // Requires has_load_ended. Rethrows a failure of the load generator.
  RunRecord take_record() { return load_.get(); }

  Cluster& get_cluster() { return cluster_; }
  EventPlayer& get_player() { return player_; }

 private:
  void print_progress();
  void print_line(const std::string& text) const;

  InterruptibleWaiter& waiter_;
  const bool is_endless_;
  // A terminal gets one progress line that is rewritten, and a file a new line every few seconds.
  const bool has_terminal_;
  Cluster cluster_;
  EventPlayer player_;
  std::atomic<bool> stop_requested_ = false;
  LoadProgress progress_;
  std::future<RunRecord> load_;
  Duration next_progress_time_ = Duration::min();
};

}  // namespace wovenline
