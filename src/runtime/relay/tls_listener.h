#pragma once

#include <thread>

#include "runtime/relay/tls_shard.h"

namespace wovenline {

// A thread that accepts TLS streams and runs their handshakes, so that those never delay a worker.
class TlsListener {
 public:
  // All listeners accept from the same sockets, so a stalled one holds only the handshakes that it has begun.
  TlsListener(std::span<const FileDescriptor> sockets, TlsTransportConfig config, size_t listener_count);

  void start_thread();
  void stop_thread() { thread_ = {}; }

  // These are thread-safe. Handshakes get a share of the CPU that the busiest worker's load, from 0 to 1, leaves.
  void set_worker_load(double load) { worker_load_ = load; }
  void add_statistics(TlsStatistics& total) const { shard_.add_statistics(total); }

 private:
  void run_loop(const std::stop_token& stop_token);

  TlsShard shard_;
  WakeEvent wake_event_;
  std::atomic<double> worker_load_ = 0;
  std::jthread thread_;
};

}  // namespace wovenline
