// One thread of the load generator, which drives its share of the callers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <future>
#include <mutex>
#include <queue>

#include "lab/addressing/record_stream.h"
#include "lab/load/load_caller.h"
#include "net/poller.h"

namespace wovenline {

class MediaWorker {
 public:
  explicit MediaWorker(const LoadContext& context);
  ~MediaWorker();

  // Starts both callers, which stay until the call's end time.
  void add_call(AdmittedCall call);
  // True once the thread has ended, which it does by itself only on an error.
  bool has_stopped() const { return result_.wait_for(0s) == std::future_status::ready; }
  // Closes the remaining callers and joins the thread. It rethrows the thread's error.
  ToolHealth stop_worker();

 private:
  struct ActiveCaller {
    std::unique_ptr<LoadCaller> caller;
    // The time of its one current entry in timers_; other entries are stale.
    Duration timer_time = Duration::max();
  };
  using Timer = std::pair<Duration, CallerIndex>;

  void run_loop();
  void start_new_calls();
  void start_caller(CallerIndex caller_index, const std::string& ticket);
  void read_stream();
  void run_due_timers();
  void process_caller(CallerIndex caller_index, bool is_readable);

  const LoadContext& context_;
  CallerThreadState thread_state_;
  // Only for multiplexed callers.
  std::optional<RecordStream> stream_;
  Poller poller_;
  WakeEvent wake_event_;
  absl::flat_hash_map<CallerIndex, ActiveCaller> callers_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::mutex mutex_;
  std::vector<AdmittedCall> new_calls_;
  std::atomic<bool> stop_requested_ = false;
  // Last, so that the thread starts after, and is joined before, the other members.
  std::future<void> result_;
};

}  // namespace wovenline
