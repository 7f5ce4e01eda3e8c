#include "runtime/relay/relay_worker.h"

#include <fmt/format.h>

#include <cmath>

#include "net/clocks.h"
#include "runtime/relay/huge_pages.h"

namespace wovenline {
namespace {

// How often the CPU load is measured and the choice between batching and waiting is made.
constexpr Duration kMeasurementInterval = 100ms;
// An idle worker still updates its statistics this often, which the liveness check relies on.
constexpr Duration kMaxWaitTime = 500ms;
// Under overload, a pass stops reading after this long, so that timers, acknowledgements and shedding keep running.
constexpr Duration kMaxReceiveTime = 2ms;
// Between these loads the batch delay grows to kMaxDelayFactor times the configured one: near saturation, capacity is
// worth more than a millisecond.
constexpr double kLowBatchingLoad = 0.7;
constexpr double kHighBatchingLoad = 0.9;
constexpr double kMaxDelayFactor = 3;
constexpr double kLoadSmoothing = 0.25;
// A neighbour suspects a relay after about 80 ms without an acknowledgement, of which 25 ms is the usual delay.
constexpr Duration kStallDuration = 50ms;
// Batching saves wake-ups only once more than one event arrives per batch delay.
constexpr double kMinEventsPerBatch = 1.5;
// A timeout at least kCoarseTimeout away is rounded up to a multiple of kTimerGranularity, so that the probe timers of
// many trunks share wake-ups.
constexpr Duration kCoarseTimeout = 16ms;
constexpr Duration kTimerGranularity = 2ms;

}  // namespace

RelayWorker::RelayWorker(size_t index, UdpSockets sockets, Duration receive_batch_delay, TlsListener* tls_listener)
    : index_(index),
      sockets_(std::move(sockets)),
      receive_batch_delay_(receive_batch_delay),
      tls_listener_(tls_listener),
      interval_start_time_(read_unslewed_clock()),
      statistics_{.update_time = interval_start_time_} {
  for (const auto& socket : sockets_) poll_entries_.push_back({socket->get_fd(), POLLIN, POLLIN});
  poll_entries_.push_back({wake_event_.get_fd(), POLLIN});
}

void RelayWorker::start_thread(Relay& relay) {
  thread_ = std::jthread([this, &relay](const std::stop_token& stop_token) {
    request_huge_pages_for_thread_heap();
    pthread_setname_np(pthread_self(), fmt::format("worker-{}", index_).c_str());
    run_loop(stop_token, relay);
  });
}

void RelayWorker::wake_worker() {
  if (wake_state_.exchange(WakeState::kWakeRequested) == WakeState::kWaiting) wake_event_.set_event();
}

void RelayWorker::deliver_tls_datagram(const NetworkPath& source, Bytes datagram) {
  if (tls_datagrams_.push_datagram(source, datagram) == DatagramQueue::PushResult::kQueuedFirst) wake_worker();
}

WorkerStatistics RelayWorker::get_statistics() const {
  const std::scoped_lock lock(statistics_mutex_);
  WorkerStatistics statistics = statistics_;
  for (const auto& socket : sockets_) statistics.receive_drops += socket->get_receive_drop_count();
  return statistics;
}

void RelayWorker::commit_datagram(const NetworkPath& path, size_t size) {
  if (path.transport == Transport::kUdp) {
    send_batch_.select_socket(sockets_.front()->can_reach(path.remote.ip) ? *sockets_.front() : *sockets_.back());
    send_batch_.commit_datagram(path, size);
  } else if (tls_listener_ != nullptr) {
    tls_listener_->send_datagram(path, send_batch_.begin_datagram().first(size));
  }
}

void RelayWorker::run_loop(const std::stop_token& stop_token, Relay& relay) {
  const std::stop_callback wake_on_stop(stop_token, [this] { wake_event_.set_event(); });
  Instant planned_time = kNever;
  while (!stop_token.stop_requested()) {
    const Instant start_time = read_unslewed_clock();
    if (wake_state_.exchange(WakeState::kRunning) == WakeState::kWakeRequested) ++wake_request_count_;
    const bool has_backlog = receive_datagrams(relay, start_time);
    const Instant timeout = relay.poll(index_, read_unslewed_clock(), *this);
    send_batch_.flush_datagrams();

    const Instant now = read_unslewed_clock();
    if (has_backlog) backlog_time_ += now - start_time;
    ++pass_count_;
    max_lateness_ = std::max(max_lateness_, now - std::min(start_time, planned_time));
    if (now - interval_start_time_ >= kMeasurementInterval) publish_statistics(relay, now);
    if (!has_backlog && !is_batching_) {
      planned_time = std::max(timeout, now);
      wait_for_work(now, timeout);
      continue;
    }
    planned_time = now;
    // Nothing wakes a batching worker, so neither it nor the threads and interrupts that feed it pay for wake-ups.
    if (!has_backlog) std::this_thread::sleep_for(start_time + pass_interval_ - now);
    for (pollfd& entry : poll_entries_) entry.revents = POLLIN;
  }
}

bool RelayWorker::receive_datagrams(Relay& relay, Instant pass_start_time) {
  tls_datagrams_.drain_datagrams([&](const NetworkPath& source, MutableBytes datagram) {
    relay.receive_datagram(index_, read_unslewed_clock(), source, datagram);
  });
  bool has_backlog = false;
  for (size_t socket_index = 0; socket_index < sockets_.size(); ++socket_index) {
    if (poll_entries_[socket_index].revents == 0) continue;
    Instant now;
    do {
      const std::span<const ReceivedDatagram> datagrams = receive_batch_.receive_datagrams(*sockets_[socket_index]);
      // Read after the system call: the clock bounds need a time that is not before the arrival.
      now = read_unslewed_clock();
      for (const ReceivedDatagram& datagram : datagrams)
        relay.receive_datagram(index_, now, datagram.source, datagram.payload);
      message_count_ += receive_batch_.get_message_count();
    } while (receive_batch_.was_full() && now - pass_start_time < kMaxReceiveTime);
    has_backlog |= receive_batch_.was_full();
  }
  return has_backlog;
}

void RelayWorker::wait_for_work(Instant now, Instant timeout) {
  timeout = std::min(timeout, now + kMaxWaitTime);
  if (timeout - now >= kCoarseTimeout) timeout += kTimerGranularity - timeout.time_since_epoch() % kTimerGranularity;
  WakeState expected_state = WakeState::kRunning;
  const bool may_block = wake_state_.compare_exchange_strong(expected_state, WakeState::kWaiting);
  wait_until_ready(poll_entries_, may_block ? timeout - now : Duration::zero());
  if (poll_entries_.back().revents != 0) wake_event_.clear_event();
}

void RelayWorker::publish_statistics(Relay& relay, Instant now) {
  const double interval_seconds = to_seconds(now - std::exchange(interval_start_time_, now));
  // Time that other processes take from the worker counts only if it makes the worker fall behind.
  const Duration cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID) - cpu_time_;
  cpu_time_ += cpu_time;
  const Duration busy_time = std::max(cpu_time, std::exchange(backlog_time_, {}));
  const double cpu_load = std::min(to_seconds(busy_time) / interval_seconds, 1.0);
  relay.set_cpu_load(index_, cpu_load);
  const double events_per_second = (message_count_ + std::exchange(wake_request_count_, 0)) / interval_seconds;
  is_batching_ = events_per_second * to_seconds(receive_batch_delay_) >= kMinEventsPerBatch;
  smoothed_load_ += kLoadSmoothing * (cpu_load - smoothed_load_);
  const double pressure =
      std::clamp((smoothed_load_ - kLowBatchingLoad) / (kHighBatchingLoad - kLowBatchingLoad), 0.0, 1.0);
  pass_interval_ = from_seconds(to_seconds(receive_batch_delay_) * std::lerp(1.0, kMaxDelayFactor, pressure));

  const std::scoped_lock lock(statistics_mutex_);
  statistics_.update_time = now;
  statistics_.cpu_load = cpu_load;
  statistics_.passes += std::exchange(pass_count_, 0);
  statistics_.received_messages += std::exchange(message_count_, 0);
  if (const Duration lateness = std::exchange(max_lateness_, {}); lateness >= kStallDuration) {
    ++statistics_.stalls;
    statistics_.last_stall_duration = lateness;
    statistics_.last_stall_cpu_time = cpu_time;
  }
  statistics_.sent = send_batch_.get_counters();
}

}  // namespace wovenline
