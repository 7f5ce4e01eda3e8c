#pragma once

#include <utility>

#include "wire/crypto.h"

namespace wovenline {

// SystemEntropy, drawn in blocks: each call to OpenSSL costs over a microsecond, however few bytes it returns. One
// thread at a time may use an instance.
class BufferedEntropy final : public EntropySource {
 public:
  void fill_bytes(MutableBytes output) override {
    for (uint8_t& byte : output) {
      if (used_size_ == buffer_.size()) {
        source_.fill_bytes(buffer_);
        used_size_ = 0;
      }
      byte = std::exchange(buffer_[used_size_++], 0);
    }
  }

 private:
  SystemEntropy source_;
  // The IDs and secrets of 170 calls.
  std::array<uint8_t, 4096> buffer_{};
  size_t used_size_ = buffer_.size();
};

}  // namespace wovenline
