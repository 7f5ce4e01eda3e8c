#pragma once

#include <functional>

#include "lab/simulator/engine/event_queue.h"

namespace wovenline {

// The clock and the pending work of everything that runs between the engine's steps: control nodes, the backend and
// the scenario's events.
class Scheduler {
 public:
  explicit Scheduler(Duration start_time) : now_(start_time) {}

  Duration get_time() const { return now_; }
  Duration get_next_time() const { return actions_.get_next_time(); }

  // A time in the past means now.
  void schedule_at(Duration time, std::function<void()> action) {
    actions_.push_item(std::max(time, now_), std::move(action));
  }
  void schedule_after(Duration delay, std::function<void()> action) { schedule_at(now_ + delay, std::move(action)); }

  // Runs what is due before end_time.
  void run_until(Duration end_time) {
    while (actions_.get_next_time() < end_time) {
      now_ = actions_.get_next_time();
      actions_.pop_item()();
    }
    now_ = std::max(now_, end_time);
  }

 private:
  Duration now_;
  EventQueue<std::function<void()>> actions_;
};

}  // namespace wovenline
