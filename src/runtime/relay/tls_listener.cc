#include "runtime/relay/tls_listener.h"

#include <unistd.h>

#include "net/clocks.h"
#include "relay/load_meter.h"
#include "wire/datagram_header.h"

namespace wovenline {
namespace {

// Longer than a caller's own timeout, so the caller is the one who decides to redial.
constexpr Duration kIdleTimeout = 10s;
// More callers than one thread can serve with video; it bounds the memory of handshakes to about 200 MiB.
constexpr size_t kMaxMainStreamCount = 4096;

// A quarter of the file descriptors is left for the admin port, load reports and files.
size_t compute_stream_limit() { return std::min<size_t>(3 * kMaxMainStreamCount, sysconf(_SC_OPEN_MAX) / 4 * 3); }

// A relay answers a replayed hello too, but sends data only to a peer that has proved its link keys.
bool is_data_datagram(Bytes datagram) {
  ByteReader reader(datagram);
  const std::optional<DatagramHeader> header = read_datagram_header(reader);
  return header && header->type == DatagramType::kData;
}

}  // namespace

TlsListener::TlsListener(const std::vector<SocketAddress>& addresses)
    : transport_({.endpoint = TlsEndpoint::kServer,
                  .idle_timeout = kIdleTimeout,
                  .max_stream_count = compute_stream_limit(),
                  .max_main_stream_count = kMaxMainStreamCount},
                 poller_) {
  for (const SocketAddress& address : addresses) transport_.listen_on(address);
  poller_.add_fd(wake_event_.get_fd(), wake_event_.get_fd());
}

void TlsListener::start_thread(DatagramHandler handle_datagram) {
  thread_ = std::jthread([this, handler = std::move(handle_datagram)](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "tls");
    run_loop(stop_token, handler);
  });
}

void TlsListener::send_datagram(const NetworkPath& path, Bytes datagram) {
  if (outgoing_datagrams_.push_datagram(path, datagram) == DatagramQueue::PushResult::kQueuedFirst)
    wake_event_.set_event();
}

void TlsListener::run_loop(const std::stop_token& stop_token, const DatagramHandler& handle_datagram) {
  const std::stop_callback wake_on_stop(stop_token, [this] { wake_event_.set_event(); });
  LoadMeter load_meter(read_monotonic_clock(), /*receive_batch_delay=*/0ms);
  double own_load = 0;
  Duration timeout{};
  while (!stop_token.stop_requested()) {
    const std::span<const uint64_t> tokens = poller_.wait_for_events(timeout);
    const Instant now = read_monotonic_clock();
    load_meter.begin_pass(now);
    transport_.set_cpu_load(std::max(own_load, worker_load_.load()));
    for (const uint64_t token : tokens) {
      if (token == static_cast<uint64_t>(wake_event_.get_fd())) wake_event_.clear_event();
      transport_.handle_event(now, token, [&](const NetworkPath& source, Bytes datagram) {
        handle_datagram(source, datagram, transport_.is_authenticated(source.remote));
      });
    }
    outgoing_datagrams_.drain_datagrams([&](const NetworkPath& path, Bytes datagram) {
      if (is_data_datagram(datagram)) transport_.mark_authenticated(path.remote);
      if (!transport_.queue_datagram(now, path, datagram)) ++drop_count_;
    });
    transport_.flush_streams(now);
    stream_count_ = transport_.get_stream_count();
    refused_handshake_count_ = transport_.get_refused_handshake_count();
    evicted_stream_count_ = transport_.get_evicted_stream_count();
    const Instant end_time = read_monotonic_clock();
    if (load_meter.end_pass(end_time, tokens.size())) own_load = load_meter.take_sample(end_time, {}, 0).load;
    timeout = load_meter.begin_wait(end_time, kNever).end_time - end_time;
  }
}

}  // namespace wovenline
