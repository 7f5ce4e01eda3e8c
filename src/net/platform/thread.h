// What the SDK's threads need beyond the standard library.
#pragma once

#include <functional>
#include <thread>

namespace wovenline {

// A thread that action starts never receives the application's signals.
void run_with_blocked_signals(const std::function<void()>& action);

template <typename... Arguments>
std::thread start_background_thread(Arguments&&... arguments) {
  std::thread thread;
  run_with_blocked_signals([&] { thread = std::thread(std::forward<Arguments>(arguments)...); });
  return thread;
}

// Names the current thread, and runs loop on it with timers that are precise to about a millisecond.
void run_as_media_thread(const char* name, const std::function<void()>& loop);

int get_process_id();
// handler runs in the child process after each fork.
void add_fork_handler(void (*handler)());

}  // namespace wovenline
