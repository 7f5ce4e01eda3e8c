#include "lab/load/media_worker.h"

#include <pthread.h>

#include <utility>

namespace wovenline {
namespace {

constexpr uint64_t kWakeToken = UINT64_MAX;
// The wait of a worker without callers; add_call and stop_worker end it early.
constexpr Duration kIdleTimeout = 1s;

}  // namespace

MediaWorker::MediaWorker(const LoadContext& context)
    : context_(context), result_(std::async(std::launch::async, [this] { run_loop(); })) {}

MediaWorker::~MediaWorker() {
  stop_requested_ = true;
  wake_event_.set_event();
}

void MediaWorker::add_call(AdmittedCall call) {
  const std::scoped_lock lock(mutex_);
  new_calls_.push_back(std::move(call));
  wake_event_.set_event();
}

ToolHealth MediaWorker::stop_worker() {
  stop_requested_ = true;
  wake_event_.set_event();
  result_.get();
  callers_.clear();
  return thread_state_.health;
}

void MediaWorker::run_loop() {
  pthread_setname_np(pthread_self(), "load-media");
  poller_.add_fd(wake_event_.get_fd(), kWakeToken);
  while (!stop_requested_) {
    const Duration timeout = timers_.empty() ? kIdleTimeout : timers_.top().first - context_.read_time();
    for (uint64_t token : poller_.wait_for_events(timeout)) {
      if (token == kWakeToken) {
        start_new_calls();
      } else {
        process_caller(token, true);
      }
    }
    run_due_timers();
    context_.progress.offered_audio += std::exchange(thread_state_.offered_audio_count, 0);
    context_.progress.delivered_audio += std::exchange(thread_state_.delivered_audio_count, 0);
  }
}

void MediaWorker::start_new_calls() {
  wake_event_.clear_event();
  std::vector<AdmittedCall> calls;
  {
    const std::scoped_lock lock(mutex_);
    calls.swap(new_calls_);
  }
  for (const AdmittedCall& call : calls) {
    for (size_t participant = 0; participant < call.tickets.size(); ++participant) {
      const CallerIndex caller_index = get_caller_index(call.call_index, participant);
      auto caller = std::make_unique<SdkCaller>(context_, thread_state_, caller_index, call.tickets[participant]);
      poller_.add_fd(caller->get_fd(), caller_index);
      callers_[caller_index].caller = std::move(caller);
      process_caller(caller_index, true);
    }
    // A burst of admissions must not delay the frames of running calls.
    run_due_timers();
  }
}

void MediaWorker::run_due_timers() {
  const Duration now = context_.read_time();
  while (!timers_.empty() && timers_.top().first < now) {
    const auto [time, caller_index] = timers_.top();
    timers_.pop();
    const auto entry = callers_.find(caller_index);
    if (entry == callers_.end() || entry->second.timer_time != time) continue;
    entry->second.timer_time = Duration::max();
    process_caller(caller_index, false);
  }
}

void MediaWorker::process_caller(CallerIndex caller_index, bool is_readable) {
  const auto entry = callers_.find(caller_index);
  if (entry == callers_.end()) return;
  ActiveCaller& active = entry->second;
  const Duration end_time = context_.get_end_time(get_call_index(caller_index));
  if (context_.read_time() >= end_time) {
    poller_.remove_fd(active.caller->get_fd());
    callers_.erase(entry);
    return;
  }
  const Duration next_time = std::min(active.caller->process_events(is_readable), end_time);
  if (next_time < active.timer_time) {
    active.timer_time = next_time;
    timers_.emplace(next_time, caller_index);
  }
}

}  // namespace wovenline
