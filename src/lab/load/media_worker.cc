#include "lab/load/media_worker.h"

#include <pthread.h>

#include <thread>
#include <utility>

#include "lab/addressing/caller_stream_header.h"
#include "lab/load/multiplexed_caller.h"
#include "lab/load/sdk_caller.h"

namespace wovenline {
namespace {

constexpr uint64_t kWakeToken = UINT64_MAX;
constexpr uint64_t kStreamToken = UINT64_MAX - 1;
// The wait of a worker without callers; add_call and stop_worker end it early.
constexpr Duration kIdleTimeout = 1s;
// With this many callers, events come less than 100 us apart, and waking for each costs more than handling it. The
// worker then runs once per kPassInterval, which adds half of that to the measured latency. See journal/emulator.md.
constexpr size_t kMinBatchedCallerCount = 80;
constexpr Duration kPassInterval = 500us;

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
  if (stream_) thread_state_.health.lost_packet_count += stream_->get_overflow_count();
  return thread_state_.health;
}

void MediaWorker::run_loop() {
  pthread_setname_np(pthread_self(), "load-media");
  poller_.add_fd(wake_event_.get_fd(), kWakeToken);
  if (const std::optional<std::string>& name = context_.config.caller_stream_name) {
    poller_.add_fd(stream_.emplace(connect_unix_stream(*name)).get_fd(), kStreamToken);
  }
  const Duration pass_interval = stream_ ? kMultiplexedPassInterval : kPassInterval;
  for (bool has_backlog = false; !stop_requested_;) {
    const bool is_batching = callers_.size() >= (stream_ ? 1 : kMinBatchedCallerCount);
    Duration timeout = is_batching ? 0us : has_backlog ? kPassInterval : kIdleTimeout;
    if (!timers_.empty()) timeout = std::min(timeout, timers_.top().first - context_.read_time());
    const std::span<const uint64_t> tokens = poller_.wait_for_events(timeout);
    const Duration pass_start_time = context_.read_time();
    for (const uint64_t token : tokens) {
      if (token == kWakeToken) {
        start_new_calls();
      } else if (token == kStreamToken) {
        read_stream();
      } else {
        process_caller(token, true);
      }
    }
    run_due_timers();
    has_backlog = stream_ && stream_->flush_records(kDistantPast);
    context_.progress.offered_audio += std::exchange(thread_state_.offered_audio_count, 0);
    context_.progress.delivered_audio += std::exchange(thread_state_.delivered_audio_count, 0);
    if (is_batching) std::this_thread::sleep_for(pass_start_time + pass_interval - context_.read_time());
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
      const Ticket ticket = make_caller_ticket(context_.plan, caller_index, decode_ticket(call.tickets[participant]));
      start_caller(caller_index, encode_ticket(ticket));
    }
    // A burst of admissions must not delay the frames of running calls.
    run_due_timers();
  }
}

void MediaWorker::start_caller(CallerIndex caller_index, const std::string& ticket) {
  if (stream_) {
    callers_[caller_index].caller =
        std::make_unique<MultiplexedCaller>(context_, thread_state_, caller_index, ticket, *stream_);
  } else {
    auto caller = std::make_unique<SdkCaller>(context_, thread_state_, caller_index, ticket);
    poller_.add_fd(caller->get_fd(), caller_index);
    callers_[caller_index].caller = std::move(caller);
  }
  process_caller(caller_index, true);
}

// A caller runs once after each run of its datagrams, as it would after one read of its socket.
void MediaWorker::read_stream() {
  std::optional<CallerIndex> pending_index;
  stream_->read_records<CallerStreamHeader>([&](const CallerStreamHeader& header, MutableBytes payload) {
    if (pending_index && *pending_index != header.caller_index) process_caller(*pending_index, true);
    pending_index = header.caller_index;
    const auto entry = callers_.find(header.caller_index);
    if (entry != callers_.end())
      static_cast<MultiplexedCaller&>(*entry->second.caller).receive_datagram(header, payload);
  });
  if (pending_index) process_caller(*pending_index, true);
  if (stream_->has_failed()) throw std::runtime_error("the emulator closed the stream of the multiplexed callers");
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
    if (!stream_) poller_.remove_fd(static_cast<SdkCaller&>(*active.caller).get_fd());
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
