// The emulator's end of the streams of multiplexed callers.
#pragma once

#include "lab/addressing/caller_stream_header.h"
#include "lab/addressing/record_stream.h"
#include "lab/emulator/port_table.h"

namespace wovenline {

struct CallerStream : PollTarget {
  CallerStream(uint16_t index, FileDescriptor socket)
      : PollTarget{Kind::kCallerStream}, index(index), stream(std::move(socket)) {}

  uint16_t index;
  RecordStream stream;
};

class CallerStreamSet : public PollTarget {
 public:
  // Registers its listener with the first of pollers, which outlive the set.
  CallerStreamSet(const AddressPlan& addresses, std::vector<Poller>& pollers);

  // For the first poller's thread. It assigns the streams to the pollers in turn.
  void accept_connection();

  // The planned IP address of a multiplexed caller, with a port that encodes its stream and its own port.
  static SocketAddress get_caller_address(uint16_t stream_index, const CallerStreamHeader& header);

  // The methods below are thread-safe.
  // Queues the datagram and returns true if destination is a multiplexed caller.
  bool send_datagram(const SocketAddress& source, const SocketAddress& destination, Bytes payload);
  // Returns whether data is still waiting.
  bool flush_streams();
  uint64_t get_overflow_count() const;

 private:
  // One per thread of the load generator. Times SourcePorts::kPortCount, it is below any port that the kernel gives a
  // caller's socket.
  static constexpr size_t kMaxStreamCount = 256;

  std::vector<Poller>& pollers_;
  FileDescriptor listener_;
  std::array<std::unique_ptr<CallerStream>, kMaxStreamCount> streams_;
  std::atomic<size_t> stream_count_ = 0;
};

}  // namespace wovenline
