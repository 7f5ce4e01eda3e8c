// When a relay may run under pause, stall and limit_cpu events. `run` and `simulate` share these rules.
#pragma once

#include <deque>

#include "common/random.h"
#include "lab/scenario/event.h"

namespace wovenline {

// A relay's recent CPU use, from which limit_cpu derives its budget.
class CpuUsageHistory {
 public:
  void record_cpu_time(Duration now, Duration total_cpu_time);
  // In cores, over the last 3 s.
  double get_mean_use() const;

 private:
  std::deque<std::pair<Duration, Duration>> readings_;
};

// Times are on any one clock, and never decrease.
class CpuFaults {
 public:
  explicit CpuFaults(uint64_t seed) : random_(seed) {}

  // Ignores other actions. busiest_use is the highest CpuUsageHistory::get_mean_use among the event's targets.
  void apply_event(Duration now, const Event& event, bool is_undo, double busiest_use);
  // A process can overrun its budget before it is stopped, and repays that from the next periods.
  void charge_cpu_time(Duration cpu_time) { credit_ -= cpu_time; }

  struct Permission {
    bool may_run = true;
    // Until then, may_run holds for a process that uses one core. Duration::max() means until the next event.
    Duration end_time = Duration::max();
  };
  Permission get_permission(Duration now);

 private:
  struct Fault {
    Event event;
    // Of the current or next stall, or of the limit.
    Duration start_time{};
    // limit_cpu: the CPU time of one period.
    Duration quota{};
  };

  Duration draw_stall_gap(const Event& event);

  Random random_;
  std::vector<Fault> faults_;
  Duration credit_{};
  // Empty without a limit.
  std::optional<Duration> period_end_time_;
};

}  // namespace wovenline
