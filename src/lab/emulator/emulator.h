// The link emulator (docs/lab.md): a scenario's network between real sockets on loopback.
#pragma once

#include "lab/checker/tool_health.h"
#include "lab/emulator/datagram_tunnel.h"
#include "lab/emulator/emulator_context.h"
#include "lab/emulator/stream_proxy.h"

namespace wovenline {

class CallerStreamSet;
class DatagramWorker;
class Poller;
class PortTable;

struct EmulatorResults {
  WireCounters wire;
  ToolHealth health;
};

class Emulator {
 public:
  // Binds every address. scenario outlives the emulator. Throws std::system_error if an address is in use.
  Emulator(const Scenario& scenario, EmulatorConfig config);
  ~Emulator();

  // Starts carrying datagrams. With several machines, it blocks until all their emulators have called it.
  // Scenario time is negative, so that no event applies, until get_context().clock.set_start_time.
  // With expects_caller_streams, workers run every kMultiplexedPassInterval.
  void start_workers(bool expects_caller_streams = false);
  // Stops carrying datagrams.
  EmulatorResults stop_workers();

  EmulatorContext& get_context() { return context_; }
  TunnelCounters get_tunnel_counters() const { return tunnels_->get_counters(); }
  StreamProxy& get_stream_proxy() { return stream_proxy_; }

 private:
  EmulatorContext context_;
  std::vector<Poller> pollers_;
  std::unique_ptr<PortTable> ports_;
  std::unique_ptr<TunnelSet> tunnels_;
  std::unique_ptr<CallerStreamSet> caller_streams_;
  StreamProxy stream_proxy_;
  std::vector<std::unique_ptr<DatagramWorker>> workers_;
};

}  // namespace wovenline
