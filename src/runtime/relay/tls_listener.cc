#include "runtime/relay/tls_listener.h"

#include <fcntl.h>

#include "net/clocks.h"
#include "relay/load_meter.h"

namespace wovenline {
namespace {

// Of all listeners together. A stream stays for only three round trips.
constexpr double kDescriptorShare = 0.15;

}  // namespace

TlsListener::TlsListener(std::span<const FileDescriptor> sockets, TlsTransportConfig config, size_t listener_count)
    : shard_(std::move(config), kDescriptorShare / static_cast<double>(listener_count)) {
  for (const FileDescriptor& socket : sockets) {
    shard_.get_transport().add_listener(
        FileDescriptor(check_system_call(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0), "cannot duplicate a TCP socket")));
  }
}

void TlsListener::start_thread() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "tls");
    run_loop(stop_token);
  });
}

void TlsListener::run_loop(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [this] { wake_event_.set_event(); });
  LoadMeter load_meter(read_monotonic_clock(), /*receive_batch_delay=*/0ms);
  std::array<pollfd, 2> poll_entries{{{shard_.get_fd(), POLLIN}, {wake_event_.get_fd(), POLLIN}}};
  double own_load = 0;
  while (!stop_token.stop_requested()) {
    const Instant now = read_monotonic_clock();
    load_meter.begin_pass(now);
    shard_.get_transport().set_cpu_load(std::max(own_load, worker_load_.load()));
    const size_t event_count = shard_.receive_datagrams(now, [](const NetworkPath&, Bytes) {});
    shard_.flush_streams(now);
    const Instant end_time = read_monotonic_clock();
    if (load_meter.end_pass(end_time, event_count)) own_load = load_meter.take_sample(end_time, {}, 0).load;
    wait_until_ready(poll_entries, load_meter.begin_wait(end_time, kNever).end_time - end_time);
  }
}

}  // namespace wovenline
