// Bounds-checked serialization. Integers are little-endian.
#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace wovenline {

static_assert(std::endian::native == std::endian::little, "serialization assumes a little-endian host");

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;
using ByteVector = std::vector<uint8_t>;

inline Bytes to_bytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }
inline std::string_view to_text(Bytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

// A read past the end returns zeros or an empty span and marks the reader invalid, so a parser checks once at its end.
class ByteReader {
 public:
  explicit ByteReader(Bytes input) : input_(input) {}

  template <std::integral Integer>
  Integer read() {
    Integer value{};
    if (Bytes bytes = read_bytes(sizeof value); !bytes.empty()) std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }

  Bytes read_bytes(size_t size) {
    if (size > input_.size()) {
      invalidate();
      return {};
    }
    Bytes bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }

  template <size_t Size>
  std::array<uint8_t, Size> read_array() {
    std::array<uint8_t, Size> value{};
    if (Bytes bytes = read_bytes(Size); !bytes.empty()) std::memcpy(value.data(), bytes.data(), Size);
    return value;
  }

  // Reads a one-byte length and that many characters.
  std::string read_string() { return std::string(to_text(read_bytes(read<uint8_t>()))); }
  Bytes read_remaining() { return read_bytes(input_.size()); }

  void invalidate() {
    valid_ = false;
    input_ = {};
  }
  size_t get_remaining_size() const { return input_.size(); }
  bool is_valid() const { return valid_; }
  bool is_complete() const { return valid_ && input_.empty(); }

 private:
  Bytes input_;
  bool valid_ = true;
};

// Writes into a fixed buffer. A write past the end is discarded and marks the writer invalid.
class ByteWriter {
 public:
  explicit ByteWriter(MutableBytes output) : output_(output) {}

  // The type is never deduced, so each call states the field's width.
  template <std::integral Integer>
  void write(std::type_identity_t<Integer> value) {
    write_bytes({reinterpret_cast<const uint8_t*>(&value), sizeof value});
  }

  void write_bytes(Bytes bytes) {
    if (MutableBytes target = reserve_bytes(bytes.size()); !target.empty()) {
      std::memcpy(target.data(), bytes.data(), bytes.size());
    }
  }

  // Writes a one-byte length and the characters of text, which holds at most 255.
  void write_string(std::string_view text) {
    valid_ = valid_ && text.size() <= UINT8_MAX;
    write<uint8_t>(text.size());
    write_bytes(to_bytes(text));
  }

  // Returns the next size bytes for the caller to fill, or an empty span if they do not fit.
  MutableBytes reserve_bytes(size_t size) {
    if (size > get_remaining_size()) {
      valid_ = false;
      return {};
    }
    size_ += size;
    return output_.subspan(size_ - size, size);
  }

  MutableBytes get_written() const { return output_.first(size_); }
  size_t get_size() const { return size_; }
  size_t get_remaining_size() const { return output_.size() - size_; }
  bool is_valid() const { return valid_; }

 private:
  MutableBytes output_;
  size_t size_ = 0;
  bool valid_ = true;
};

}  // namespace wovenline
