// Runs rounds of small tasks on several threads.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

namespace wovenline {

// A round ends when its tasks are done, not when every thread has arrived, and any thread may take any task. So a
// thread that the kernel has descheduled delays a round only if it is inside a task.
class TaskPool {
 public:
  using TaskFunction = std::function<void(size_t task_index, size_t thread_index)>;

  // The calling thread counts as one, with the index 0.
  TaskPool(size_t thread_count, size_t task_count, TaskFunction run_task);
  ~TaskPool();

  // Returns when all the tasks have run, and rethrows an exception from one of them.
  void run_round(std::span<const uint32_t> task_indexes);

 private:
  // A counter that threads wait on: they spin briefly, then sleep.
  class Signal {
   public:
    uint64_t get_value() const { return value_.load(); }
    void increment_value(size_t max_woken_count);
    void wait_for_change(uint64_t old_value);

   private:
    std::atomic<uint64_t> value_{0};
    std::atomic<size_t> sleeper_count_{0};
    std::mutex mutex_;
    std::condition_variable condition_;
  };

  void run_thread(size_t thread_index);
  void take_tasks(size_t thread_index);
  void try_task(size_t task_index, size_t thread_index);

  size_t thread_count_;
  TaskFunction run_task_;
  std::deque<std::atomic<bool>> pending_flags_;
  std::atomic<size_t> remaining_count_{0};
  std::atomic<bool> stopping_{false};
  Signal round_started_;
  Signal round_finished_;
  std::mutex exception_mutex_;
  std::exception_ptr exception_;
  std::vector<std::jthread> threads_;
};

}  // namespace wovenline
