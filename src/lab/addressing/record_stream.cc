#include "lab/addressing/record_stream.h"

#include <netinet/tcp.h>
#include <sys/un.h>

#include "net/socket_calls.h"

namespace wovenline {
namespace {

// About 250 ms at 1 Gbit/s, by when the datagrams are of no use.
constexpr size_t kMaxBacklogSize = 32 << 20;
constexpr size_t kReadBufferSize = 256 << 10;
// Unlike that of TCP, this buffer does not grow by itself.
constexpr int kUnixSendBufferSize = 4 << 20;
// A peer that acknowledges nothing for this long is lost.
constexpr int kConnectionTimeoutMs = 5000;
// Every process may select it, and it does not pace. BBR, the default of some hosts, spreads each batch over time.
constexpr std::string_view kCongestionControl = "reno";
// Far above the time between two machines' connect and accept, which follow the same barrier.
constexpr timeval kAcceptTimeout{.tv_sec = 30};

FileDescriptor open_blocking_socket(const SocketAddress& address) {
  FileDescriptor result(
      check_system_call(socket(get_family(address.ip), SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot open a TCP socket"));
  set_socket_option(result.get(), SOL_SOCKET, SO_REUSEADDR, address.port != 0);
  bind_socket(result.get(), address);
  return result;
}

FileDescriptor configure_tcp_socket(FileDescriptor socket) {
  set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kConnectionTimeoutMs);
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
  return socket;
}

// fd is the result of the system call that opened it.
FileDescriptor configure_unix_socket(int fd) {
  FileDescriptor socket(check_system_call(fd, "cannot open a Unix socket"));
  set_socket_option(fd, SOL_SOCKET, SO_SNDBUF, kUnixSendBufferSize);
  return socket;
}

// attach is bind or connect.
FileDescriptor open_unix_socket(const std::string& name, int (*attach)(int, const sockaddr*, socklen_t)) {
  FileDescriptor result = configure_unix_socket(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  check_system_call(attach(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "cannot use the Unix socket @" + name);
  return result;
}

}  // namespace

RecordStream::RecordStream(FileDescriptor socket) : socket_(std::move(socket)), input_(kReadBufferSize) {}

void RecordStream::append_bytes(Bytes header, Bytes payload, Instant flush_time) {
  if (has_failed_) return;
  const std::lock_guard lock(append_mutex_);
  if (appended_.size() > kMaxBacklogSize) {
    ++overflow_count_;
    return;
  }
  appended_.insert(appended_.end(), header.begin(), header.end());
  appended_.insert(appended_.end(), payload.begin(), payload.end());
  pending_size_.store(appended_.size(), std::memory_order_relaxed);
  if (flush_time < flush_time_.load()) flush_time_ = flush_time;
}

bool RecordStream::flush_records(Instant now) {
  if (has_failed_) return false;
  if (now < flush_time_.load() && !has_unsent_data_) return flush_time_.load() != kNever;
  const std::unique_lock send_lock(send_mutex_, std::try_to_lock);
  if (!send_lock) return true;
  if (!has_unsent_data_) {
    sending_.clear();
    sent_size_ = 0;
    const std::lock_guard lock(append_mutex_);
    sending_.swap(appended_);
    pending_size_ = 0;
    flush_time_ = kNever;
  }
  const ssize_t size =
      send(socket_.get(), sending_.data() + sent_size_, sending_.size() - sent_size_, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) has_failed_ = true;
  sent_size_ += std::max<ssize_t>(size, 0);
  if (size > 0) {
    ++write_count_;
    last_write_time_ = now;
    written_size_ += size;
  }
  has_unsent_data_ = sent_size_ < sending_.size();
  return has_unsent_data_ || flush_time_.load() != kNever;
}

MutableBytes RecordStream::receive_bytes() {
  const ssize_t size = recv(socket_.get(), &input_[input_size_], input_.size() - input_size_, MSG_DONTWAIT);
  if (size == 0 || (size < 0 && errno != EAGAIN)) has_failed_ = true;
  return {input_.data(), input_size_ + std::max<ssize_t>(size, 0)};
}

FileDescriptor open_stream_listener(const SocketAddress& address) {
  FileDescriptor listener = open_blocking_socket(address);
  setsockopt(listener.get(), SOL_SOCKET, SO_RCVTIMEO, &kAcceptTimeout, sizeof kAcceptTimeout);
  check_system_call(listen(listener.get(), SOMAXCONN), "cannot listen on TCP " + address.to_string());
  return listener;
}

FileDescriptor connect_stream(const IpAddress& local_ip, const SocketAddress& remote) {
  FileDescriptor connection = open_blocking_socket({local_ip, 0});
  const KernelAddress address = to_kernel_address(remote, get_family(remote.ip));
  check_system_call(connect(connection.get(), &address.generic, address.get_size()),
                    "cannot connect to TCP " + remote.to_string());
  return configure_tcp_socket(std::move(connection));
}

std::pair<FileDescriptor, IpAddress> accept_stream(const FileDescriptor& listener) {
  KernelAddress remote{};
  socklen_t address_size = sizeof remote;
  FileDescriptor connection(
      check_system_call(accept4(listener.get(), &remote.generic, &address_size, SOCK_CLOEXEC),
                        "cannot accept a connection on TCP " + get_bound_address(listener.get()).to_string()));
  return {configure_tcp_socket(std::move(connection)), from_kernel_address(remote).ip};
}

FileDescriptor open_unix_listener(const std::string& name) {
  FileDescriptor listener = open_unix_socket(name, bind);
  check_system_call(listen(listener.get(), SOMAXCONN), "cannot listen on the Unix socket @" + name);
  return listener;
}

FileDescriptor connect_unix_stream(const std::string& name) { return open_unix_socket(name, connect); }

FileDescriptor accept_unix_stream(const FileDescriptor& listener) {
  return configure_unix_socket(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
}

}  // namespace wovenline
