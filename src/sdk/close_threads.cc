#include "sdk/close_threads.h"

#include <openssl/crypto.h>

#include <atomic>
#include <cstdlib>
#include <list>
#include <mutex>
#include <utility>

#include "net/platform/clock.h"
#include "net/platform/thread.h"

namespace wovenline {
namespace {

// A close takes one round trip, so this allows thousands a second.
constexpr size_t kMaxThreadCount = 256;
// The closes of long outages leave the other threads to new ones.
constexpr size_t kMaxLongCloseCount = kMaxThreadCount / 2;
// Covers a short outage, or a few retransmission timeouts of TCP.
constexpr Duration kExitTimeout = 2s;

constinit std::atomic<Instant> exit_deadline = kNever;

struct CloseThread {
  std::thread thread;
  std::atomic<bool> is_done = false;
};

struct ThreadRegistry {
  std::mutex mutex;
  std::list<CloseThread> threads;
  bool is_exiting = false;
  // Tasks read this without the mutex, which is held while they are joined.
  std::atomic<size_t> running_count = 0;
};

// Never freed, because static objects may close calls.
ThreadRegistry* registry = nullptr;

void create_registry() { registry = new ThreadRegistry; }

void join_threads() {
  const std::scoped_lock lock(registry->mutex);
  registry->is_exiting = true;
  exit_deadline = read_unslewed_clock() + kExitTimeout;
  for (CloseThread& entry : std::exchange(registry->threads, {})) entry.thread.join();
  // Static objects that close calls share a second timeout.
  exit_deadline = kNever;
}

void initialize_registry() {
  create_registry();
  // A child process has none of the threads.
  add_fork_handler(create_registry);
  std::ignore = std::atexit(join_threads);
  OPENSSL_atexit(join_threads);
}

}  // namespace

bool has_exit_timed_out() { return read_unslewed_clock() >= exit_deadline.load(); }

bool allows_long_close() { return exit_deadline.load() == kNever && registry->running_count <= kMaxLongCloseCount; }

void start_close_thread(std::function<void()> task) {
  static std::once_flag initialization;
  std::call_once(initialization, initialize_registry);
  std::unique_lock lock(registry->mutex);
  if (registry->is_exiting) {
    exit_deadline = std::min(exit_deadline.load(), read_unslewed_clock() + kExitTimeout);
    lock.unlock();
    return task();
  }
  registry->threads.remove_if([](CloseThread& entry) {
    if (entry.is_done) entry.thread.join();
    return !entry.thread.joinable();
  });
  if (registry->threads.size() == kMaxThreadCount) return;
  std::list<CloseThread> added(1);
  added.front().thread = start_background_thread([task = std::move(task), &entry = added.front()]() mutable {
    ++registry->running_count;
    std::exchange(task, {})();
    --registry->running_count;
    entry.is_done = true;
  });
  registry->threads.splice(registry->threads.end(), added);
}

}  // namespace wovenline
