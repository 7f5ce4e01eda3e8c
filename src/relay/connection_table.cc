#include "relay/connection_table.h"

#include "relay/worker.h"

namespace wovenline {
namespace {

// Enough for every caller of a full relay and its standbys to dial within one round trip.
constexpr size_t kMaxPendingCount = 32'768;
constexpr Duration kPendingLifetime = 3s;

}  // namespace

ConnectionTable::ConnectionTable(Worker& worker) : worker_(worker), pending_(kMaxPendingCount, kPendingLifetime) {}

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
  AcceptedHello accepted =
      accept_hello(hello, shared_key, allocate_id(), worker_.shared.lane_count, worker_.shared.entropy);
  pending_.insert_entry(worker_.now, accepted.keys.local_id, {accepted.keys, worker_.now, std::move(factory)});
  queue_datagram(source, std::move(accepted.reply));
}

void ConnectionTable::add_connection(std::unique_ptr<Connection> connection) {
  Connection& added = *connection;
  if (!connections_.try_emplace(added.id_, std::move(connection)).second) return;
  added.open_connection();
  added.request_probe();
}

void ConnectionTable::queue_datagram(const NetworkPath& path, ByteVector datagram) {
  if (queued_datagrams_.size() < kMaxPendingCount) queued_datagrams_.emplace_back(path, std::move(datagram));
}

void ConnectionTable::receive_data(ConnectionId id, const NetworkPath& source, MutableBytes datagram,
                                   Duration socket_delay) {
  if (const auto entry = connections_.find(id); entry != connections_.end()) {
    entry->second->prefetch_state(true);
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
  connections_.emplace(id, std::move(connection));
}

// Returns whether the connection has seen an authentic datagram.
bool ConnectionTable::pass_datagram(Connection& connection, const NetworkPath& source, MutableBytes datagram,
                                    Duration /*socket_delay*/) {
  switch (connection.link_.receive_datagram(worker_.now, source, datagram, connection)) {
    case ReceiveResult::kAccepted:
      connection.open_connection();
      break;
    case ReceiveResult::kDuplicate:
      worker_.increment_counter(RelayCounter::kDuplicateDatagrams);
      break;
    case ReceiveResult::kUnauthentic:
      worker_.increment_counter(RelayCounter::kUnauthenticDatagrams);
      break;
    case ReceiveResult::kMalformed:
      worker_.increment_counter(RelayCounter::kMalformedDatagrams);
      break;
  }
  if (connection.opened_) mark_connection(connection);
  return connection.opened_;
}

Instant ConnectionTable::poll(DatagramSink& sink) {
  pending_.remove_expired(worker_.now);
  mark_due_connections();
  // Polling one connection can mark others, so the list grows during the loop.
  for (size_t index = 0; index < marked_.size(); ++index) poll_connection(*marked_[index], sink);
  marked_.clear();
  for (const auto& [path, datagram] : queued_datagrams_) sink.send_datagram(path, datagram);
  queued_datagrams_.clear();
  const Instant next_timeout = mark_due_connections();
  return marked_.empty() ? next_timeout : worker_.now;
}

void ConnectionTable::poll_connection(Connection& connection, DatagramSink& sink) {
  if (!connection.closed_ && connection.maintenance_time_ <= worker_.now) {
    const Instant next_time = connection.run_maintenance();
    if (!connection.closed_) connection.maintenance_time_ = next_time;
  }
  if (!connection.closed_) connection.check_overload();
  if (connection.link_.get_next_timeout() <= worker_.now) connection.link_.poll(worker_.now, sink);
  if (connection.closed_ && connection.maintenance_time_ <= worker_.now) {
    connections_.erase(ConnectionId{connection.id_});
    return;
  }
  connection.marked_ = false;
  if (connection.link_.is_suspect() != connection.was_suspect_) {
    connection.was_suspect_ = !connection.was_suspect_;
    if (!connection.closed_) connection.handle_suspicion_change();
  }
  connection.polled_timeout_ = connection.get_next_timeout();
  schedule_connection(connection);
}

// A timeout that moved later keeps its earlier entry, so most packets do not touch the heap.
void ConnectionTable::schedule_connection(Connection& connection) {
  const Instant timeout = connection.polled_timeout_;
  if (timeout >= connection.scheduled_time_) return;
  connection.scheduled_time_ = timeout;
  timers_.emplace(timeout, connection.id_);
}

// Returns the first timeout that is not yet due.
Instant ConnectionTable::mark_due_connections() {
  while (!timers_.empty()) {
    const auto [time, id] = timers_.top();
    const auto entry = connections_.find(id);
    Connection* connection = entry == connections_.end() ? nullptr : entry->second.get();
    const bool is_current = connection != nullptr && connection->scheduled_time_ == time;
    if (is_current && time > worker_.now && connection->polled_timeout_ <= time) return time;
    timers_.pop();
    if (!is_current) continue;
    connection->scheduled_time_ = kNever;
    if (connection->polled_timeout_ <= worker_.now) {
      connection->prefetch_state(false);
      mark_connection(*connection);
    } else {
      schedule_connection(*connection);
    }
  }
  return kNever;
}

}  // namespace wovenline
