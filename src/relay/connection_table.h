// Owns a worker's connections: finds each datagram's connection, and polls those that have work.
#pragma once

#include "link/message_store.h"
#include "relay/connection.h"
#include "relay/expiring_table.h"
#include "relay/timer_tree.h"

namespace wovenline {

class ConnectionTable {
 public:
  // Creates the connection of an accepted hello, once its first data datagram has arrived.
  using Factory =
      std::function<std::unique_ptr<Connection>(const SessionKeys&, const NetworkPath&, Duration round_trip_time)>;

  explicit ConnectionTable(WorkerContext& worker);

  ConnectionId allocate_id();
  // Answers an authenticated hello.
  void accept_connection(const Hello& hello, const NetworkPath& source, const SecretKey& shared_key, Factory factory);
  // Adds a connection that this relay dialled. It is dropped if its ID has been taken meanwhile.
  void add_connection(std::unique_ptr<Connection> connection);
  // Queues a handshake datagram for the next poll.
  void queue_datagram(const NetworkPath& path, ByteVector datagram);

  void prefetch_connections(std::span<const ReceivedDatagram> datagrams) const;
  void receive_data(ConnectionId id, const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  void mark_connection(Connection& connection) {
    if (std::exchange(connection.marked_, true)) return;
    marked_.push_back(&connection);
    timers_.prefetch_slot(connection.slot_index_);
  }
  // Returns the next timeout.
  Instant poll(DatagramSink& sink);
  // Without receive_rate. Called once per kHostLossInterval.
  HostSample take_host_sample();
  MessageStore& get_store() { return store_; }

 private:
  struct PendingConnection {
    SessionKeys keys;
    Instant accept_time;
    Factory factory;
  };

  void receive_first_data(ConnectionId id, const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  bool pass_datagram(Connection& connection, const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  void poll_connection(Connection& connection, DatagramSink& sink);
  bool insert_connection(std::unique_ptr<Connection> connection);
  void erase_connection(Connection& connection);

  WorkerContext& worker_;
  MessageStore store_;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<Connection>> connections_;
  ExpiringTable<ConnectionId, PendingConnection> pending_;
  std::vector<Connection*> marked_;
  TimerTree timers_;
  // By slot of timers_.
  std::vector<Connection*> slots_;
  std::vector<std::pair<NetworkPath, ByteVector>> queued_datagrams_;
};

}  // namespace wovenline
