#include "lab/simulator/engine/task_pool.h"

#include <chrono>
#include <utility>

namespace wovenline {
namespace {

// About the cost of a sleep and a wake-up, so spinning at most doubles the cost of a wait.
constexpr std::chrono::microseconds kSpinDuration{60};

}  // namespace

void TaskPool::Signal::increment_value(size_t max_woken_count) {
  ++value_;
  const size_t sleeper_count = sleeper_count_.load();
  if (sleeper_count == 0) return;
  { const std::lock_guard lock(mutex_); }
  if (max_woken_count >= sleeper_count) return condition_.notify_all();
  for (size_t index = 0; index < max_woken_count; ++index) condition_.notify_one();
}

void TaskPool::Signal::wait_for_change(uint64_t old_value) {
  const auto has_changed = [&] { return value_.load() != old_value; };
  const auto spin_end_time = std::chrono::steady_clock::now() + kSpinDuration;
  while (std::chrono::steady_clock::now() < spin_end_time) {
    if (has_changed()) return;
  }
  std::unique_lock lock(mutex_);
  ++sleeper_count_;
  condition_.wait(lock, has_changed);
  --sleeper_count_;
}

TaskPool::TaskPool(size_t thread_count, size_t task_count, TaskFunction run_task)
    : thread_count_(thread_count), run_task_(std::move(run_task)), pending_flags_(task_count) {
  for (size_t index = 1; index < thread_count; ++index) threads_.emplace_back([this, index] { run_thread(index); });
}

TaskPool::~TaskPool() {
  stopping_ = true;
  round_started_.increment_value(thread_count_);
}

void TaskPool::run_round(std::span<const uint32_t> task_indexes) {
  if (thread_count_ == 1 || task_indexes.size() <= 1) {
    for (const uint32_t task_index : task_indexes) run_task_(task_index, 0);
    return;
  }
  const uint64_t finished_count = round_finished_.get_value();
  remaining_count_ = task_indexes.size();
  for (const uint32_t task_index : task_indexes) pending_flags_[task_index].store(true, std::memory_order_release);
  round_started_.increment_value(task_indexes.size() - 1);
  take_tasks(0);
  round_finished_.wait_for_change(finished_count);
  if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
}

void TaskPool::run_thread(size_t thread_index) {
  for (uint64_t round = round_started_.get_value(); !stopping_; round = round_started_.get_value()) {
    take_tasks(thread_index);
    round_started_.wait_for_change(round);
  }
}

// A thread takes its own tasks first, which keeps their state in its caches, and then whatever is left.
void TaskPool::take_tasks(size_t thread_index) {
  for (size_t index = thread_index; index < pending_flags_.size(); index += thread_count_)
    try_task(index, thread_index);
  for (size_t index = 0; index < pending_flags_.size(); ++index) try_task(index, thread_index);
}

void TaskPool::try_task(size_t task_index, size_t thread_index) {
  std::atomic<bool>& is_pending = pending_flags_[task_index];
  if (!is_pending.load(std::memory_order_relaxed) || !is_pending.exchange(false)) return;
  try {
    run_task_(task_index, thread_index);
  } catch (...) {
    const std::lock_guard lock(exception_mutex_);
    exception_ = std::current_exception();
  }
  if (--remaining_count_ == 0) round_finished_.increment_value(1);
}

}  // namespace wovenline
