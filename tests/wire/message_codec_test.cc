#include "wire/message_codec.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

struct SampleMessage {
  bool first_flag = false;
  uint32_t count = 0;
  bool second_flag = false;

  bool operator==(const SampleMessage&) const = default;
  auto tie_fields() { return std::tie(first_flag, count, second_flag); }
};

TEST(MessageCodecTest, FlagsShareAByteAndSmallCountsAreShort) {
  const std::vector<std::pair<SampleMessage, size_t>> cases{
      {{true, 127, false}, 2}, {{false, 128, true}, 3}, {{true, UINT32_MAX, true}, 6}, {{false, 0, false}, 2}};
  MessageBuffer buffer;
  for (const auto& [message, expected_size] : cases) {
    const Bytes encoded = encode_message(message, buffer);
    EXPECT_EQ(encoded.size(), expected_size);
    EXPECT_EQ(decode_message<SampleMessage>(encoded), message);
    EXPECT_FALSE(decode_message<SampleMessage>(encoded.first(expected_size - 1)));
  }
}

TEST(MessageCodecTest, CountOfOverFiveBytesIsRefused) {
  EXPECT_FALSE(decode_message<SampleMessage>(ByteVector{0, 0x80, 0x80, 0x80, 0x80, 0x80, 0}));
}

}  // namespace
}  // namespace wovenline
