#pragma once

#include <sys/socket.h>

#include <memory>
#include <span>
#include <vector>

#include "common/datagram.h"
#include "common/units.h"
#include "net/socket_calls.h"
#include "net/udp_socket.h"

namespace wovenline {

// Buffers for recvmmsg, usable with any number of sockets by one thread.
class ReceiveBatch {
 public:
  // Each message takes 64 KiB of address space, of which only the bytes received become resident.
  explicit ReceiveBatch(size_t message_capacity = 64);

  // Makes one system call and splits GRO messages. The result is valid until the next call.
  std::span<const ReceivedDatagram> receive_datagrams(const UdpSocket& socket);
  // Whether the last call filled every buffer, so that more may be waiting.
  bool was_full() const { return message_count_ == headers_.size(); }
  // The messages of the last call. Each costs the kernel about the same, however many datagrams it holds.
  size_t get_message_count() const { return message_count_; }

 private:
  // The full batches that one socket has returned since its backlog was last known.
  struct PendingRead {
    int fd = -1;
    size_t batch_count = 0;
    size_t freed_size = 0;
  };

  void report_freed_size(const UdpSocket& socket, size_t freed_size);

  std::unique_ptr<uint8_t[]> buffers_;
  std::vector<MessageStorage> messages_;
  std::vector<mmsghdr> headers_;
  std::vector<ReceivedDatagram> datagrams_;
  size_t message_count_ = 0;
  PendingRead pending_read_;
};

}  // namespace wovenline
