// Owns a worker's connections: finds each datagram's connection, and polls those that have work.
#pragma once

#include <queue>

#include "relay/connection.h"
#include "relay/expiring_table.h"

namespace wovenline {

class ConnectionTable {
 public:
  // Creates the connection of an accepted hello, once its first data datagram has arrived.
  using Factory =
      std::function<std::unique_ptr<Connection>(const SessionKeys&, const NetworkPath&, Duration round_trip_time)>;

  explicit ConnectionTable(Worker& worker);

  ConnectionId allocate_id();
  // Answers an authenticated hello.
  void accept_connection(const Hello& hello, const NetworkPath& source, const SecretKey& shared_key, Factory factory);
  // Adds a connection that this relay dialled. It is dropped if its ID has been taken meanwhile.
  void add_connection(std::unique_ptr<Connection> connection);
  // Queues a handshake datagram for the next poll.
  void queue_datagram(const NetworkPath& path, ByteVector datagram);

  void receive_data(ConnectionId id, const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  void mark_connection(Connection& connection) {
    if (!std::exchange(connection.marked_, true)) marked_.push_back(&connection);
  }
  // Returns the next timeout.
  Instant poll(DatagramSink& sink);

 private:
  struct PendingConnection {
    SessionKeys keys;
    Instant accept_time;
    Factory factory;
  };
  using Timer = std::pair<Instant, ConnectionId>;

  void receive_first_data(ConnectionId id, const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  bool pass_datagram(Connection& connection, const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  void poll_connection(Connection& connection, DatagramSink& sink);
  void schedule_connection(Connection& connection);
  Instant mark_due_connections();

  Worker& worker_;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<Connection>> connections_;
  ExpiringTable<ConnectionId, PendingConnection> pending_;
  std::vector<Connection*> marked_;
  // An entry is stale unless its time is the connection's scheduled_time_.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::vector<std::pair<NetworkPath, ByteVector>> queued_datagrams_;
};

}  // namespace wovenline
