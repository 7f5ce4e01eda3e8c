#include "runtime/support/disk_thread.h"

#include <condition_variable>
#include <mutex>
#include <utility>

#include "common/units.h"
#include "net/platform/thread.h"

namespace wovenline {
namespace {

constexpr Duration kRetryInterval = 1min;
constexpr Duration kStopTimeout = 1s;

}  // namespace

struct DiskThread::State {
  std::mutex mutex;
  std::condition_variable has_changed;
  Task next_task;
  bool is_stopping = false;
  bool has_stopped = false;
};

DiskThread::DiskThread() : state_(std::make_shared<State>()) { start_background_thread(run_tasks, state_).detach(); }

DiskThread::~DiskThread() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->has_changed.notify_all();
  state_->has_changed.wait_for(lock, kStopTimeout, [this] { return state_->has_stopped; });
}

void DiskThread::post_task(Task task) {
  const std::scoped_lock lock(state_->mutex);
  state_->next_task = std::move(task);
  state_->has_changed.notify_all();
}

void DiskThread::run_tasks(const std::shared_ptr<State>& state) {
  std::unique_lock lock(state->mutex);
  for (Task task;;) {
    state->has_changed.wait_for(lock, kRetryInterval, [&] { return state->next_task || state->is_stopping; });
    if (state->is_stopping && !state->next_task) break;
    if (state->next_task) task = std::exchange(state->next_task, nullptr);
    lock.unlock();
    if (task && task()) task = nullptr;
    lock.lock();
  }
  state->has_stopped = true;
  state->has_changed.notify_all();
}

void FileReloader::start_load(std::function<Update()> load) {
  const auto task = std::make_shared<std::packaged_task<Update()>>(std::move(load));
  result_ = task->get_future();
  thread_.post_task([task] {
    (*task)();
    return true;
  });
}

void FileReloader::apply_finished_load() {
  if (is_loading() && result_.wait_for(0s) == std::future_status::ready) result_.get()();
}

}  // namespace wovenline
