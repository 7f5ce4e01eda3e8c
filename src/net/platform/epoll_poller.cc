#include "net/platform/epoll_poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <atomic>

#include "net/clocks.h"

namespace wovenline {
namespace {

timespec to_timespec(Duration timeout) {
  const int64_t microseconds = std::max<int64_t>(timeout.count(), 0);
  return {static_cast<time_t>(microseconds / 1'000'000), static_cast<long>(microseconds % 1'000'000 * 1000)};
}

void change_registration(int poller_fd, int operation, int fd, uint32_t events, uint64_t token) {
  epoll_event event{.events = events, .data = {.u64 = token}};
  check_system_call(epoll_ctl(poller_fd, operation, fd, &event), "epoll_ctl");
}

// epoll_pwait2 needs Linux 5.11, and some seccomp filters refuse it. The fallback takes two system calls.
int wait_for_epoll(int poller_fd, std::span<epoll_event> events, Duration timeout) {
  static std::atomic<bool> has_epoll_pwait2 = true;
  if (has_epoll_pwait2.load(std::memory_order_relaxed)) {
    const timespec interval = to_timespec(timeout);
    const long count = syscall(SYS_epoll_pwait2, poller_fd, events.data(), events.size(), &interval, nullptr, 0);
    if (count >= 0 || errno == EINTR) return static_cast<int>(count);
    has_epoll_pwait2 = false;
  }
  return wait_until_readable(poller_fd, timeout) ? epoll_wait(poller_fd, events.data(), events.size(), 0) : 0;
}

}  // namespace

bool wait_until_readable(int fd, Duration timeout) {
  pollfd entry{.fd = fd, .events = POLLIN};
  return wait_until_ready({&entry, 1}, timeout);
}

bool wait_until_ready(std::span<pollfd> entries, Duration timeout) {
  const Instant start_time = read_monotonic_clock();
  for (Duration elapsed{};; elapsed = read_monotonic_clock() - start_time) {
    const timespec interval = to_timespec(timeout - elapsed);
    const int count = ppoll(entries.data(), entries.size(), &interval, nullptr);
    if (count >= 0 || errno != EINTR) return count > 0;
  }
}

Poller::Poller() : file_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void Poller::add_fd(int fd, uint64_t token) { change_registration(get_fd(), EPOLL_CTL_ADD, fd, EPOLLIN, token); }

void Poller::set_write_interest(int fd, uint64_t token, bool enabled) {
  change_registration(get_fd(), EPOLL_CTL_MOD, fd, enabled ? EPOLLIN | EPOLLOUT : EPOLLIN, token);
}

void Poller::remove_fd(int fd) { change_registration(get_fd(), EPOLL_CTL_DEL, fd, 0, 0); }

template <typename Wait>
std::span<const uint64_t> Poller::collect_tokens(Wait wait) {
  std::array<epoll_event, kMaxEventCount> events;
  const size_t count = std::max(wait(events), 0);
  for (size_t index = 0; index < count; ++index) ready_tokens_[index] = events[index].data.u64;
  return {ready_tokens_.data(), count};
}

std::span<const uint64_t> Poller::wait_for_events(Duration timeout) {
  return collect_tokens([&](std::span<epoll_event> events) { return wait_for_epoll(get_fd(), events, timeout); });
}

std::span<const uint64_t> Poller::list_ready_tokens() {
  return collect_tokens(
      [&](std::span<epoll_event> events) { return epoll_wait(get_fd(), events.data(), events.size(), 0); });
}

WakeEvent::WakeEvent() : file_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

void WakeEvent::set_event() const { eventfd_write(get_fd(), 1); }

void WakeEvent::clear_event() const {
  eventfd_t count = 0;
  eventfd_read(get_fd(), &count);
}

WakeTimer::WakeTimer(const Poller& poller)
    : poller_(poller),
      file_(check_system_call(timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC), "timerfd_create")) {}

void WakeTimer::set_timeout(Duration timeout) const {
  // A value of 0 would disarm the timer.
  const itimerspec setting{.it_value = to_timespec(std::max(timeout, Duration{1}))};
  timerfd_settime(file_.get(), 0, &setting, nullptr);
}

bool WakeTimer::wait_for_expiry(Duration max_timeout) const {
  std::array<pollfd, 2> entries{{{poller_.get_fd(), POLLIN}, {file_.get(), POLLIN}}};
  wait_until_ready(entries, max_timeout);
  return entries[1].revents != 0;
}

}  // namespace wovenline
