#include "relay/worker.h"

namespace wovenline {
namespace {

constexpr Duration kStatusInterval = 200ms;
constexpr Duration kClockReadingLifetime = 1s;
// A link's own timeouts allow for less.
constexpr Duration kMinSocketBacklog = 5ms;
// The sender of an older hello has sent another, or has given up.
constexpr Duration kMaxHelloDelay = 300ms;
// A draining worker is done when it has no callers and has seen no media for this long, which covers pending repair.
constexpr Duration kDrainIdleTime = 500ms;

}  // namespace

Worker::Worker(SharedState& shared_state, size_t worker_index, Instant start_time, MeshTime wall_time)
    : WorkerContext(shared_state, worker_index, start_time) {
  paths.set_recovery_budget(cpu.recovery);
  if (index == 0) coordinator = std::make_unique<Coordinator>(*this, wall_time);
}

void Worker::advance_time(Instant time) {
  now = std::max(now, time);
  if (now > clock_expiry_time_) clock.reset();
}

void Worker::receive_datagram(Instant time, const NetworkPath& source, MutableBytes datagram, Duration socket_delay) {
  advance_time(time);
  increment_counter(RelayCounter::kReceivedDatagrams);
  socket_backlog = socket_delay >= kMinSocketBacklog ? socket_delay : 0us;
  cpu.record_socket_delay(now, socket_delay);
  ByteReader reader(datagram);
  const std::optional<DatagramHeader> header = read_datagram_header(reader);
  if (!header && is_version_1_hello(datagram)) return increment_counter(RelayCounter::kUnsupportedVersionHellos);
  if (!header || datagram.size() > kMaxDatagramSize) return increment_counter(RelayCounter::kMalformedDatagrams);
  const size_t owner_index = shared.get_steered_worker(datagram[kSteeringByteOffset]);
  if (owner_index != index) return hand_off_datagram(owner_index, source, datagram);
  dispatch_datagram(source, datagram, socket_delay);
}

void Worker::dispatch_datagram(const NetworkPath& source, MutableBytes datagram, Duration socket_delay) {
  ByteReader reader(datagram);
  const auto [type, connection_id] = read_datagram_header(reader).value_or(DatagramHeader{});
  if (type == DatagramType::kData) return connections.receive_data(connection_id, source, datagram, socket_delay);
  if (type == DatagramType::kAccept || type == DatagramType::kReject) {
    return trunks.receive_reply(connection_id, source, datagram);
  }
  const std::optional<Hello> hello = parse_hello(datagram);
  if (!hello) return increment_counter(RelayCounter::kMalformedDatagrams);
  if (hello_limiter.is_over_limit(now, *hello) || socket_delay > kMaxHelloDelay ||
      !cpu.recovery.try_spend(now, CpuWork::kHello)) {
    return increment_counter(RelayCounter::kRejectedHandshakes);
  }
  if (type == DatagramType::kCallerHello) return callers.receive_hello(source, *hello);
  trunks.receive_hello(source, *hello);
}

Instant Worker::poll(Instant time, DatagramSink& sink) {
  advance_time(time);
  shared.mailboxes[index].take_batch(inbox_);
  run_batch(inbox_);
  run_own_tasks();
  const Instant coordinator_timeout = coordinator ? coordinator->poll() : kNever;
  run_own_tasks();
  relay_messages.poll();
  forwarder.poll();
  const Instant dial_timeout = trunks.poll();
  const Instant connection_timeout = connections.poll(sink);
  socket_backlog = {};
  counters[static_cast<size_t>(RelayCounter::kSearchedLinks)] = paths.get_searched_link_count();
  if (status_timeout_ <= now) publish_status();
  flush_outboxes();
  if (!outboxes[index].is_empty()) return now;
  return std::min({coordinator_timeout, dial_timeout, connection_timeout, paths.get_next_timeout(),
                   forwarder.get_next_timeout(), status_timeout_});
}

void Worker::run_own_tasks() {
  std::swap(inbox_, outboxes[index]);
  run_batch(inbox_);
}

void Worker::run_batch(MailBatch& batch) {
  for (const WorkerTask& task : batch.tasks) task(*this);
  batch.visit_records([this](const NetworkPath* source, MutableBytes bytes) {
    if (source != nullptr) return dispatch_datagram(*source, bytes, {});
    if (std::optional<Packet> packet = parse_packet(bytes)) forwarder.forward_packet(*packet);
  });
  batch.clear_contents();
}

void Worker::flush_outboxes() {
  for (size_t worker_index = 0; worker_index < outboxes.size(); ++worker_index) {
    if (worker_index == index || outboxes[worker_index].is_empty()) continue;
    if (!shared.mailboxes[worker_index].post_batch(outboxes[worker_index])) {
      increment_counter(RelayCounter::kMailboxOverflows);
    }
    shared.wake_worker(worker_index);
  }
}

void Worker::set_topology(std::shared_ptr<const Topology> new_topology) {
  topology = std::move(new_topology);
  paths.set_topology(topology);
}

void Worker::set_clock(const std::optional<MeshClockReading>& reading, Instant reading_time) {
  if (clock.has_value() != reading.has_value()) status_timeout_ = now;
  clock = reading;
  clock_expiry_time_ = reading_time + kClockReadingLifetime;
  advance_time(now);
}

void Worker::begin_drain() {
  if (is_draining()) return;
  drain_start_time = status_timeout_ = now;
  callers.announce_drain();
  if (coordinator) coordinator->access_router().begin_drain(now);
}

void Worker::publish_status() {
  status_timeout_ = align_timeout(now + kStatusInterval);
  WorkerStatus worker_status{.status = {.ready = clock.has_value(), .draining = is_draining(), .counters = counters},
                             .cpu_load = cpu.get_load()};
  if (clock) worker_status.status.clock_uncertainty = clock->is_proven ? clock->interval.get_width() : kMaxProvenWidth;
  if (clock) worker_status.ticket_time = clock->get_ticket_time(now);
  const bool is_idle = now - std::max(forwarder.get_last_media_time(), drain_start_time) >= kDrainIdleTime;
  worker_status.drained = (is_idle && callers.is_empty()) || now - drain_start_time >= shared.config.drain_timeout;
  worker_status.status.access_bytes = access_bytes;
  worker_status.status.trunk_bytes = trunk_bytes;
  worker_status.status.cpu_limit = cpu.get_limit();
  callers.fill_status(worker_status);
  if (coordinator) coordinator->fill_status(worker_status.status);
  shared.board.publish_status(index, std::move(worker_status));
}

}  // namespace wovenline
