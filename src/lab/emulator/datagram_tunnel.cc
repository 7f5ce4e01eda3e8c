#include "lab/emulator/datagram_tunnel.h"

#include <netinet/tcp.h>

#include "common/datagram.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

static_assert(std::is_trivially_copyable_v<TunnelHeader>);

// About 250 ms at 1 Gbit/s, by when the datagrams are of no use.
constexpr size_t kMaxBacklogSize = 32 << 20;
constexpr size_t kReadBufferSize = 256 << 10;
// A machine that acknowledges nothing for this long is lost.
constexpr int kConnectionTimeoutMs = 5000;

}  // namespace

TunnelWriter::TunnelWriter(const MachineLayout& machines, MachineIndex destination) {
  const SocketAddress remote = machines.get_address(destination, MachinePort::kDatagramTunnel);
  const int family = get_family(remote.ip);
  socket_ = FileDescriptor(check_system_call(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot open a tunnel"));
  set_socket_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kConnectionTimeoutMs);
  bind_socket(socket_.get(), {machines.get_address(machines.get_local_index(), MachinePort::kDatagramTunnel).ip, 0});
  const KernelAddress address = to_kernel_address(remote, family);
  check_system_call(connect(socket_.get(), &address.generic, address.get_size()),
                    "cannot connect a tunnel to " + remote.to_string());
}

void TunnelWriter::append_datagram(const TunnelHeader& header, Bytes payload, Instant flush_time) {
  if (!socket_.is_open()) return;
  flush_time_ = std::min(flush_time_, flush_time);
  if (buffer_.size() > kMaxBacklogSize) {
    ++overflow_count_;
    return;
  }
  const auto* header_bytes = reinterpret_cast<const uint8_t*>(&header);
  buffer_.insert(buffer_.end(), header_bytes, header_bytes + sizeof header);
  buffer_.insert(buffer_.end(), payload.begin(), payload.end());
}

bool TunnelWriter::flush_datagrams(Instant now) {
  if (buffer_.empty() || now < flush_time_) return !buffer_.empty();
  const ssize_t size =
      send(socket_.get(), &buffer_[sent_size_], buffer_.size() - sent_size_, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) socket_ = {};
  sent_size_ = socket_.is_open() ? sent_size_ + std::max<ssize_t>(size, 0) : buffer_.size();
  // Waiting for half of the buffer makes the cost of the move constant per byte.
  if (2 * sent_size_ >= buffer_.size()) {
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(std::exchange(sent_size_, 0)));
  }
  if (buffer_.empty()) flush_time_ = kNever;
  return !buffer_.empty();
}

TunnelReader::TunnelReader(FileDescriptor socket)
    : PollTarget{Kind::kTunnelReader}, socket_(std::move(socket)), buffer_(kReadBufferSize) {}

void TunnelReader::read_datagrams(const Handler& handler) {
  const ssize_t read_size = recv(socket_.get(), &buffer_[size_], buffer_.size() - size_, MSG_DONTWAIT);
  if (read_size <= 0) {
    if (read_size == 0 || errno != EAGAIN) socket_ = {};
    return;
  }
  Bytes input(buffer_.data(), size_ + read_size);
  for (TunnelHeader header; input.size() >= sizeof header;) {
    std::memcpy(&header, input.data(), sizeof header);
    if (header.payload_size > kMaxDatagramSize) {
      socket_ = {};
      return;
    }
    if (input.size() < sizeof header + header.payload_size) break;
    handler(header, input.subspan(sizeof header, header.payload_size));
    input = input.subspan(sizeof header + header.payload_size);
  }
  std::memmove(buffer_.data(), input.data(), input.size());
  size_ = input.size();
}

TunnelListener::TunnelListener(const MachineLayout& machines, std::vector<Poller>& pollers)
    : PollTarget{Kind::kTunnelListener}, machines_(machines), pollers_(pollers) {
  const SocketAddress address = machines.get_address(machines.get_local_index(), MachinePort::kDatagramTunnel);
  socket_ = open_socket(get_family(address.ip), SOCK_STREAM);
  set_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  bind_socket(socket_.get(), address);
  check_system_call(listen(socket_.get(), SOMAXCONN), "cannot listen for tunnels");
  pollers.front().add_fd(socket_.get(), to_token());
}

void TunnelListener::accept_tunnel() {
  KernelAddress remote{};
  socklen_t address_size = sizeof remote;
  FileDescriptor connection(accept4(socket_.get(), &remote.generic, &address_size, SOCK_CLOEXEC));
  if (!connection.is_open() || !machines_.has_machine_ip(from_kernel_address(remote).ip)) return;
  const int fd = connection.get();
  readers_.push_back(std::make_unique<TunnelReader>(std::move(connection)));
  pollers_[readers_.size() % pollers_.size()].add_fd(fd, readers_.back()->to_token());
}

}  // namespace wovenline
