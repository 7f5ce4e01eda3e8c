#include "lab/emulator/emulator.h"

#include <cmath>

#include "lab/emulator/datagram_worker.h"

namespace wovenline {
namespace {

// About half of what a worker carries when each datagram is a kernel message of its own.
constexpr double kMessagesPerWorker = 50'000;
// Estimates of the kernel messages per second through the emulator: of a caller's audio and feedback on all hops, of
// each kbit/s of its video, and of the probes and updates on one trunk.
constexpr double kMessagesPerCaller = 250;
constexpr double kMessagesPerVideoKbit = 0.2;
constexpr double kMessagesPerTrunk = 25;
constexpr size_t kTypicalTrunkCount = 46;
// The estimate ignores further hops and repair, which saturate two workers on four lossy hops. A large machine
// therefore gives a busy scenario at least this many.
constexpr unsigned kMinBusyWorkerCount = 4;
constexpr unsigned kCoresPerExtraWorker = 8;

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
  tunnels_->connect_tunnels(
      std::span(pollers_).first(expects_caller_streams ? (pollers_.size() + 1) / 2 : pollers_.size()));
  for (size_t index = 0; index < pollers_.size(); ++index) {
    workers_.push_back(
        std::make_unique<DatagramWorker>(index, context_, *ports_, *tunnels_, *caller_streams_, pollers_[index]));
  }
}

EmulatorResults Emulator::stop_workers() {
  EmulatorResults results{WireCounters(context_.scenario)};
  results.health.lost_packet_count = ports_->get_receive_drop_count();
  for (const auto& worker : workers_) {
    worker->stop_thread();
    results.wire.merge_counters(worker->get_wire_counters());
    results.health.merge_health(worker->get_health());
  }
  return results;
}

size_t choose_worker_count(const Scenario& scenario, size_t machine_count) {
  double message_rate =
      kMessagesPerTrunk * scenario.relays.size() * std::min(scenario.relays.size(), kTypicalTrunkCount);
  for (const CallGroup& group : scenario.groups) {
    double caller_rate = kMessagesPerCaller;
    for (const double kbit_s : group.video_kbit_s) caller_rate += kMessagesPerVideoKbit * kbit_s;
    message_rate += 2 * group.count * caller_rate * group.rate_multiplier;
  }
  const size_t limit = std::max(std::thread::hardware_concurrency() / 2, 2U);
  const auto count = std::clamp<size_t>(std::ceil(message_rate / machine_count / kMessagesPerWorker), 1, limit);
  return count > 1 ? std::max<size_t>(count, std::min(std::thread::hardware_concurrency() / kCoresPerExtraWorker,
                                                      kMinBusyWorkerCount))
                   : count;
}

}  // namespace wovenline
