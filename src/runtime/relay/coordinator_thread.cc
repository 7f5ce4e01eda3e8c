#include "runtime/relay/coordinator_thread.h"

namespace wovenline {

void CoordinatorThread::start_thread(Relay& relay) {
  thread_ = std::jthread([this, &relay](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "coordinator");
    run_loop(stop_token, relay);
  });
}

void CoordinatorThread::wake_thread() {
  if (!is_wake_requested_.exchange(true)) wake_event_.set_event();
}

void CoordinatorThread::run_loop(const std::stop_token& stop_token, Relay& relay) {
  const std::stop_callback wake_on_stop(stop_token, [this] { wake_event_.set_event(); });
  while (!stop_token.stop_requested()) {
    // An exchange, so that the poll sees what was posted before a request that set no event.
    is_wake_requested_.exchange(false);
    poll_time_ = read_unslewed_clock();
    const Instant timeout = relay.poll_coordinator(poll_time_);
    if (wait_until_readable(wake_event_.get_fd(), timeout - read_unslewed_clock())) wake_event_.clear_event();
  }
}

}  // namespace wovenline
