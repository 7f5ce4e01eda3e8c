// The messages that wait for the next write to a TURN client's TCP or TLS stream. Its owner bounds their size.
#pragma once

#include <functional>
#include <vector>

#include "common/bytes.h"
#include "common/units.h"

namespace wovenline {

class StreamOutputQueue {
 public:
  void push_message(Bytes message, Instant deadline) {
    bytes_.insert(bytes_.end(), message.begin(), message.end());
    entries_.push_back({message.size(), deadline});
  }

  // Empties the queue, and replaces output with the messages whose deadline has not passed. Returns the number of the
  // others, which handle_expiry gets.
  size_t take_messages(Instant now, ByteVector& output, const std::function<void(Bytes)>& handle_expiry = {}) {
    output.clear();
    size_t expired_count = 0;
    Bytes remaining = bytes_;
    for (const auto& [size, deadline] : entries_) {
      if (now <= deadline) {
        output.insert(output.end(), remaining.data(), remaining.data() + size);
      } else {
        ++expired_count;
        if (handle_expiry) handle_expiry(remaining.first(size));
      }
      remaining = remaining.subspan(size);
    }
    bytes_.clear();
    entries_.clear();
    return expired_count;
  }

  bool is_empty() const { return entries_.empty(); }
  size_t get_byte_count() const { return bytes_.size(); }

 private:
  struct Entry {
    size_t size = 0;
    Instant deadline;
  };

  ByteVector bytes_;
  std::vector<Entry> entries_;
};

}  // namespace wovenline
