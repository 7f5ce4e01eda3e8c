// The relay role, without sockets, threads or clocks.
#pragma once

#include <functional>
#include <memory>

#include "common/datagram.h"
#include "relay/load_meter.h"
#include "relay/relay_config.h"
#include "relay/relay_status.h"

namespace wovenline {

// A relay has config.worker_count workers and one coordinator. Each of those belongs to one thread at a time. Methods
// that name none of them may be called from any thread.
class Relay {
 public:
  // wake_thread asks the driver to poll that worker soon, or the coordinator if the index is config.worker_count. It is
  // called from any thread. entropy outlives the relay.
  Relay(const RelayConfig& config, Instant now, MeshTime wall_time, EntropySource& entropy,
        std::function<void(size_t thread_index)> wake_thread);
  ~Relay();

  // Any worker accepts any datagram, but one for another worker is copied (see kSteeringByteOffset).
  // The driver calls poll after each batch of datagrams. socket_delay is the time since the kernel received it.
  void receive_datagram(size_t worker_index, Instant now, const NetworkPath& source, MutableBytes datagram,
                        Duration socket_delay = {});
  // The worker that will answer a caller's datagram, for a driver whose connections belong to one worker each. It
  // places the call of an authentic hello. Returns nullopt for anything but that and data.
  std::optional<size_t> select_worker(Instant now, Bytes datagram);
  // Optional: call before each batch of datagrams, so that their cache misses overlap.
  void prefetch_connections(size_t worker_index, std::span<const ReceivedDatagram> datagrams) const;
  // Runs the timers, sends what is due, and returns the worker's next timeout.
  Instant poll(size_t worker_index, Instant now, DatagramSink& sink);
  // Returns the coordinator's next timeout.
  Instant poll_coordinator(Instant now);
  // Takes each sample of the worker's LoadMeter. The result is for LoadMeter::update_batching.
  PassPacing record_load(size_t worker_index, const LoadSample& sample);
  const RelayCounters& get_counters(size_t worker_index) const;

  // Called at the start and a few times a second. ntp_error_bound is absent unless the kernel reports the wall clock as
  // synchronized.
  void observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> ntp_error_bound);
  // The value for RelayConfig::saved_clock_state.
  ByteVector export_clock_state() const;
  void set_keys(const MeshKeys& keys);
  void begin_drain();
  // True once callers and transit traffic have left, or drain_timeout has passed.
  bool is_drained() const;

  // Called this often, because a burst of calls is admitted until the report arrives.
  static constexpr Duration kUrgencyCheckInterval = 50ms;
  bool is_load_report_urgent() const;
  // Called once per kLoadReportInterval, and earlier if is_load_report_urgent.
  // now is on the clock of the workers. See StatusBoard::take_load_report.
  LoadReport build_load_report(Instant now = kDistantPast);
  void apply_control_update(const ControlUpdate& update);
  // For the loss of the leader. The callers of a revoked call then wait briefly for the next one before they end.
  void mark_revocations_stale();
  // For a new leader, whose ledger may be a restored one. It revokes any deleted call that attaches again.
  void forget_revocations();
  // Up to 250 ms old.
  RelayStatus get_status() const;

  // Passes the call's attachments to callback, on a worker's thread.
  void describe_call(CallId call_id, std::function<void(std::vector<CallerDetails>)> callback);

  // Fault injection for tests: the relay acknowledges everything and forwards nothing.
  void set_black_hole(bool enabled);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline
