#include "net/udp_socket.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include "net/socket_calls.h"

namespace wovenline {
namespace {

std::array<uint32_t, SK_MEMINFO_VARS> read_memory_info(int fd) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t option_size = sizeof values;
  getsockopt(fd, SOL_SOCKET, SO_MEMINFO, values.data(), &option_size);
  return values;
}

}  // namespace

UdpSocket::UdpSocket(const UdpSocketOptions& options)
    : file_(open_socket(get_family(options.address.ip), SOCK_DGRAM)),
      dual_stack_(options.dual_stack && options.address.ip == IpAddress{}),
      dont_fragment_(options.dont_fragment) {
  const int fd = check_system_call(file_.get(), "cannot open a UDP socket of this IP family");
  const bool is_ipv4 = options.address.ip.is_ipv4();
  if (!is_ipv4) set_socket_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, !dual_stack_);
  if (options.reuse_port) set_socket_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
  set_socket_option(fd, SOL_SOCKET, SO_RCVBUF, static_cast<int>(options.buffer_size));
  set_socket_option(fd, SOL_SOCKET, SO_SNDBUF, static_cast<int>(options.buffer_size));
  if (options.address.ip.is_unspecified()) {
    set_socket_option(fd, is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_PKTINFO : IPV6_RECVPKTINFO, 1);
  }
  if (options.dont_fragment) forbid_fragmentation(fd, get_family(options.address.ip));
  // A kernel without GSO would ignore the control message and send one large datagram, so test for the option.
  has_gso_ = options.use_gso && set_socket_option(fd, IPPROTO_UDP, UDP_SEGMENT, 0);
  if (options.use_gro) set_socket_option(fd, IPPROTO_UDP, UDP_GRO, 1);
  bind_socket(fd, options.address);
  local_address_ = get_bound_address(fd);
  min_backlog_size_ = get_receive_buffer_size();
}

// Routers may fragment IPv4. For IPv6 the kernel does, to the path MTU that ICMP has reported.
void UdpSocket::allow_fragmentation(bool is_allowed) const {
  if (!dont_fragment_) return;
  if (!is_allowed) return forbid_fragmentation(get_fd(), get_family(local_address_.ip));
  set_socket_option(get_fd(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  if (local_address_.ip.is_ipv4()) return;
  set_socket_option(get_fd(), IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_WANT);
  set_socket_option(get_fd(), IPPROTO_IPV6, IPV6_DONTFRAG, 0);
}

size_t UdpSocket::get_receive_buffer_size() const {
  int doubled_size = 0;
  socklen_t option_size = sizeof doubled_size;
  getsockopt(get_fd(), SOL_SOCKET, SO_RCVBUF, &doubled_size, &option_size);
  return doubled_size / 2;
}

uint64_t UdpSocket::get_receive_drop_count() const {
  const std::scoped_lock lock(drop_mutex_);
  const auto memory = read_memory_info(get_fd());
  const uint32_t previous_count = std::exchange(sampled_drop_count_, memory[SK_MEMINFO_DROPS]);
  if (had_backlog_.exchange(false) || memory[SK_MEMINFO_RMEM_ALLOC] >= min_backlog_size_) {
    overflow_count_ += sampled_drop_count_ - std::exchange(classified_drop_count_, sampled_drop_count_);
  } else {
    // The newest drops wait for the next sample, because another thread may be between its read and detect_backlog.
    classified_drop_count_ = previous_count;
  }
  return overflow_count_;
}

void UdpSocket::detect_backlog(size_t freed_size, bool may_have_more) const {
  if (had_backlog_.load(std::memory_order_relaxed)) return;
  const size_t remaining_size = may_have_more ? read_memory_info(get_fd())[SK_MEMINFO_RMEM_ALLOC] : 0;
  if (freed_size + remaining_size >= min_backlog_size_) had_backlog_ = true;
}

bool UdpSocket::attach_steering_program(size_t byte_offset, size_t socket_count, uint8_t version) const {
  // The program sees the UDP payload at offset 0. A load past its end returns 0, which selects the first socket.
  std::array<sock_filter, 7> instructions{{{BPF_LD | BPF_B | BPF_ABS, 0, 0, 0},
                                           {BPF_ALU | BPF_RSH | BPF_K, 0, 0, 4},
                                           {BPF_JMP | BPF_JEQ | BPF_K, 1, 0, version},
                                           {BPF_RET | BPF_K, 0, 0, UINT32_MAX},
                                           {BPF_LD | BPF_B | BPF_ABS, 0, 0, static_cast<uint32_t>(byte_offset)},
                                           {BPF_ALU | BPF_MOD | BPF_K, 0, 0, static_cast<uint32_t>(socket_count)},
                                           {BPF_RET | BPF_A, 0, 0, 0}}};
  const sock_fprog program{instructions.size(), instructions.data()};
  return setsockopt(get_fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0;
}

}  // namespace wovenline
