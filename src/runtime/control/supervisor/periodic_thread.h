#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

#include "common/units.h"

namespace wovenline {

// Calls step until destruction. step returns how long to wait before the next call.
class PeriodicThread {
 public:
  explicit PeriodicThread(std::function<Duration()> step)
      : thread_([this, step = std::move(step)](const std::stop_token& stop_token) {
          while (!stop_token.stop_requested()) {
            const Duration delay = step();
            std::unique_lock lock(mutex_);
            wakeup_.wait_for(lock, stop_token, delay, [this] { return is_woken_; });
            is_woken_ = false;
          }
        }) {}

  // Ends the present or the next wait.
  void wake_thread() {
    if (const std::scoped_lock lock(mutex_); std::exchange(is_woken_, true)) return;
    wakeup_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any wakeup_;
  bool is_woken_ = false;
  std::jthread thread_;
};

}  // namespace wovenline
