#pragma once

#include <functional>

namespace wovenline {

// Runs task, which finishes the close of a call, on a thread of its own. An exit of the process and OpenSSL's cleanup
// wait for that thread; after they have begun, task runs on the calling thread. task is dropped if too many are
// running.
void start_close_thread(std::function<void()> task);

// Whether the tasks have delayed the exit for too long, and must return.
bool has_exit_timed_out();

// Whether a task may continue after kCloseTimeout: the process is not exiting, and threads are left for new tasks.
bool allows_long_close();

}  // namespace wovenline
