#include "wire/packet.h"

#include <gtest/gtest.h>

#include "wire/access_messages.h"
#include "wire/flow_cipher.h"

namespace wovenline {
namespace {

const PacketHeader kHeader{Stream::kVideo1,        1, 0x1122334455667788, 9, 65535, 77, true, false, 200, 130ms,
                           {1, 2, 3, 4, 5, 6, 10}, 5, {7, 8, 9}};

TEST(PacketTest, LargestHeaderRoundTripsAndEveryTruncationIsRefused) {
  PacketHeaderBuffer buffer;
  const Bytes encoded = encode_packet_header(kHeader, buffer);
  ASSERT_EQ(encoded.size(), kMaxPacketHeaderSize);
  const PacketHeader parsed = parse_packet(encoded).value().header;
  EXPECT_EQ(parsed.route, kHeader.route);
  EXPECT_EQ(parsed.alternates, kHeader.alternates);
  EXPECT_EQ(parsed.hop_index, 5);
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
  const MeshTime wrap_time{65'536ms * 1000};
  EXPECT_EQ(expand_send_time(65'530, wrap_time + 100ms), wrap_time - 6ms);
  EXPECT_EQ(expand_send_time(4, wrap_time - 100ms), wrap_time + 4ms);
}

TEST(FlowCipherTest, SealCoversCallDirectionEpochStreamSequenceFullTimeAndTimeScale) {
  const SecretKey key{3};
  const MeshTime send_time{500'000h};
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
  EXPECT_FALSE(cipher.open_payload({}, send_time + 65'536ms, body, opened));
  EXPECT_FALSE(cipher.open_payload({}, send_time, body, opened, 7));
  cipher.seal_payload({}, send_time, payload, body, 7);
  EXPECT_TRUE(cipher.open_payload({}, send_time, body, opened, 7));
  EXPECT_FALSE(cipher.open_payload({}, send_time, body, opened, 8));
}

TEST(MessageCodecTest, LongestRelayListFitsAndEveryTruncationIsRefused) {
  const SocketAddress address{IpAddress::parse_text("2001:db8::1").value(), 7000};
  const RelayContact contact{1, std::string(kMaxNameSize, 'n'), std::string(kMaxNameSize, 'r'), {address, address}};
  const RelayList list{std::vector(kMaxListedRelays, contact)};
  MessageBuffer buffer;
  const Bytes encoded = encode_message(DownlinkMessage{list}, buffer);
  EXPECT_EQ(std::get<RelayList>(decode_message<DownlinkMessage>(encoded).value()).relays, list.relays);
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_message<DownlinkMessage>(encoded.first(size))) << size;
  }
}

TEST(MessageCodecTest, AppendedOptionalFieldMayBeAbsentButNotTruncated) {
  MessageBuffer buffer;
  const size_t first_release_size = encode_message(CallerHeartbeat{}, buffer).size();
  const Bytes encoded = encode_message(CallerHeartbeat{.avoided_relay = 0x1234}, buffer);
  EXPECT_EQ(decode_message<CallerHeartbeat>(encoded).value().avoided_relay, 0x1234);
  EXPECT_EQ(decode_message<CallerHeartbeat>(encoded.first(first_release_size)).value().avoided_relay, std::nullopt);
  EXPECT_FALSE(decode_message<CallerHeartbeat>(encoded.first(first_release_size + 1)));
}

TEST(MessageCodecTest, UnknownTypeAndOverlongListAreRefused) {
  EXPECT_FALSE(decode_message<UplinkMessage>(ByteVector{100}));
  ByteVector location(8);
  location.insert(location.end(), {4, 1, 0, 2, 0, 3, 0, 4, 0});
  EXPECT_FALSE(decode_message<CallerLocation>(location));
  location[8] = 3;
  EXPECT_TRUE(decode_message<CallerLocation>(location));
}

}  // namespace
}  // namespace wovenline
