// Waiting that SIGINT, SIGTERM and SIGHUP cut short.
#pragma once

#include <functional>
#include <stdexcept>

#include "net/clocks.h"
#include "runtime/support/signal_receiver.h"

namespace wovenline {

// It unwinds the launcher, whose destructors stop every process.
struct Interruption : std::runtime_error {
  explicit Interruption(int signal_number) : std::runtime_error("interrupted"), signal_number(signal_number) {}
  int signal_number;
};

// Construct it before any other thread starts. Its methods throw Interruption.
class InterruptibleWaiter {
 public:
  void sleep_for(Duration duration) {
    const std::optional<int> signal_number = signals_.wait_for_signal(duration);
    if (!signal_number) return;
    // A blocked signal arrives even if `nohup` has set it to be ignored.
    struct sigaction action {};
    sigaction(SIGHUP, nullptr, &action);
    if (signal_number != SIGHUP || action.sa_handler != SIG_IGN) throw Interruption(*signal_number);
  }

  // Returns false if condition is still false after timeout.
  bool wait_until(const std::function<bool()>& condition, Duration timeout, Duration interval = 50ms) {
    const Instant end_time = read_monotonic_clock() + timeout;
    while (!condition()) {
      if (read_monotonic_clock() >= end_time) return false;
      sleep_for(interval);
    }
    return true;
  }

 private:
  SignalReceiver signals_{SIGINT, SIGTERM, SIGHUP};
};

}  // namespace wovenline
