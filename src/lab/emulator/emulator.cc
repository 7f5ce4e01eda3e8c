#include "lab/emulator/emulator.h"

#include "lab/emulator/datagram_worker.h"

namespace wovenline {
namespace {

// A datagram is delivered half of this late on average. See journal/emulator.md.
constexpr Duration kPollInterval = 250us;

}  // namespace

Emulator::Emulator(const Scenario& scenario, EmulatorConfig config)
    : context_(scenario, std::move(config)),
      pollers_(context_.config.worker_count),
      ports_(std::make_unique<PortTable>(context_, pollers_)),
      tunnels_(std::make_unique<TunnelSet>(context_.config.machines)),
      caller_streams_(std::make_unique<CallerStreamSet>(context_.config.addresses, pollers_)),
      stream_proxy_(context_) {}

Emulator::~Emulator() = default;

void Emulator::start_workers(bool expects_caller_streams) {
  if (!workers_.empty()) return;
  tunnels_->connect_tunnels(pollers_);
  for (size_t index = 0; index < pollers_.size(); ++index) {
    workers_.push_back(
        std::make_unique<DatagramWorker>(index, context_, *ports_, *tunnels_, *caller_streams_, pollers_[index],
                                         expects_caller_streams ? kMultiplexedPassInterval : kPollInterval));
  }
}

EmulatorResults Emulator::stop_workers() {
  EmulatorResults results{stream_proxy_.copy_wire_counters()};
  results.health.lost_packet_count = ports_->get_receive_drop_count();
  for (const auto& worker : workers_) {
    worker->stop_thread();
    results.wire.merge_counters(worker->get_wire_counters());
    results.health.merge_health(worker->get_health());
  }
  return results;
}

}  // namespace wovenline
