// UdpPort on Windows, macOS and iOS: one system call for each datagram.
#include "common/thread_instance.h"
#include "net/platform/udp_port.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

// On a defunct socket, XNU fails a receive with ENOTCONN and a send with EPIPE.
bool has_defunct_socket_error() { return has_socket_error(kErrorNotConnected) || has_socket_error(kErrorShutDown); }

}  // namespace

struct UdpPort::Socket {
  explicit Socket(int family) : family(family), file(open_socket(family, SOCK_DGRAM)) {}

  int family;
  FileDescriptor file;
};

struct UdpPort::ThreadBuffers {
  // A larger datagram is truncated, and so fails its authentication.
  std::array<std::array<uint8_t, kMaxDatagramSize>, kReceiveBatchSize> receive_buffers;
  std::array<ReceivedDatagram, kReceiveBatchSize> datagrams;
  std::array<uint8_t, kMaxDatagramSize> send_buffer;
  uint64_t drop_count = 0;
};

UdpPort::UdpPort(const IpAddress& ip) : socket_(std::make_unique<Socket>(get_family(ip))) {
  const int fd = check_system_call(get_fd(), "cannot open a UDP socket of this IP family");
  if (!ip.is_ipv4()) set_socket_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, !ip.is_unspecified());
  set_socket_option(fd, SOL_SOCKET, SO_RCVBUF, kSocketBufferSize);
  set_socket_option(fd, SOL_SOCKET, SO_SNDBUF, kSocketBufferSize);
  forbid_fragmentation(fd, socket_->family);
  bind_socket(fd, {ip});
}

UdpPort::~UdpPort() = default;

int UdpPort::get_fd() const { return socket_->file.get(); }

uint64_t UdpPort::get_receive_drop_count() const { return 0; }

UdpPort::Batch UdpPort::receive_datagrams() {
  auto& buffers = get_thread_instance<ThreadBuffers>();
  size_t datagram_count = 0;
  for (const MutableBytes buffer : buffers.receive_buffers) {
    KernelAddress source{};
    socklen_t source_size = sizeof source;
    const auto size =
        recvfrom(get_fd(), reinterpret_cast<char*>(buffer.data()), buffer.size(), 0, &source.generic, &source_size);
    if (size >= 0) {
      buffers.datagrams[datagram_count++] = {{.remote = from_kernel_address(source)}, buffer.first(size)};
      continue;
    }
    // Any other error concerns one datagram, as when Windows reports an ICMP message or a truncation.
    is_defunct_ = has_defunct_socket_error();
    if (is_defunct_ || has_socket_error(kErrorWouldBlock)) return {{buffers.datagrams.data(), datagram_count}};
  }
  return {.datagrams = {buffers.datagrams.data(), datagram_count}, .may_have_more = true};
}

MutableBytes UdpPort::begin_datagram() { return get_thread_instance<ThreadBuffers>().send_buffer; }

void UdpPort::commit_datagram(const NetworkPath& path, size_t size) {
  auto& buffers = get_thread_instance<ThreadBuffers>();
  if (socket_->family == AF_INET6 || path.remote.ip.is_ipv4()) {
    const KernelAddress address = to_kernel_address(path.remote, socket_->family);
    const auto* data = reinterpret_cast<const char*>(buffers.send_buffer.data());
    if (sendto(get_fd(), data, size, kSendWithoutSignal, &address.generic, address.get_size()) >= 0) return;
    is_defunct_ = has_defunct_socket_error();
  }
  ++buffers.drop_count;
}

uint64_t UdpPort::flush_datagrams() { return std::exchange(get_thread_instance<ThreadBuffers>().drop_count, 0); }

}  // namespace wovenline
