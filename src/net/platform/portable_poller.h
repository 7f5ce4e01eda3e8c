// The part of epoll_poller.h that a caller uses, on poll or WSAPoll. Timeouts are rounded up to milliseconds.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "net/platform/socket.h"

namespace wovenline {

class PortablePoller {
 public:
  void add_fd(int fd, uint64_t token) { set_write_interest(fd, token, false); }
  void set_write_interest(int fd, uint64_t token, bool enabled);
  void remove_fd(int fd);
  void replace_instance();

  std::span<const uint64_t> list_ready_tokens();
  void wait_for_any_fd(Duration timeout);
  // Ends the current wait_for_any_fd of another thread, or else its next one.
  void interrupt_wait();
  // There is no descriptor that stands for all the others.
  int get_fd() const { return -1; }

 private:
  struct Registration {
    uint64_t token;
    short events;
  };

  std::vector<pollfd> list_poll_entries();

  std::mutex mutex_;
  // By file descriptor. Guarded by mutex_ against wait_for_any_fd.
  std::map<int, Registration> registrations_;
  std::vector<uint64_t> ready_tokens_;
  // The receiver and the sender of interruptions.
  const std::array<FileDescriptor, 2> wake_sockets_ = open_socket_pair();
  std::atomic<std::thread::id> waiting_thread_;
};

class PortableWakeTimer {
 public:
  explicit PortableWakeTimer(PortablePoller& poller) : poller_(poller) {}

  void set_timeout(Duration timeout);
  bool wait_for_expiry(Duration max_timeout);

 private:
  PortablePoller& poller_;
  std::atomic<Instant> expiry_time_ = kNever;
};

using Poller = PortablePoller;
using WakeTimer = PortableWakeTimer;

}  // namespace wovenline
