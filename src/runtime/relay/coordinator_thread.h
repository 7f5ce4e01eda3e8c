// The thread that runs the Relay's coordinator, so that routing and no worker wait for each other.
#pragma once

#include <atomic>
#include <thread>

#include "net/clocks.h"
#include "net/poller.h"
#include "relay/relay.h"

namespace wovenline {

class CoordinatorThread {
 public:
  void start_thread(Relay& relay);
  void stop_thread() { thread_ = {}; }

  // These two are thread-safe.
  void wake_thread();
  Instant get_poll_time() const { return poll_time_; }

 private:
  void run_loop(const std::stop_token& stop_token, Relay& relay);

  WakeEvent wake_event_;
  // Saves the system call of a second request before the next poll.
  std::atomic<bool> is_wake_requested_ = false;
  std::atomic<Instant> poll_time_ = read_unslewed_clock();
  std::jthread thread_;
};

}  // namespace wovenline
