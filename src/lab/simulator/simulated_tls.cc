#include "lab/simulator/simulated_tls.h"

namespace wovenline {
namespace {

// As in TlsTransportConfig and TlsStream.
constexpr Duration kIdleTimeout = 3s;
constexpr size_t kMaxBacklogSize = 64 << 10;
// A TLS 1.3 record's header, content type and tag, and the length prefix of a datagram.
constexpr size_t kRecordOverhead = 24;
// Of a ClientHello with X25519, and of the reply with a self-signed P-256 certificate.
constexpr size_t kClientHelloSize = 250;
constexpr size_t kServerHelloSize = 650;

struct SegmentHeader {
  TcpHeader tcp;
  uint8_t stream_index = 0;
  bool is_reset = false;
};

void send_with_header(const NetworkPath& path, const SegmentHeader& header, Bytes payload,
                      SimulatedTls::SendSegment send_segment) {
  std::array<uint8_t, sizeof header + kTcpSegmentSize> segment;
  std::memcpy(segment.data(), &header, sizeof header);
  std::ranges::copy(payload, segment.begin() + sizeof header);
  send_segment(path, Bytes(segment).first(sizeof header + payload.size()), kTcpIpHeaderSize + payload.size());
}

void write_record(TcpEndpoint& tcp, Bytes content) {
  std::array<uint8_t, kRecordOverhead> prefix{};
  ByteWriter(prefix).write<uint16_t>(content.size());
  tcp.write_bytes(prefix);
  tcp.write_bytes(content);
}

}  // namespace

std::list<SimulatedTls::Connection>::iterator SimulatedTls::find_connection(const NetworkPath& path) {
  return std::ranges::find_if(connections_, [&](const Connection& connection) {
    return connection.path.remote == path.remote && connection.path.network_id == path.network_id;
  });
}

void SimulatedTls::queue_datagram(Duration now, const NetworkPath& path, Bytes datagram) {
  auto connection = find_connection(path);
  if (connection == connections_.end()) {
    if (!is_client_) return;
    // UDP uses the lowest indexes.
    uint8_t port_index = UINT8_MAX;
    while (
        std::ranges::any_of(connections_, [&](const Connection& other) { return other.path.port_index == port_index; }))
      --port_index;
    connection = connections_.insert(
        connections_.end(),
        {{.remote = path.remote, .transport = Transport::kTls, .network_id = path.network_id, .port_index = port_index},
         now});
    connection->streams[0].tcp.open_connection();
    write_record(connection->streams[0].tcp, ByteVector(kClientHelloSize));
  }
  Stream& stream = connection->streams[static_cast<size_t>(path.transport) - 1];
  if (datagram.empty()) {
    stream.datagrams.clear();
    stream.backlog_size = 0;
  } else if (stream.backlog_size <= kMaxBacklogSize) {
    stream.datagrams.emplace_back(datagram.begin(), datagram.end());
    stream.backlog_size += datagram.size();
  }
}

void SimulatedTls::receive_segment(Duration now, const NetworkPath& source, Bytes segment) {
  SegmentHeader header;
  std::memcpy(&header, segment.data(), sizeof header);
  auto connection = find_connection(source);
  if (connection == connections_.end() && header.tcp.kind == TcpHeader::Kind::kSyn)
    connection = connections_.insert(connections_.end(), {source, now});
  if (connection == connections_.end()) {
    if (!header.is_reset) paths_to_reset_.push_back(source);
  } else if (header.is_reset) {
    close_connection(connection);
  } else {
    Stream& stream = connection->streams[header.stream_index];
    stream.tcp.receive_segment(now, header.tcp, segment.subspan(sizeof header));
    read_records(now, *connection, stream);
  }
}

void SimulatedTls::read_records(Duration now, Connection& connection, Stream& stream) {
  const ByteVector new_bytes = stream.tcp.read_bytes();
  stream.input.insert(stream.input.end(), new_bytes.begin(), new_bytes.end());
  Bytes input = stream.input;
  while (input.size() >= kRecordOverhead) {
    const size_t size = ByteReader(input).read<uint16_t>();
    if (input.size() < kRecordOverhead + size) break;
    connection.last_receive_time = now;
    if (std::exchange(connection.is_established, true)) {
      deliver_datagram(connection, input.subspan(kRecordOverhead, size));
    } else if (!is_client_) {
      write_record(stream.tcp, ByteVector(kServerHelloSize));
    }
    input = input.subspan(kRecordOverhead + size);
  }
  stream.input.erase(stream.input.begin(), stream.input.end() - std::ssize(input));
}

void SimulatedTls::deliver_datagram(const Connection& connection, Bytes datagram) {
  received_datagrams_.push_back({connection.path, {datagram.begin(), datagram.end()}});
  received_datagrams_.back().source.port_index = 0;
}

void SimulatedTls::close_connection(std::list<Connection>::iterator connection) {
  if (is_client_) {
    ports_.close_port(connection->path.network_id, connection->path.port_index);
    deliver_datagram(*connection, {});
  }
  connections_.erase(connection);
}

Duration SimulatedTls::send_segments(Duration now, SendSegment send_segment) {
  for (const NetworkPath& path : std::exchange(paths_to_reset_, {}))
    send_with_header(path, {.is_reset = true}, {}, send_segment);
  Duration next_time = Duration::max();
  for (auto next = connections_.begin(); next != connections_.end();) {
    const auto connection = next++;
    if (now >= connection->last_receive_time + kIdleTimeout) {
      close_connection(connection);
      continue;
    }
    next_time = std::min(next_time, connection->last_receive_time + kIdleTimeout);
    for (size_t index = 0; index < connection->streams.size(); ++index)
      next_time = std::min(next_time, flush_stream(now, *connection, index, send_segment));
  }
  return next_time;
}

Duration SimulatedTls::flush_stream(Duration now, Connection& connection, uint8_t stream_index,
                                    SendSegment send_segment) {
  Stream& stream = connection.streams[stream_index];
  const auto can_write = [&] {
    return connection.is_established && !stream.datagrams.empty() && stream.tcp.get_unsent_size() < kTcpSegmentSize;
  };
  Duration next_time{};
  do {
    for (; can_write(); stream.datagrams.pop_front()) {
      write_record(stream.tcp, stream.datagrams.front());
      stream.backlog_size -= stream.datagrams.front().size();
    }
    next_time = stream.tcp.send_segments(now, [&](const TcpHeader& header, Bytes payload) {
      send_with_header(connection.path, {header, stream_index}, payload, send_segment);
    });
  } while (can_write());
  return next_time;
}

Duration SimulatedTls::get_min_round_trip_time(const SocketAddress& remote) const {
  for (const Connection& connection : connections_) {
    if (connection.path.remote == remote) return connection.streams[0].tcp.get_min_round_trip_time().value_or(0us);
  }
  return 0us;
}

}  // namespace wovenline
