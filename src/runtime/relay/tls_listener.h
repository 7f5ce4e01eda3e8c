#pragma once

#include <atomic>
#include <thread>

#include "net/tls_transport.h"
#include "runtime/relay/datagram_queue.h"

namespace wovenline {

// Serves the callers that fall back to TLS, on a thread of its own, so that handshakes never delay a worker.
class TlsListener {
 public:
  using DatagramHandler = std::function<void(const NetworkPath& source, Bytes datagram, bool is_authenticated)>;

  // Throws std::system_error if it cannot bind.
  explicit TlsListener(const std::vector<SocketAddress>& addresses);

  // handle_datagram runs on the listener's thread.
  void start_thread(DatagramHandler handle_datagram);
  void stop_thread() { thread_ = {}; }

  // These are thread-safe.
  void send_datagram(const NetworkPath& path, Bytes datagram);
  // Handshakes get a share of the CPU that the busiest worker's load, from 0 to 1, leaves.
  void set_worker_load(double load) { worker_load_ = load; }
  size_t get_stream_count() const { return stream_count_; }
  uint64_t get_drop_count() const { return drop_count_ + outgoing_datagrams_.get_drop_count(); }
  uint64_t get_refused_handshake_count() const { return refused_handshake_count_; }
  uint64_t get_evicted_stream_count() const { return evicted_stream_count_; }

 private:
  void run_loop(const std::stop_token& stop_token, const DatagramHandler& handle_datagram);

  Poller poller_;
  WakeEvent wake_event_;
  TlsTransport transport_;
  DatagramQueue outgoing_datagrams_;
  std::atomic<size_t> stream_count_ = 0;
  std::atomic<uint64_t> drop_count_ = 0;
  std::atomic<uint64_t> refused_handshake_count_ = 0;
  std::atomic<uint64_t> evicted_stream_count_ = 0;
  std::atomic<double> worker_load_ = 0;
  std::jthread thread_;
};

}  // namespace wovenline
