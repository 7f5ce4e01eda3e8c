// Plays stall and limit_cpu on one relay's process with SIGSTOP and SIGCONT, which need no privileges.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "lab/scenario/cpu_faults.h"

namespace wovenline {

class ProcessThrottle {
 public:
  explicit ProcessThrottle(uint64_t seed) : faults_(seed) {}

  // pid is 0 while the relay is down.
  void set_process(pid_t pid);
  // Takes the arguments of CpuFaults::apply_event. It needs pause events too, so that it does not end a pause.
  void apply_event(const Event& event, bool is_undo, double busiest_use);

 private:
  void run_loop(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any condition_;
  CpuFaults faults_;
  pid_t pid_ = 0;
  Duration cpu_time_{};
  bool is_stopped_ = false;
  bool has_changed_ = false;
  // Started by the first event that needs it.
  std::jthread thread_;
};

}  // namespace wovenline
