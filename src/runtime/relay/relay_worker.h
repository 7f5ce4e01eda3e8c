// One forwarding thread: its sockets, and the loop that feeds one worker index of the Relay.
#pragma once

#include <atomic>
#include <thread>

#include "net/poller.h"
#include "net/receive_batch.h"
#include "net/send_batch.h"
#include "relay/relay.h"
#include "runtime/relay/tls_listener.h"
#include "runtime/relay/worker_sockets.h"
#include "runtime/support/cgroup_monitor.h"

namespace wovenline {

// Counts are since the start.
struct WorkerStatistics {
  Instant update_time;
  // LoadSample::load of the last sample.
  double cpu_load = 0;
  uint64_t passes = 0;
  // Passes that ended so late that neighbours may have failed over, and of the last one its lateness and the CPU time
  // that the worker had in that measurement interval.
  uint64_t stalls = 0;
  Duration last_stall_duration{};
  Duration last_stall_cpu_time{};
  uint64_t received_messages = 0;
  // Messages that the kernel dropped before the worker could read them.
  uint64_t receive_drops = 0;
  SendCounters sent;
};

class RelayWorker final : DatagramSink {
 public:
  // sockets holds one per IP family. tls_listener may be null.
  RelayWorker(size_t index, UdpSockets sockets, Duration receive_batch_delay, TlsListener* tls_listener);

  void start_thread(Relay& relay);
  void stop_thread() { thread_ = {}; }

  // These three are thread-safe.
  void wake_worker();
  void deliver_tls_datagram(const NetworkPath& source, Bytes datagram, bool is_authenticated);
  uint64_t count_tls_drops() const {
    return tls_datagrams_.get_drop_count() + unauthenticated_tls_datagrams_.get_drop_count();
  }
  WorkerStatistics get_statistics() const;

 private:
  MutableBytes begin_datagram() override { return send_batch_.begin_datagram(); }
  void commit_datagram(const NetworkPath& path, size_t size) override;

  void run_loop(const std::stop_token& stop_token, Relay& relay);
  // Returns whether the sockets still hold datagrams.
  bool receive_datagrams(Relay& relay, Instant pass_start_time);
  void wait_for_work(Duration timeout);
  uint64_t count_receive_drops() const;
  void publish_statistics(Relay& relay, Instant now);

  const size_t index_;
  const UdpSockets sockets_;
  TlsListener* const tls_listener_;
  // Few enough messages that their buffers and connections stay in the cache until they are handled.
  ReceiveBatch receive_batch_{16};
  SendBatch send_batch_;
  DatagramQueue tls_datagrams_;
  // Separate, so that no count of streams without a ticket can fill the queue of callers.
  DatagramQueue unauthenticated_tls_datagrams_;
  WakeEvent wake_event_;
  // The sockets, then wake_event_.
  std::vector<pollfd> poll_entries_;

  LoadMeter load_meter_;
  CgroupMonitor cgroup_monitor_;
  // The sockets were empty at or after this time.
  Instant drain_time_ = kDistantPast;
  // Since the last publish_statistics.
  Duration max_lateness_{};
  uint64_t pass_count_ = 0;
  uint64_t message_count_ = 0;

  enum class WakeState : uint8_t { kRunning, kWakeRequested, kWaiting };
  // Other threads write it, so it has a cache line of its own.
  alignas(64) std::atomic<WakeState> wake_state_ = WakeState::kRunning;
  alignas(64) mutable std::mutex statistics_mutex_;
  WorkerStatistics statistics_;
  std::jthread thread_;
};

}  // namespace wovenline
