#include "net/platform/portable_poller.h"

#include <algorithm>

#include "net/platform/clock.h"

namespace wovenline {
namespace {

pollfd make_poll_entry(int fd, short events) { return {static_cast<decltype(pollfd::fd)>(fd), events}; }

}  // namespace

void PortablePoller::set_write_interest(int fd, uint64_t token, bool enabled) {
  const std::scoped_lock lock(mutex_);
  registrations_[fd] = {token, static_cast<short>(enabled ? POLLIN | POLLOUT : POLLIN)};
  interrupt_wait();
}

void PortablePoller::remove_fd(int fd) {
  const std::scoped_lock lock(mutex_);
  registrations_.erase(fd);
  interrupt_wait();
}

void PortablePoller::replace_instance() {
  const std::scoped_lock lock(mutex_);
  registrations_.clear();
}

std::vector<pollfd> PortablePoller::list_poll_entries() {
  const std::scoped_lock lock(mutex_);
  std::vector<pollfd> entries;
  entries.reserve(registrations_.size() + 1);
  for (const auto& [fd, registration] : registrations_) entries.push_back(make_poll_entry(fd, registration.events));
  return entries;
}

std::span<const uint64_t> PortablePoller::list_ready_tokens() {
  std::vector<pollfd> entries = list_poll_entries();
  poll_sockets(entries.data(), entries.size(), 0);
  ready_tokens_.clear();
  for (const pollfd& entry : entries) {
    if (entry.revents != 0) ready_tokens_.push_back(registrations_.at(entry.fd).token);
  }
  return ready_tokens_;
}

void PortablePoller::wait_for_any_fd(Duration timeout) {
  waiting_thread_ = std::this_thread::get_id();
  std::vector<pollfd> entries = list_poll_entries();
  entries.push_back(make_poll_entry(wake_sockets_[0].get(), POLLIN));
  poll_sockets(entries.data(), entries.size(),
               std::chrono::ceil<std::chrono::milliseconds>(std::max(timeout, 0us)).count());
  char signal = 0;
  while (entries.back().revents != 0 && recv(wake_sockets_[0].get(), &signal, sizeof signal, 0) > 0) {
  }
}

void PortablePoller::interrupt_wait() {
  if (waiting_thread_.load() == std::this_thread::get_id()) return;
  // If the buffer is full, an interruption is already pending.
  const char signal = 0;
  send(wake_sockets_[1].get(), &signal, sizeof signal, kSendWithoutSignal);
}

void PortableWakeTimer::set_timeout(Duration timeout) {
  expiry_time_ = read_boot_clock() + timeout;
  poller_.interrupt_wait();
}

bool PortableWakeTimer::wait_for_expiry(Duration max_timeout) {
  const Duration timeout = expiry_time_.load() - read_boot_clock();
  if (timeout > 0us) poller_.wait_for_any_fd(std::min(timeout, max_timeout));
  return read_boot_clock() >= expiry_time_.load();
}

}  // namespace wovenline
