#pragma once

#include <atomic>
#include <mutex>
#include <optional>

namespace wovenline {

// State that any thread replaces and other threads follow. A reader that has fallen behind gets only the newest value,
// so there is no queue that could overflow.
template <typename Value>
class Published {
 public:
  // Belongs to one thread.
  class Reader {
   public:
    explicit Reader(const Published& source) : source_(source) {}

    // Returns the value if it is newer than the last result. Otherwise it takes no lock.
    std::optional<Value> take_update() {
      if (source_.version_.load(std::memory_order_acquire) == version_) return std::nullopt;
      const std::lock_guard lock(source_.mutex_);
      version_ = source_.version_.load(std::memory_order_relaxed);
      return std::make_optional(source_.value_);
    }

   private:
    const Published& source_;
    uint64_t version_ = 0;
  };

  explicit Published(Value initial_value = {}) : value_(std::move(initial_value)) {}

  Value get_value() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }

  // The caller then wakes the readers.
  void publish_value(Value value) {
    const std::lock_guard lock(mutex_);
    std::swap(value_, value);
    version_.fetch_add(1, std::memory_order_release);
  }

 private:
  mutable std::mutex mutex_;
  std::atomic<uint64_t> version_ = 0;
  Value value_;
};

}  // namespace wovenline
