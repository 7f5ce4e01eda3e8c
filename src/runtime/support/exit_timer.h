// Bounds the time for which a stopping process waits for threads that a hung volume may block.
#pragma once

#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "common/units.h"
#include "runtime/support/logging.h"

namespace wovenline {

class ExitTimer {
 public:
  // Unless this object is destroyed within timeout, logs error_event and ends the process with status 1.
  void start_timer(Duration timeout, const char* error_event) {
    thread_ = std::jthread([timeout, error_event](const std::stop_token& stop_token) {
      std::mutex mutex;
      std::unique_lock lock(mutex);
      if (std::condition_variable_any().wait_for(lock, stop_token, timeout,
                                                 [&] { return stop_token.stop_requested(); }))
        return;
      log_error(error_event, {{"timeout_s", to_seconds(timeout)}});
      std::quick_exit(EXIT_FAILURE);
    });
  }

 private:
  std::jthread thread_;
};

}  // namespace wovenline
