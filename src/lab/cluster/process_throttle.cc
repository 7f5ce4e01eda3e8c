#include "lab/cluster/process_throttle.h"

#include <csignal>
#include <utility>

#include "lab/emulator/process_tree.h"
#include "net/clocks.h"

namespace wovenline {
namespace {

// Bounds the throttle's own CPU use when the budget is small.
constexpr Duration kMinCheckInterval = 500us;
constexpr Duration kMaxCheckInterval = 1s;

}  // namespace

void ProcessThrottle::set_process(pid_t pid) {
  const std::scoped_lock lock(mutex_);
  pid_ = pid;
  cpu_time_ = {};
  is_stopped_ = false;
  has_changed_ = true;
  condition_.notify_one();
}

void ProcessThrottle::apply_event(const Event& event, bool is_undo, double busiest_use) {
  const std::scoped_lock lock(mutex_);
  faults_.apply_event(read_clock(CLOCK_MONOTONIC), event, is_undo, busiest_use);
  has_changed_ = true;
  condition_.notify_one();
  if (event.is_cpu_event() && !thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
  }
}

void ProcessThrottle::run_loop(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const Duration used_time = pid_ == 0 ? 0us : std::max(read_process_cpu_time(pid_) - cpu_time_, 0us);
    cpu_time_ += used_time;
    faults_.charge_cpu_time(used_time);
    const Duration now = read_clock(CLOCK_MONOTONIC);
    const auto [may_run, end_time] = faults_.get_permission(now);
    // The end of a pause continues a process that this loop has stopped.
    const bool needs_signal =
        std::exchange(is_stopped_, !may_run) == may_run || (has_changed_ && !may_run) || (used_time > 0us && !may_run);
    if (pid_ != 0 && needs_signal) kill(pid_, may_run ? SIGCONT : SIGSTOP);
    has_changed_ = false;
    condition_.wait_for(lock, stop_token,
                        std::clamp(end_time - now, may_run ? kMinCheckInterval : 0us, kMaxCheckInterval),
                        [this] { return has_changed_; });
  }
}

}  // namespace wovenline
