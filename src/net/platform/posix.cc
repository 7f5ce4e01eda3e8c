// What Linux, Android, macOS and iOS share.
#include <fcntl.h>
#include <pthread.h>

#include <csignal>

#include "common/scope_exit.h"
#include "net/platform/clock.h"
#include "net/platform/posix_clock.h"
#include "net/platform/socket.h"
#include "net/platform/thread.h"

namespace wovenline {

Duration read_thread_cpu_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

// iOS never makes a Unix domain socket defunct.
std::array<FileDescriptor, 2> open_socket_pair() {
  std::array<int, 2> fds{};
  check_system_call(socketpair(AF_UNIX, SOCK_DGRAM, 0, fds.data()), "socketpair");
  for (const int fd : fds) {
    fcntl(fd, F_SETFL, O_NONBLOCK);
    fcntl(fd, F_SETFD, FD_CLOEXEC);
  }
  return {FileDescriptor(fds[0]), FileDescriptor(fds[1])};
}

void run_with_blocked_signals(const std::function<void()>& action) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const ScopeExit restore_mask([&] { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); });
  action();
}

int get_process_id() { return getpid(); }

void add_fork_handler(void (*handler)()) { pthread_atfork(nullptr, nullptr, handler); }

}  // namespace wovenline
