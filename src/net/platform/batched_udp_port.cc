// UdpPort on Linux and Android: recvmmsg, sendmmsg, segmentation offload and kernel timestamps.
#include "common/thread_instance.h"
#include "net/platform/udp_port.h"
#include "net/receive_batch.h"
#include "net/send_batch.h"

namespace wovenline {

struct UdpPort::Socket : UdpSocket {
  using UdpSocket::UdpSocket;
};

struct UdpPort::ThreadBuffers {
  ReceiveBatch receive_batch{kReceiveBatchSize};
  SendBatch send_batch;
  // The part of send_batch's drop count that flush_datagrams has returned.
  uint64_t reported_drop_count = 0;
};

UdpPort::UdpPort(const IpAddress& ip)
    : socket_(std::make_unique<Socket>(
          UdpSocketOptions{.address = {ip}, .dual_stack = true, .buffer_size = kSocketBufferSize})) {
  set_socket_option(get_fd(), SOL_SOCKET, SO_TIMESTAMP, 1);
}

UdpPort::~UdpPort() = default;

int UdpPort::get_fd() const { return socket_->get_fd(); }

uint64_t UdpPort::get_receive_drop_count() const { return socket_->get_receive_drop_count(); }

UdpPort::Batch UdpPort::receive_datagrams() {
  ReceiveBatch& batch = get_thread_instance<ThreadBuffers>().receive_batch;
  return {batch.receive_datagrams(*socket_), batch.was_full()};
}

MutableBytes UdpPort::begin_datagram() { return get_thread_instance<ThreadBuffers>().send_batch.begin_datagram(); }

void UdpPort::commit_datagram(const NetworkPath& path, size_t size) {
  SendBatch& batch = get_thread_instance<ThreadBuffers>().send_batch;
  batch.select_socket(*socket_);
  batch.commit_datagram(path, size);
}

uint64_t UdpPort::flush_datagrams() {
  auto& buffers = get_thread_instance<ThreadBuffers>();
  buffers.send_batch.flush_datagrams();
  const uint64_t drop_count = buffers.send_batch.get_counters().dropped_datagrams;
  return drop_count - std::exchange(buffers.reported_drop_count, drop_count);
}

}  // namespace wovenline
