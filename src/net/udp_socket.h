// A non-blocking UDP socket. ReceiveBatch and SendBatch move its datagrams.
#pragma once

#include <atomic>
#include <mutex>

#include "common/address.h"
#include "net/file_descriptor.h"

namespace wovenline {

struct UdpSocketOptions {
  // Port 0 selects a free port. On a wildcard address, each datagram's NetworkPath::local is the address dialled.
  SocketAddress address;
  // With the address "::", also carries IPv4.
  bool dual_stack = false;
  bool reuse_port = false;
  // Requested for each direction. The kernel caps it at net.core.rmem_max and wmem_max.
  size_t buffer_size = 4 << 20;
  bool use_gso = true;
  bool use_gro = true;
  // Sets the don't-fragment bit and ignores the kernel's path MTU, because the link layer finds the MTU itself.
  bool dont_fragment = true;
};

class UdpSocket {
 public:
  // Throws std::system_error, naming the address, if it cannot bind.
  explicit UdpSocket(const UdpSocketOptions& options);

  int get_fd() const { return file_.get(); }
  const SocketAddress& get_local_address() const { return local_address_; }
  bool can_reach(const IpAddress& remote) const {
    return dual_stack_ || remote.is_ipv4() == local_address_.ip.is_ipv4();
  }

  // What the kernel granted of UdpSocketOptions::buffer_size.
  size_t get_receive_buffer_size() const;
  // The messages that the kernel dropped on receipt, apart from those, such as checksum errors, between calls that no
  // backlog explains. Thread-safe.
  uint64_t get_receive_drop_count() const;
  // Records a backlog if there was one before a read that freed up to freed_size bytes of the buffer.
  void detect_backlog(size_t freed_size, bool may_have_more) const;

  // Gives each datagram to socket number datagram[byte_offset] % socket_count of this SO_REUSEPORT group, counted in
  // the order of binding. Returns false if the kernel refuses; it then spreads datagrams by their source.
  // It also does that for a datagram whose first four bits differ from version.
  bool attach_steering_program(size_t byte_offset, size_t socket_count, uint8_t version = 0) const;

  // While true, suspends UdpSocketOptions::dont_fragment.
  void allow_fragmentation(bool is_allowed) const;

  bool has_gso() const { return has_gso_.load(std::memory_order_relaxed); }
  void disable_gso() { has_gso_ = false; }

 private:
  FileDescriptor file_;
  SocketAddress local_address_;
  bool dual_stack_;
  bool dont_fragment_;
  std::atomic<bool> has_gso_ = false;
  // Half of the kernel's limit on the receive buffer's memory.
  size_t min_backlog_size_ = 0;
  mutable std::atomic<bool> had_backlog_ = false;
  mutable std::mutex drop_mutex_;
  // The kernel's drop count at the last sample, and the part of it that has been counted or dismissed.
  mutable uint32_t sampled_drop_count_ = 0;
  mutable uint32_t classified_drop_count_ = 0;
  mutable uint64_t overflow_count_ = 0;
};

}  // namespace wovenline
