#include "runtime/support/signal_receiver.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include "net/poller.h"

namespace wovenline {

SignalReceiver::SignalReceiver(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  file_ = FileDescriptor(check_system_call(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
}

std::optional<int> SignalReceiver::wait_for_signal(Duration timeout) {
  signalfd_siginfo signal{};
  if (!wait_until_readable(file_.get(), timeout) || read(file_.get(), &signal, sizeof signal) < 0) return std::nullopt;
  return signal.ssi_signo;
}

}  // namespace wovenline
