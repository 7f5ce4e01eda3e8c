#pragma once

#include <utility>

namespace wovenline {

// Returns the current thread's instance of Value. Unlike a thread_local, it works even after the thread's destructors
// have run, since a static object may use a call at exit. That last instance is never freed.
template <typename Value>
Value& get_thread_instance() {
  thread_local Value* instance = nullptr;
  struct Owner {
    ~Owner() { delete std::exchange(instance, nullptr); }
  };
  if (instance == nullptr) {
    instance = new Value;
    thread_local const Owner owner;
  }
  return *instance;
}

}  // namespace wovenline
