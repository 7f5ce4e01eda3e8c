#include "runtime/relay/relay_worker.h"

#include <fmt/format.h>

#include <cmath>

#include "net/clocks.h"
#include "runtime/relay/huge_pages.h"

namespace wovenline {
namespace {

// A neighbour suspects a relay after about 80 ms without an acknowledgement, of which 25 ms is the usual delay.
constexpr Duration kStallDuration = 50ms;

}  // namespace

RelayWorker::RelayWorker(size_t index, UdpSockets sockets, Duration receive_batch_delay, TlsListener* tls_listener)
    : index_(index),
      sockets_(std::move(sockets)),
      tls_listener_(tls_listener),
      load_meter_(read_unslewed_clock(), receive_batch_delay),
      statistics_{.update_time = read_unslewed_clock()} {
  for (const auto& socket : sockets_) {
    set_socket_option(socket->get_fd(), SOL_SOCKET, SO_TIMESTAMP, 1);
    poll_entries_.push_back({socket->get_fd(), POLLIN, POLLIN});
  }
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

void RelayWorker::deliver_tls_datagram(const NetworkPath& source, Bytes datagram, bool is_authenticated) {
  DatagramQueue& queue = is_authenticated ? tls_datagrams_ : unauthenticated_tls_datagrams_;
  if (queue.push_datagram(source, datagram) == DatagramQueue::PushResult::kQueuedFirst) wake_worker();
}

WorkerStatistics RelayWorker::get_statistics() const {
  const std::scoped_lock lock(statistics_mutex_);
  WorkerStatistics statistics = statistics_;
  statistics.receive_drops = count_receive_drops();
  return statistics;
}

uint64_t RelayWorker::count_receive_drops() const {
  uint64_t drop_count = 0;
  for (const auto& socket : sockets_) drop_count += socket->get_receive_drop_count();
  return drop_count;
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
    const bool was_woken = wake_state_.exchange(WakeState::kRunning) == WakeState::kWakeRequested;
    const uint64_t earlier_message_count = message_count_;
    load_meter_.begin_pass(start_time);
    const bool has_backlog = receive_datagrams(relay, start_time);
    const Instant timeout = relay.poll(index_, read_unslewed_clock(), *this);
    send_batch_.flush_datagrams();

    const Instant now = read_unslewed_clock();
    ++pass_count_;
    max_lateness_ = std::max(max_lateness_, now - std::min(start_time, planned_time));
    if (load_meter_.end_pass(now, message_count_ - earlier_message_count + (was_woken ? 1 : 0))) {
      publish_statistics(relay, now);
    }
    planned_time = now;
    for (pollfd& entry : poll_entries_) entry.revents = POLLIN;
    if (has_backlog) continue;
    drain_time_ = start_time;
    const LoadMeter::Wait wait = load_meter_.begin_wait(now, timeout);
    planned_time = wait.end_time;
    wait.is_batching ? std::this_thread::sleep_for(wait.end_time - now) : wait_for_work(wait.end_time - now);
  }
}

bool RelayWorker::receive_datagrams(Relay& relay, Instant pass_start_time) {
  for (DatagramQueue* queue : {&unauthenticated_tls_datagrams_, &tls_datagrams_}) {
    queue->drain_datagrams([&](const NetworkPath& source, MutableBytes datagram) {
      relay.receive_datagram(index_, read_unslewed_clock(), source, datagram);
    });
  }
  bool has_backlog = false;
  for (size_t socket_index = 0; socket_index < sockets_.size(); ++socket_index) {
    if (poll_entries_[socket_index].revents == 0) continue;
    Instant now;
    do {
      const std::span<const ReceivedDatagram> datagrams = receive_batch_.receive_datagrams(*sockets_[socket_index]);
      // Read after the system call: the clock bounds need a time that is not before the arrival.
      now = read_unslewed_clock();
      const MeshTime wall_time = read_wall_clock();
      relay.prefetch_connections(index_, datagrams);
      for (const ReceivedDatagram& datagram : datagrams) {
        // The kernel stamps with the wall clock, which can step.
        const Duration socket_delay = std::clamp(wall_time - datagram.kernel_time, 0us, now - drain_time_);
        load_meter_.record_arrival(now, now - socket_delay);
        relay.receive_datagram(index_, now, datagram.source, datagram.payload, socket_delay);
      }
      message_count_ += receive_batch_.get_message_count();
    } while (receive_batch_.was_full() && now - pass_start_time < kMaxReceiveTime);
    has_backlog |= receive_batch_.was_full();
  }
  return has_backlog;
}

void RelayWorker::wait_for_work(Duration timeout) {
  WakeState expected_state = WakeState::kRunning;
  const bool may_block = wake_state_.compare_exchange_strong(expected_state, WakeState::kWaiting);
  wait_until_ready(poll_entries_, may_block ? timeout : Duration::zero());
  if (poll_entries_.back().revents != 0) wake_event_.clear_event();
}

void RelayWorker::publish_statistics(Relay& relay, Instant now) {
  LoadSample sample = load_meter_.take_sample(now, read_clock(CLOCK_THREAD_CPUTIME_ID), count_receive_drops());
  // A worker can be idle for most of a period and still exhaust its quota.
  if (cgroup_monitor_.check_throttling(now)) sample.load = 1;
  load_meter_.update_batching(relay.record_load(index_, sample));

  const std::scoped_lock lock(statistics_mutex_);
  statistics_.update_time = now;
  statistics_.cpu_load = sample.load;
  statistics_.passes += std::exchange(pass_count_, 0);
  statistics_.received_messages += std::exchange(message_count_, 0);
  if (const Duration lateness = std::exchange(max_lateness_, {}); lateness >= kStallDuration) {
    ++statistics_.stalls;
    statistics_.last_stall_duration = lateness;
    statistics_.last_stall_cpu_time = sample.cpu_time;
  }
  statistics_.sent = send_batch_.get_counters();
}

}  // namespace wovenline
