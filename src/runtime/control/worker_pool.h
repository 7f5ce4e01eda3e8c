#pragma once

#include <functional>
#include <memory>

namespace wovenline {

// Runs tasks on a fixed number of threads. Tasks that have not started by its destruction are dropped.
class WorkerPool {
 public:
  explicit WorkerPool(size_t thread_count);
  ~WorkerPool();

  // Thread-safe. The task must not throw.
  void post_task(std::function<void()> task);
  // Waits for the running tasks; later ones never start.
  void stop_threads();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wovenline
