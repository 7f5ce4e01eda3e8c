#pragma once

#include "common/datagram.h"
#include "turn/turn_server.h"

namespace wovenline {

// Takes the messages of one poll to TURN clients. It separates those of streams from those of UDP.
class ClientSink final : public DatagramSink {
 public:
  ClientSink(const TurnServer& server, DatagramSink& udp_sink, HandoffBatch& stream_messages)
      : server_(server), udp_sink_(udp_sink), stream_messages_(stream_messages) {}

  // Applies to the following messages. Returns false if it has passed, as after a stall since the start of the poll.
  bool set_deadline(Instant poll_time, Instant deadline) {
    deadline_ = deadline;
    return (server_.read_clock ? server_.read_clock() : poll_time) <= deadline;
  }
  void clear_deadline() { deadline_ = kNever; }
  // Of all messages so far, each with the headers of an IP packet with UDP.
  uint64_t get_byte_count() const { return byte_count_; }

  MutableBytes begin_datagram() override { return buffer_ = udp_sink_.begin_datagram(); }
  void commit_datagram(const NetworkPath& path, size_t size) override {
    byte_count_ += size + path.remote.ip.get_header_size();
    if (path.transport == Transport::kUdp) return udp_sink_.commit_expiring_datagram(path, size, deadline_);
    stream_messages_.append_record(&path, encode_time_prefix(deadline_), buffer_.first(size));
  }

 private:
  const TurnServer& server_;
  DatagramSink& udp_sink_;
  HandoffBatch& stream_messages_;
  MutableBytes buffer_;
  Instant deadline_ = kNever;
  uint64_t byte_count_ = 0;
};

}  // namespace wovenline
