#include "relay/worker.h"

namespace wovenline {
namespace {

constexpr Duration kTimerGrid = 100ms;
constexpr Duration kStatusInterval = 200ms;
constexpr Duration kClockReadingLifetime = 1s;
constexpr Duration kPathRequestInterval = 100ms;
constexpr size_t kMaxPathRequestCount = 1024;
// The sender of an older hello has sent another, or has given up.
constexpr Duration kMaxHelloDelay = 300ms;
// A draining worker is done when it has no callers and has seen no media for this long, which covers pending repair.
constexpr Duration kDrainQuietTime = 500ms;

// Precedes the bytes of a datagram or packet in MailBatch::records.
struct RecordHeader {
  uint32_t size = 0;
  bool is_datagram = false;
  NetworkPath source;
};

}  // namespace

Worker::Worker(SharedState& shared_state, size_t worker_index, Instant start_time, MeshTime wall_time)
    : shared(shared_state),
      index(worker_index),
      now(start_time),
      random(shared.entropy.draw_integer()),
      keys(shared.config.keys),
      keys_time(start_time),
      paths(shared.config.path_selection, shared.config.self.id, random()),
      grid_origin_(start_time - random.draw_duration(0s, kTimerGrid)),
      path_requests_(kMaxPathRequestCount, kPathRequestInterval),
      outboxes_(shared.config.worker_count) {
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
  counters_[static_cast<size_t>(RelayCounter::kSearchedLinks)] = paths.get_searched_link_count();
  if (status_timeout_ <= now) publish_status();
  flush_outboxes();
  if (!outboxes_[index].is_empty()) return now;
  return std::min({coordinator_timeout, dial_timeout, connection_timeout, paths.get_next_timeout(),
                   forwarder.get_next_timeout(), status_timeout_});
}

void Worker::run_own_tasks() {
  std::swap(inbox_, outboxes_[index]);
  run_batch(inbox_);
}

void Worker::run_batch(MailBatch& batch) {
  for (const WorkerTask& task : batch.tasks) task(*this);
  for (MutableBytes remaining = batch.records; !remaining.empty();) {
    RecordHeader header;
    std::memcpy(&header, remaining.data(), sizeof header);
    const MutableBytes bytes = remaining.subspan(sizeof header, header.size);
    remaining = remaining.subspan(sizeof header + header.size);
    if (header.is_datagram) {
      dispatch_datagram(header.source, bytes, {});
    } else if (std::optional<Packet> packet = parse_packet(bytes)) {
      forwarder.forward_packet(*packet);
    }
  }
  batch.clear_contents();
}

void Worker::flush_outboxes() {
  for (size_t worker_index = 0; worker_index < outboxes_.size(); ++worker_index) {
    if (worker_index == index || outboxes_[worker_index].is_empty()) continue;
    if (!shared.mailboxes[worker_index].post_batch(outboxes_[worker_index])) {
      increment_counter(RelayCounter::kMailboxOverflows);
    }
    shared.wake_worker(worker_index);
  }
}

void Worker::post_to_all(const WorkerTask& task) {
  for (MailBatch& outbox : outboxes_) outbox.tasks.push_back(task);
}

void Worker::hand_off_datagram(size_t worker_index, const NetworkPath& source, Bytes datagram) {
  append_record(worker_index, &source, {}, datagram);
}

void Worker::hand_off_packet(size_t worker_index, const Packet& packet) {
  PacketHeaderBuffer buffer;
  append_record(worker_index, nullptr, encode_packet_header(packet.header, buffer), packet.body);
}

void Worker::append_record(size_t worker_index, const NetworkPath* source, Bytes header, Bytes body) {
  const RecordHeader record{static_cast<uint32_t>(header.size() + body.size()), source != nullptr,
                            source != nullptr ? *source : NetworkPath{}};
  ByteVector& records = outboxes_[worker_index].records;
  for (Bytes part : {Bytes(reinterpret_cast<const uint8_t*>(&record), sizeof record), header, body}) {
    records.insert(records.end(), part.begin(), part.end());
  }
}

void Worker::set_topology(std::shared_ptr<const Topology> new_topology) {
  topology = std::move(new_topology);
  paths.set_topology(now, topology);
}

void Worker::set_clock(const std::optional<MeshClockReading>& reading, Instant reading_time) {
  if (clock.has_value() != reading.has_value()) status_timeout_ = now;
  clock = reading;
  clock_expiry_time_ = reading_time + kClockReadingLifetime;
  advance_time(now);
}

void Worker::request_path(RelayId destination) {
  path_requests_.remove_expired(now);
  if (path_requests_.find_entry(destination) != nullptr) return;
  path_requests_.insert_entry(now, destination, true);
  post_task(
      0, [destination](Worker& worker) { worker.coordinator->access_router().request_path(worker.now, destination); });
}

void Worker::begin_drain() {
  if (is_draining()) return;
  drain_start_time_ = status_timeout_ = now;
  callers.announce_drain();
  if (coordinator) coordinator->access_router().begin_drain(now);
}

Instant Worker::align_timeout(Instant timeout) const {
  return grid_origin_ + (timeout - grid_origin_ + kTimerGrid / 2) / kTimerGrid * kTimerGrid;
}

void Worker::publish_status() {
  status_timeout_ = align_timeout(now + kStatusInterval);
  WorkerStatus worker_status{.status = {.ready = clock.has_value(), .draining = is_draining(), .counters = counters_},
                             .cpu_load = cpu.get_load()};
  if (clock) worker_status.status.clock_uncertainty = clock->is_proven ? clock->interval.get_width() : kMaxProvenWidth;
  const bool is_quiet = now - std::max(forwarder.get_last_media_time(), drain_start_time_) >= kDrainQuietTime;
  worker_status.drained = (is_quiet && callers.is_empty()) || now - drain_start_time_ >= shared.config.drain_timeout;
  worker_status.status.access_bytes = access_bytes;
  worker_status.status.trunk_bytes = trunk_bytes;
  worker_status.status.cpu_limit = cpu.get_limit();
  callers.fill_status(worker_status);
  if (coordinator) coordinator->fill_status(worker_status.status);
  shared.board.publish_status(index, std::move(worker_status));
}

}  // namespace wovenline
