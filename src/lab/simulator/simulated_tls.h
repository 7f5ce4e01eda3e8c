// A model of net/tls_transport.h for one simulated process (docs/simulator.md).
#pragma once

#include <list>

#include "lab/network/source_ports.h"
#include "lab/network/tcp_endpoint.h"

namespace wovenline {

// Each path has one TCP stream per Transport. Only the main stream has handshakes, and nothing is encrypted.
class SimulatedTls {
 public:
  struct ReceivedDatagram {
    NetworkPath source;
    // On a client, empty when the path has closed.
    ByteVector bytes;
  };
  using SendSegment = absl::FunctionRef<void(const NetworkPath& path, Bytes segment, size_t ip_size)>;

  // A client dials when it has a datagram for a new path, from a port of ports, which outlives it.
  SimulatedTls(bool is_client, SourcePorts& ports) : is_client_(is_client), ports_(ports) {}

  void queue_datagram(Duration now, const NetworkPath& path, Bytes datagram);
  void receive_segment(Duration now, const NetworkPath& source, Bytes segment);
  // Returns when to call it again, or Duration::max(). Call it also after each of the methods above.
  Duration send_segments(Duration now, SendSegment send_segment);
  std::vector<ReceivedDatagram> take_datagrams() { return std::exchange(received_datagrams_, {}); }
  // Zero if it is unknown.
  Duration get_min_round_trip_time(const SocketAddress& remote) const;

 private:
  struct Stream {
    TcpEndpoint tcp;
    // Those that TCP has not taken yet.
    std::deque<ByteVector> datagrams;
    size_t backlog_size = 0;
    ByteVector input;
  };

  struct Connection {
    NetworkPath path;
    Duration last_receive_time;
    bool is_established = false;
    // From Transport::kTls on.
    std::array<Stream, 3> streams;
  };

  std::list<Connection>::iterator find_connection(const NetworkPath& path);
  void close_connection(std::list<Connection>::iterator connection);
  void read_records(Duration now, Connection& connection, Stream& stream);
  void deliver_datagram(const Connection& connection, Bytes datagram);
  static Duration flush_stream(Duration now, Connection& connection, uint8_t stream_index, SendSegment send_segment);

  const bool is_client_;
  SourcePorts& ports_;
  std::list<Connection> connections_;
  std::vector<NetworkPath> paths_to_reset_;
  std::vector<ReceivedDatagram> received_datagrams_;
};

}  // namespace wovenline
