#include "relay/worker_context.h"

#include "relay/worker.h"

namespace wovenline {
namespace {

constexpr Duration kTimerGrid = 100ms;
constexpr Duration kPathRequestInterval = 100ms;
constexpr size_t kMaxPathRequestCount = 1024;

}  // namespace

WorkerContext::WorkerContext(SharedState& shared_state, size_t worker_index, Instant start_time)
    : shared(shared_state),
      index(worker_index),
      now(start_time),
      random(shared.entropy.draw_integer()),
      keys(shared.config.keys),
      keys_time(start_time),
      paths(shared.config.path_selection, shared.config.self.id, random()),
      outboxes(shared.config.worker_count),
      grid_origin_(start_time - random.draw_duration(0s, kTimerGrid)),
      path_requests_(kMaxPathRequestCount, kPathRequestInterval) {}

void WorkerContext::post_to_coordinator(std::function<void(Coordinator&)> task) {
  post_task(0, [task = std::move(task)](Worker& worker) { task(*worker.coordinator); });
}

void WorkerContext::hand_off_packet(size_t worker_index, const Packet& packet) {
  PacketHeaderBuffer buffer;
  outboxes[worker_index].append_record(nullptr, encode_packet_header(packet.header, buffer), packet.body);
}

void WorkerContext::request_path(RelayId destination) {
  path_requests_.remove_expired(now);
  if (path_requests_.find_entry(destination) != nullptr) return;
  path_requests_.insert_entry(now, destination, true);
  post_task(
      0, [destination](Worker& worker) { worker.coordinator->access_router().request_path(worker.now, destination); });
}

void WorkerContext::announce_congestion(RelayId neighbour, std::optional<DataRate> bottleneck_rate) {
  post_to_all([neighbour, bottleneck_rate](Worker& worker) {
    worker.trunk_congestion.record_congestion(worker.now, worker.topology->get_directory(), neighbour);
    if (bottleneck_rate) worker.trunk_congestion.record_bottleneck(worker.now, neighbour, *bottleneck_rate);
  });
}

Instant WorkerContext::align_timeout(Instant timeout) const {
  return grid_origin_ + (timeout - grid_origin_ + kTimerGrid / 2) / kTimerGrid * kTimerGrid;
}

}  // namespace wovenline
