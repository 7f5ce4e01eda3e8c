#pragma once

#include <functional>

#include "common/units.h"

namespace wovenline {

// Runs task, which finishes the close of a call, on a thread of its own. An exit of the process and OpenSSL's cleanup
// wait for that thread; after they have begun, task runs on the calling thread, and all such tasks share one
// kCloseTimeout. task is dropped if too many are running.
void start_close_thread(std::function<void(Duration max_duration)> task);

}  // namespace wovenline
