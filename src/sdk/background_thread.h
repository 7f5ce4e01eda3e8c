#pragma once

#include <csignal>
#include <memory>
#include <thread>

namespace wovenline {

// The thread inherits a full signal mask, so the application's signals never land on it.
template <typename... Arguments>
std::thread start_background_thread(Arguments&&... arguments) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const auto restore_mask = [](sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
  const std::unique_ptr<sigset_t, decltype(restore_mask)> guard(&previous_mask, restore_mask);
  return std::thread(std::forward<Arguments>(arguments)...);
}

}  // namespace wovenline
