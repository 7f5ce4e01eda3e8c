// Keeps file operations away from loops that serve calls, reports or signals, because a volume can hang.
#pragma once

#include <functional>
#include <future>
#include <memory>

namespace wovenline {

// Runs one task at a time. A task can outlive this object, so it must own all that it uses. Thread-safe.
class DiskThread {
 public:
  // Returns false to be repeated a minute later. It must not throw.
  using Task = std::function<bool()>;

  DiskThread();
  DiskThread(const DiskThread&) = delete;
  // Waits at most a second for the posted task.
  ~DiskThread();

  // Replaces any task that has not started.
  void post_task(Task task);

 private:
  struct State;
  static void run_tasks(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

// Reads files on a DiskThread, and applies what was read on the thread that owns this object.
class FileReloader {
 public:
  using Update = std::function<void()>;

  // load must own all that it uses. Its result supersedes that of an earlier one, so call apply_finished_load
  // first, or frequent calls let no result be applied.
  void start_load(std::function<Update()> load);
  bool is_loading() const { return result_.valid(); }
  // Calls the result of a load that has finished, or rethrows its exception.
  void apply_finished_load();

 private:
  DiskThread thread_;
  std::future<Update> result_;
};

}  // namespace wovenline
