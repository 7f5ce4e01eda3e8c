#pragma once

#include <csignal>
#include <thread>

namespace wovenline {

// Blocks all signals in the calling thread while it exists. A thread that starts meanwhile keeps them blocked.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

// The application's signals never land on this thread.
template <typename... Arguments>
std::thread start_background_thread(Arguments&&... arguments) {
  const SignalBlocker signal_blocker;
  return std::thread(std::forward<Arguments>(arguments)...);
}

}  // namespace wovenline
