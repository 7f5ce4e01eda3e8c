// Waiting for file descriptors on Linux and Android, with microsecond timeouts.
#pragma once

#include <poll.h>

#include <array>
#include <cstdint>
#include <span>

#include "common/units.h"
#include "net/file_descriptor.h"

namespace wovenline {

// Returns false if fd is still not readable after timeout. A negative timeout counts as 0.
bool wait_until_readable(int fd, Duration timeout);
// As above for any of entries, whose revents it sets. Unlike a Poller, it costs senders nothing between waits.
bool wait_until_ready(std::span<pollfd> entries, Duration timeout);

// A level-triggered epoll instance. Closing a file descriptor removes it.
class Poller {
 public:
  // More ready descriptors are reported by the next call, in round-robin order.
  static constexpr size_t kMaxEventCount = 128;

  Poller();

  // Watches fd for input and errors, and reports it as token.
  void add_fd(int fd, uint64_t token);
  // Also watches a registered fd for free send space, or stops doing so.
  void set_write_interest(int fd, uint64_t token, bool enabled);
  void remove_fd(int fd);
  // Removes every fd, and closes the file of get_fd, which removes that from any other epoll instance.
  void replace_instance() { *this = Poller(); }

  // Returns the tokens that are ready, valid until the next call. It is empty after timeout or a signal.
  std::span<const uint64_t> wait_for_events(Duration timeout);
  // As wait_for_events without a timeout. It avoids epoll_pwait2, for which Android's seccomp filter ends the process.
  std::span<const uint64_t> list_ready_tokens();
  // Returns once any watched fd is ready, or after timeout. Other threads may add and remove fds meanwhile.
  void wait_for_any_fd(Duration timeout) const { wait_until_readable(get_fd(), timeout); }
  // Readable while any watched fd is ready.
  int get_fd() const { return file_.get(); }

 private:
  template <typename Wait>
  std::span<const uint64_t> collect_tokens(Wait wait);

  FileDescriptor file_;
  std::array<uint64_t, kMaxEventCount> ready_tokens_{};
};

// An eventfd with which any thread wakes a poller.
class WakeEvent {
 public:
  WakeEvent();

  void set_event() const;
  void clear_event() const;
  // Readable from set_event until clear_event.
  int get_fd() const { return file_.get(); }

 private:
  FileDescriptor file_;
};

// A timerfd, with which any thread moves a poller's timeout without waking it.
class WakeTimer {
 public:
  explicit WakeTimer(const Poller& poller);

  // Replaces the earlier timeout, and clears its expiry.
  void set_timeout(Duration timeout) const;
  // Waits until the expiry, until the poller has a ready fd, or for max_timeout. Returns whether the timer has expired.
  bool wait_for_expiry(Duration max_timeout) const;

 private:
  const Poller& poller_;
  FileDescriptor file_;
};

}  // namespace wovenline
