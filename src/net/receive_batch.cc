#include "net/receive_batch.h"

#include <netinet/udp.h>

namespace wovenline {
namespace {

// The largest GRO message, plus 25 cache lines so that the buffers do not all start in the same cache sets.
constexpr size_t kBufferStride = 65536 + 1600;
// What the kernel charges a socket for a datagram beyond its payload, if the driver gives each packet a page.
constexpr size_t kMaxDatagramOverhead = 4608;
// Asking the kernel for a socket's backlog after every full batch would take 1% of a relay's CPU.
constexpr size_t kBatchesPerBacklogQuery = 8;

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

// Sets local_ip, segment_size and kernel_time if header carries them.
void read_control_messages(msghdr& header, IpAddress& local_ip, size_t& segment_size, MeshTime& kernel_time) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == IPPROTO_UDP && control->cmsg_type == UDP_GRO) {
      segment_size = read_control_value<int>(control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMP) {
      const auto time = read_control_value<timeval>(control);
      kernel_time = MeshTime{std::chrono::seconds{time.tv_sec} + Duration{time.tv_usec}};
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      local_ip = IpAddress::from_ipv4(ntohl(read_control_value<in_pktinfo>(control).ipi_addr.s_addr));
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      const auto information = read_control_value<in6_pktinfo>(control);
      std::memcpy(local_ip.bytes.data(), &information.ipi6_addr, local_ip.bytes.size());
    }
  }
}

// The kernel overwrites these two sizes in each header that it fills.
void reset_header(msghdr& header) {
  header.msg_namelen = sizeof(KernelAddress);
  header.msg_controllen = sizeof(MessageStorage::control);
}

}  // namespace

ReceiveBatch::ReceiveBatch(size_t message_capacity)
    : buffers_(std::make_unique_for_overwrite<uint8_t[]>(message_capacity * kBufferStride)),
      messages_(message_capacity),
      headers_(message_capacity) {
  for (size_t index = 0; index < message_capacity; ++index) {
    MessageStorage& message = messages_[index];
    message.payload = {&buffers_[index * kBufferStride], kBufferStride};
    msghdr& header = headers_[index].msg_hdr;
    header.msg_name = &message.address;
    header.msg_iov = &message.payload;
    header.msg_iovlen = 1;
    header.msg_control = message.control.data();
    reset_header(header);
  }
}

std::span<const ReceivedDatagram> ReceiveBatch::receive_datagrams(const UdpSocket& socket) {
  datagrams_.clear();
  message_count_ = std::max(recvmmsg(socket.get_fd(), headers_.data(), headers_.size(), 0, nullptr), 0);
  size_t freed_size = 0;
  for (size_t index = 0; index < message_count_; ++index) {
    MutableBytes payload{&buffers_[index * kBufferStride], headers_[index].msg_len};
    NetworkPath source{.remote = from_kernel_address(messages_[index].address)};
    size_t segment_size = payload.size();
    MeshTime kernel_time;
    read_control_messages(headers_[index].msg_hdr, source.local, segment_size, kernel_time);
    reset_header(headers_[index].msg_hdr);
    do {
      const size_t size = std::min(segment_size, payload.size());
      datagrams_.push_back({source, payload.first(size), kernel_time});
      freed_size += size + kMaxDatagramOverhead;
      payload = payload.subspan(size);
    } while (!payload.empty());
  }
  report_freed_size(socket, freed_size);
  return datagrams_;
}

// Consecutive full batches count as one read, so their sum and what remains bound the backlog before the first.
void ReceiveBatch::report_freed_size(const UdpSocket& socket, size_t freed_size) {
  if (pending_read_.fd != socket.get_fd()) pending_read_ = {.fd = socket.get_fd()};
  pending_read_.freed_size += freed_size;
  const bool ends_read = !was_full() || ++pending_read_.batch_count == kBatchesPerBacklogQuery;
  socket.detect_backlog(pending_read_.freed_size, ends_read && was_full());
  if (ends_read) pending_read_ = {};
}

}  // namespace wovenline
