// Protocol buffers without a schema, for etcd's files and its administrative requests.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace wovenline {

// The integer and byte fields of one message. It refers to its input. Throws protozero::exception.
class ProtobufMessage {
 public:
  explicit ProtobufMessage(std::string_view bytes);

  uint64_t get_integer(size_t tag) const { return integers_[tag].empty() ? 0 : integers_[tag].back(); }
  const std::vector<uint64_t>& get_integers(size_t tag) const { return integers_[tag]; }
  std::string_view get_bytes(size_t tag) const { return bytes_[tag].empty() ? "" : bytes_[tag].back(); }
  const std::vector<std::string_view>& get_repeated_bytes(size_t tag) const { return bytes_[tag]; }
  ProtobufMessage get_message(size_t tag) const { return ProtobufMessage(get_bytes(tag)); }

 private:
  // Fields with this tag or a higher one are skipped.
  static constexpr size_t kFieldCount = 11;
  std::array<std::vector<uint64_t>, kFieldCount> integers_;
  std::array<std::vector<std::string_view>, kFieldCount> bytes_;
};

// The values of the fields with the tags 1, 2 and so on.
using ProtobufFields = std::initializer_list<std::variant<uint64_t, std::string_view>>;
std::string encode_protobuf(ProtobufFields fields);

}  // namespace wovenline
