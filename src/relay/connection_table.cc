#include "relay/connection_table.h"

#include "relay/worker_context.h"

namespace wovenline {
namespace {

// Enough for every caller of a full relay and its standbys to dial within one round trip.
constexpr size_t kMaxPendingCount = 32'768;
const LimitCounter kPendingLimit("pending_handshakes", "handshakes are dropped and must be repeated");
constexpr Duration kPendingLifetime = 3s;
// What the relay sends in the first second of a session: the reply, acknowledgements and clock samples.
constexpr size_t kSetupMessageCount = 12;
// A delivery deadline of 5 Gbit/s, which is twice what a core forwards.
constexpr size_t kStoreCapacity = 256 << 20;
// The messages of one receive batch.
constexpr size_t kMaxPrefetchedConnectionCount = 16;

}  // namespace

ConnectionTable::ConnectionTable(WorkerContext& worker)
    : worker_(worker), store_(kStoreCapacity), pending_(kMaxPendingCount, kPendingLifetime, &kPendingLimit) {}

ConnectionId ConnectionTable::allocate_id() {
  while (true) {
    const auto id = static_cast<ConnectionId>(worker_.random() << 8 | worker_.index);
    if (!connections_.contains(id) && pending_.find_entry(id) == nullptr) return id;
  }
}

void ConnectionTable::accept_connection(const Hello& hello, const NetworkPath& source, const SecretKey& shared_key,
                                        Factory factory) {
  worker_.increment_counter(RelayCounter::kHandshakes);
  worker_.cpu.recovery.charge_work(CpuWork::kHandshake);
  worker_.cpu.recovery.charge_work(CpuWork::kSentMessage, kSetupMessageCount);
  AcceptedHello accepted =
      accept_hello(hello, shared_key, allocate_id(), worker_.shared.lanes.get_max_lane_count(), worker_.shared.entropy);
  pending_.insert_entry(worker_.now, accepted.keys.local_id, {accepted.keys, worker_.now, std::move(factory)});
  queue_datagram(source, std::move(accepted.reply));
}

void ConnectionTable::add_connection(std::unique_ptr<Connection> connection) {
  Connection& added = *connection;
  if (!insert_connection(std::move(connection))) return;
  added.open_connection();
  added.request_probe();
}

bool ConnectionTable::insert_connection(std::unique_ptr<Connection> connection) {
  Connection& inserted = *connection;
  if (!connections_.try_emplace(inserted.id_, std::move(connection)).second) return false;
  inserted.slot_index_ = slots_.size();
  slots_.push_back(&inserted);
  return true;
}

// The last connection moves into its slot.
void ConnectionTable::erase_connection(Connection& connection) {
  Connection& last = *slots_.back();
  timers_.set_timeout(connection.slot_index_, last.get_next_timeout());
  timers_.set_timeout(std::exchange(last.slot_index_, connection.slot_index_), kNever);
  slots_[last.slot_index_] = &last;
  slots_.pop_back();
  connections_.erase(ConnectionId{connection.id_});
}

// Each loop follows one level of indirection for all datagrams.
void ConnectionTable::prefetch_connections(std::span<const ReceivedDatagram> datagrams) const {
  InlineVector<ConnectionId, kMaxPrefetchedConnectionCount> ids;
  for (const ReceivedDatagram& datagram : datagrams) {
    ByteReader reader(datagram.payload);
    const std::optional<DatagramHeader> header = read_datagram_header(reader);
    if (!header || (!ids.empty() && ids.back() == header->connection_id)) continue;
    ids.push_back(header->connection_id);
    connections_.prefetch(ids.back());
  }
  InlineVector<const Connection*, kMaxPrefetchedConnectionCount> connections;
  for (const ConnectionId id : ids) {
    if (const auto entry = connections_.find(id); entry != connections_.end())
      connections.push_back(entry->second.get());
  }
  for (const Connection* connection : connections) connection->prefetch_fields();
  for (const Connection* connection : connections) {
    connection->link_.prefetch_receive_storage();
    connection->prefetch_owners();
  }
}

void ConnectionTable::queue_datagram(const NetworkPath& path, ByteVector datagram) {
  if (kPendingLimit.check_capacity(queued_datagrams_.size(), kMaxPendingCount))
    queued_datagrams_.emplace_back(path, std::move(datagram));
}

void ConnectionTable::receive_data(ConnectionId id, const NetworkPath& source, MutableBytes datagram,
                                   Duration socket_delay) {
  if (const auto entry = connections_.find(id); entry != connections_.end()) {
    pass_datagram(*entry->second, source, datagram, socket_delay);
  } else {
    receive_first_data(id, source, datagram, socket_delay);
  }
}

void ConnectionTable::receive_first_data(ConnectionId id, const NetworkPath& source, MutableBytes datagram,
                                         Duration socket_delay) {
  PendingConnection* pending = pending_.find_entry(id);
  if (pending == nullptr) return worker_.increment_counter(RelayCounter::kUnknownConnectionDatagrams);
  // If the first data datagram was lost, the time since the reply overstates the round trip.
  std::unique_ptr<Connection> connection =
      pending->factory(pending->keys, source, std::min(worker_.now - pending->accept_time, kDeliveryDeadline));
  if (!pass_datagram(*connection, source, datagram, socket_delay)) return;
  pending_.erase_entry(id);
  insert_connection(std::move(connection));
}

// Returns whether the connection has seen an authentic datagram.
bool ConnectionTable::pass_datagram(Connection& connection, const NetworkPath& source, MutableBytes datagram,
                                    Duration socket_delay) {
  const ReceiveResult result =
      connection.link_.receive_datagram(worker_.now, source, datagram, connection, socket_delay);
  if (result == ReceiveResult::kAccepted) connection.open_connection();
  if (result == ReceiveResult::kDuplicate) worker_.increment_counter(RelayCounter::kDuplicateDatagrams);
  if (result == ReceiveResult::kUnauthentic) worker_.increment_counter(RelayCounter::kUnauthenticDatagrams);
  if (result == ReceiveResult::kMalformed) worker_.increment_counter(RelayCounter::kMalformedDatagrams);
  if (connection.opened_) mark_connection(connection);
  return connection.opened_;
}

HostSample ConnectionTable::take_host_sample() {
  HostSample sample;
  for (Connection* connection : slots_)
    (connection->is_trunk() ? sample.trunks : sample.callers).add_counts(connection->take_loss_counts());
  return sample;
}

Instant ConnectionTable::poll(DatagramSink& sink) {
  pending_.remove_expired(worker_.now);
  while (timers_.get_next_timeout() <= worker_.now) {
    Connection& connection = *slots_[timers_.pop_earliest_slot()];
    connection.prefetch_fields();
    mark_connection(connection);
  }
  for (const Connection* connection : marked_) connection->link_.prefetch_repair_storage();
  for (const Connection* connection : marked_) {
    if (connection->link_.get_next_timeout() <= worker_.now) connection->link_.prefetch_send_storage();
  }
  // Polling one connection can mark others, so the list grows during the loop.
  for (size_t index = 0; index < marked_.size(); ++index) poll_connection(*marked_[index], sink);
  marked_.clear();
  for (const auto& [path, datagram] : queued_datagrams_) sink.send_datagram(path, datagram);
  queued_datagrams_.clear();
  return timers_.get_next_timeout();
}

void ConnectionTable::poll_connection(Connection& connection, DatagramSink& sink) {
  if (!connection.closed_ && connection.maintenance_time_ <= worker_.now) {
    const Instant next_time = connection.run_maintenance();
    if (!connection.closed_) connection.maintenance_time_ = next_time;
  }
  if (!connection.closed_) connection.check_overload();
  connection.update_overload(worker_.socket_backlog);
  if (connection.get_link_timeout() <= worker_.now) connection.link_.poll(worker_.now, sink);
  if (connection.closed_ && connection.maintenance_time_ <= worker_.now) return erase_connection(connection);
  connection.marked_ = false;
  if (connection.link_.is_suspect() != connection.was_suspect_) {
    connection.was_suspect_ = !connection.was_suspect_;
    if (!connection.closed_) connection.handle_suspicion_change();
  }
  timers_.set_timeout(connection.slot_index_, connection.get_next_timeout());
}

}  // namespace wovenline
