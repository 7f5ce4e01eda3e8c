#include "wire/packet.h"

#include <gtest/gtest.h>

#include "wire/flow_cipher.h"

namespace wovenline {
namespace {

const PacketHeader kHeader{.stream = Stream::kVideo1,
                           .sender = 1,
                           .call_id = 0x1122334455667788,
                           .epoch = 9,
                           .sequence = 65535,
                           .send_time_ms = 0xfedcba98,
                           .starts_key_frame = true,
                           .ends_frame = false,
                           .has_extension = true,
                           .translation = ClockTranslation{0x3abcdef1, ClockTranslation::kMaxCreditTicks, 5},
                           .is_duplicate = true,
                           .rank = 200,
                           .delay_ahead = 130ms,
                           .route = {1, 2, 3, 4, 5, 6, 10},
                           .hop_index = 5,
                           .alternates = {7, 8, 9}};

TEST(PacketTest, LargestHeaderRoundTripsAndEveryTruncationIsRefused) {
  PacketHeaderBuffer buffer;
  const Bytes encoded = encode_packet_header(kHeader, buffer);
  ASSERT_EQ(encoded.size(), kMaxPacketHeaderSize);
  const PacketHeader parsed = parse_packet(encoded).value().header;
  EXPECT_EQ(parsed.route, kHeader.route);
  EXPECT_EQ(parsed.alternates, kHeader.alternates);
  EXPECT_EQ(parsed.hop_index, 5);
  EXPECT_EQ(parsed.send_time_ms, kHeader.send_time_ms);
  EXPECT_TRUE(!parsed.ends_frame && parsed.starts_key_frame && parsed.has_extension);
  EXPECT_EQ(parsed.translation, kHeader.translation);
  EXPECT_EQ(parsed.delay_ahead, 130ms);
  EXPECT_EQ(parsed.call_id, kHeader.call_id);
  for (size_t size = 0; size < encoded.size(); ++size) EXPECT_FALSE(parse_packet(encoded.first(size))) << size;
}

TEST(PacketTest, RouteThatLoopsOrEndsBeforeItsIndexIsRefused) {
  PacketHeaderBuffer buffer;
  EXPECT_FALSE(is_valid_route({1, 2, 1}));
  EXPECT_FALSE(is_valid_route({1, 2, 3, 4, 5, 6, 7}));
  EXPECT_FALSE(parse_packet(encode_packet_header({.route = {1, 2}, .hop_index = 2}, buffer)));
}

TEST(PacketTest, SendTimeExpandsAcrossTheWrapOfItsField) {
  const Instant wrap_time{(int64_t{1} << 32) * 1ms};
  EXPECT_EQ(ClockTranslation().get_proven_send_time(UINT32_MAX - 5, wrap_time + 100ms), wrap_time - 6ms);
  EXPECT_EQ(ClockTranslation().get_proven_send_time(4, wrap_time - 100ms), wrap_time + 4ms);
}

TEST(FlowCipherTest, SealCoversCallDirectionEpochStreamSequenceFullTimeAndFrameFlags) {
  const SecretKey key{3};
  const Duration send_time{500'000h};
  const ByteVector payload{1, 2, 3};
  ByteVector body(payload.size() + kSealTagSize);
  ByteVector opened(payload.size());
  const FlowCipher cipher(key, 5, 0);
  cipher.seal_payload({}, send_time, payload, body);
  ASSERT_TRUE(cipher.open_payload({}, send_time, body, opened));
  EXPECT_EQ(opened, payload);
  EXPECT_FALSE(FlowCipher(key, 6, 0).open_payload({}, send_time, body, opened));
  EXPECT_FALSE(FlowCipher(key, 5, 1).open_payload({}, send_time, body, opened));
  EXPECT_FALSE(cipher.open_payload({.epoch = 1}, send_time, body, opened));
  EXPECT_FALSE(cipher.open_payload({.stream = Stream::kVideo0}, send_time, body, opened));
  EXPECT_FALSE(cipher.open_payload({.sequence = 1}, send_time, body, opened));
  EXPECT_FALSE(cipher.open_payload({}, send_time + (int64_t{1} << 32) * 1ms, body, opened));
  EXPECT_FALSE(cipher.open_payload({.ends_frame = false}, send_time, body, opened));
  EXPECT_FALSE(cipher.open_payload({.starts_key_frame = true}, send_time, body, opened));
}

}  // namespace
}  // namespace wovenline
