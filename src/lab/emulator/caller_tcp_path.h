// A caller's TCP connection as segments on the emulated links, between two modelled endpoints.
#pragma once

#include "lab/network/network_model.h"
#include "lab/network/tcp_endpoint.h"

namespace wovenline {

enum class StreamDirection : uint8_t { kToServer, kToClient };

class CallerTcpPath {
 public:
  // network and the access link of client outlive the path. seed also selects the connection's ECMP member.
  CallerTcpPath(NetworkShard& network, const Terminal& client, const Terminal& server, uint64_t seed);

  TcpEndpoint& get_sender(StreamDirection direction) { return sides_[static_cast<size_t>(direction)].tcp; }
  TcpEndpoint& get_receiver(StreamDirection direction) { return sides_[1 - static_cast<size_t>(direction)].tcp; }
  // The sender of direction has reset the connection. What it has in flight still arrives, and its backlog does not.
  void reset_sender(StreamDirection direction) { sides_[static_cast<size_t>(direction)].has_reset = true; }
  bool has_delivered_reset() const;
  // Delivers and sends the segments that are due. now is on a clock that never steps, as is the result: the time of the
  // next call, or Duration::max().
  Duration exchange_segments(Duration now, Duration scenario_time);

 private:
  struct Side {
    Terminal terminal;
    TcpEndpoint tcp;
    ChannelOrder order;
    bool has_reset = false;
  };

  struct SegmentInFlight {
    size_t receiver_index;
    TcpHeader header;
    ByteVector payload;
  };

  Duration send_segments(size_t sender_index, Duration now, Duration scenario_time);

  NetworkShard& network_;
  Random random_;
  const uint32_t flow_hash_;
  // The client, then the server.
  std::array<Side, 2> sides_;
  // By arrival time.
  std::multimap<Duration, SegmentInFlight> segments_;
};

}  // namespace wovenline
