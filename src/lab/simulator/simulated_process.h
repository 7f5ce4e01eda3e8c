#pragma once

#include "lab/simulator/engine/engine.h"
#include "lab/workload/call_plan.h"

namespace wovenline {

// The wall clock reading at scenario time zero: 2030-01-01 00:00:00 UTC.
inline constexpr MeshTime kSimulationEpoch{1'893'456'000s};

// A relay's default socket buffer, of which the kernel charges each datagram its size and about this much overhead.
inline constexpr size_t kSimulatedSocketSize = 4 << 20;
inline constexpr size_t kSocketOverheadPerDatagram = 768;
// From a datagram or a timeout to the poll: the wake-up of a real worker. What arrives meanwhile joins the batch.
inline constexpr Duration kWakeUpDelay = 50us;

// What relays and callers have in common: a clock, entropy, and a socket that buffers while the process is paused.
class SimulatedProcess : public SimulatedNode {
 public:
  // Pauses nest.
  void pause_process();
  void resume_process();

 protected:
  SimulatedProcess(const SkewedClock& clock, uint64_t seed) : entropy_(seed), clock_(clock) {}

  virtual void process_datagram(const NetworkPath& source, MutableBytes datagram, Duration socket_delay) = 0;
  virtual void process_timer() = 0;

  // For a process that ends.
  void close_socket();
  Instant get_local_time() const { return clock_.to_local_time(get_time()); }
  // The true time of a timeout that protocol code returned.
  Duration to_true_time(Instant timeout) const;

  SeededEntropy entropy_;

 private:
  void receive_datagram(const NetworkPath& source, MutableBytes datagram) final;
  void handle_timer() final;

  SkewedClock clock_;
  int pause_count_ = 0;
  std::vector<std::tuple<Duration, NetworkPath, ByteVector>> buffered_datagrams_;
  size_t buffered_size_ = 0;
};

}  // namespace wovenline
