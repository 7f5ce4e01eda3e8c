#include "relay/connection.h"

#include "relay/connection_table.h"
#include "relay/worker_context.h"
#include "wire/access_messages.h"

namespace wovenline {

Connection::Connection(WorkerContext& worker, ConnectionTable& connections, const LinkConfig& config,
                       std::unique_ptr<LinkPolicy> policy, const SessionKeys& keys, const NetworkPath& path,
                       Duration round_trip_time)
    : worker_(worker),
      connections_(connections),
      link_(config,
            {.remote_id = keys.remote_id,
             .send_key = keys.send_key,
             .receive_key = keys.receive_key,
             .path = path,
             .round_trip_time = round_trip_time,
             .store = &connections.get_store()},
            std::move(policy), worker.now, worker.random()),
      id_(keys.local_id),
      maintenance_time_(worker.now) {}

bool Connection::send_packet(const Packet& packet, const MessageOptions& options) {
  PacketHeaderBuffer buffer;
  connections_.mark_connection(*this);
  return link_.send_message(worker_.now, encode_packet_header(packet.header, buffer), packet.body, options);
}

bool Connection::send_control_message(Bytes header, Bytes body) {
  connections_.mark_connection(*this);
  return link_.send_message(worker_.now, header, body, {.latest_departure = worker_.now + kControlMessageLifetime});
}

void Connection::close_connection(Duration linger_time) {
  if (closed_) return;
  closed_ = true;
  maintenance_time_ = worker_.now + linger_time;
  connections_.mark_connection(*this);
  handle_close();
}

void Connection::request_probe() {
  link_.request_probe(worker_.now);
  connections_.mark_connection(*this);
}

void Connection::request_maintenance(Instant time) {
  if (closed_ || time >= maintenance_time_) return;
  maintenance_time_ = time;
  connections_.mark_connection(*this);
}

void Connection::open_connection() {
  if (!std::exchange(opened_, true)) handle_open();
}

void Connection::handle_message(Bytes message) {
  open_connection();
  if (!is_packet(message)) {
    if (!handle_control_message(message)) worker_.increment_counter(RelayCounter::kMalformedMessages);
  } else if (!worker_.shared.black_hole.load(std::memory_order_relaxed) && !handle_packet_message(message)) {
    worker_.increment_counter(RelayCounter::kMalformedMessages);
  }
}

LinkLossCounts Connection::take_loss_counts() {
  // More than heartbeats and idle probes.
  constexpr uint64_t kMinActiveCount = 5;
  const DatagramCounts counts = link_.get_datagram_counts()[0];
  const DatagramCounts previous = std::exchange(taken_counts_, counts);
  const uint64_t total_count = counts.total - previous.total;
  const uint64_t lost_count = total_count - std::min(counts.delivered - previous.delivered, total_count);
  const bool is_lossy = lost_count >= kMinHostLossFraction * total_count;
  if (total_count < kMinActiveCount) return {};
  return {.active_count = 1,
          .lossy_count = is_lossy ? 1U : 0U,
          .datagram_count = total_count,
          .lost_datagram_count = lost_count};
}

}  // namespace wovenline
