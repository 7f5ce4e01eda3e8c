#include "runtime/gateway/webrtc_bundle.h"

#include <gtest/gtest.h>

#include "common/input_error.h"
#include "wire/policer.h"

namespace wovenline {
namespace {

const ByteVector kStunMessage{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42};
const SocketAddress kFirstSource{IpAddress::from_ipv4(0x7f000001), 1};
const SocketAddress kSecondSource{IpAddress::from_ipv4(0x7f000001), 2};
constexpr Instant kStart{100s};

TEST(WebRtcBundle, OnlyRtpOfOtherPayloadTypesIsVideo) {
  WebRtcBundle bundle(parse_payload_types("111, 63"));
  const auto classify_prefix = [&](uint8_t first_byte, uint8_t second_byte) {
    return bundle.classify_datagram(kStart, kFirstSource, ByteVector{first_byte, second_byte, 0, 0, 0, 0, 0, 0});
  };
  EXPECT_EQ(classify_prefix(0x80, 111), std::nullopt);
  EXPECT_EQ(bundle.classify_datagram(kStart, kFirstSource, kStunMessage), Layer::kAudio);
  EXPECT_EQ(classify_prefix(22, 0xfe), Layer::kAudio);
  EXPECT_EQ(classify_prefix(0x81, 200), Layer::kAudio);
  EXPECT_EQ(classify_prefix(0x90, 0x80 | 111), Layer::kAudio);
  EXPECT_EQ(classify_prefix(0x90, 0x80 | 96), Layer::kVideo0);
  EXPECT_EQ(classify_prefix(0x40, 0), std::nullopt);
}

TEST(WebRtcBundle, RtcpUsesOnlyThePacketRateThatAudioLeaves) {
  for (const Duration audio_interval : {10ms, 20ms}) {
    WebRtcBundle bundle(parse_payload_types("111"));
    bundle.classify_datagram(kStart, kFirstSource, kStunMessage);
    Policer policer;
    const auto is_carried_as_audio = [&](Instant now, const ByteVector& datagram) {
      return bundle.classify_datagram(now, kFirstSource, datagram) == Layer::kAudio &&
             policer.admit_frame(now, Layer::kAudio, std::array{Bytes(datagram)}, {128});
    };
    int rtcp_count = 0;
    for (Duration time{}; time < 10s; time += 5ms) {
      rtcp_count += is_carried_as_audio(kStart + time, {0x81, 205, 0, 0, 0, 0, 0, 0});
      if (time % audio_interval != 0s) continue;
      ASSERT_TRUE(is_carried_as_audio(kStart + time, {0x80, 111, 0, 0, 0, 0, 0, 0})) << to_seconds(time);
    }
    EXPECT_GE(rtcp_count + 10s / audio_interval, 1090);
  }
}

TEST(WebRtcBundle, AnotherSourceReplacesOnlyASilentEndpoint) {
  WebRtcBundle bundle({});
  bundle.classify_datagram(kStart, kFirstSource, kStunMessage);
  EXPECT_EQ(bundle.classify_datagram(kStart + 2s, kSecondSource, kStunMessage), std::nullopt);
  EXPECT_EQ(bundle.get_endpoint(), kFirstSource);
  bundle.classify_datagram(kStart + 4s, kSecondSource, kStunMessage);
  EXPECT_EQ(bundle.get_endpoint(), kSecondSource);
}

TEST(WebRtcBundle, DataChannelUsesOnlyTheByteRateThatAudioLeaves) {
  WebRtcBundle bundle(parse_payload_types("111"));
  bundle.set_audio_rate(128);
  bundle.classify_datagram(kStart, kFirstSource, kStunMessage);
  Policer policer;
  const ByteVector record(400, 23);
  for (Instant now = kStart; now < kStart + 10s; now += 10ms) {
    if (bundle.classify_datagram(now, kFirstSource, record) != Layer::kAudio) continue;
    ASSERT_TRUE(policer.admit_frame(now, Layer::kAudio, std::array{Bytes(record)}, {128}));
  }
}

TEST(WebRtcBundle, IceRestartMovesTheEndpointOnceThePeerHasAcceptedItsCheck) {
  WebRtcBundle bundle({});
  const ByteVector record(50, 23);
  const auto is_carried = [&](const SocketAddress& source, const ByteVector& datagram) {
    return bundle.classify_datagram(kStart, source, datagram).has_value();
  };
  const StunMessage old_check{.transaction_id = {1}, .username = "peer:own"};
  const StunMessage new_check{.transaction_id = {2}, .username = "peer2:own2"};
  EXPECT_TRUE(is_carried(kFirstSource, encode_stun(old_check)));
  EXPECT_FALSE(is_carried(kSecondSource, encode_stun(old_check)));
  EXPECT_TRUE(is_carried(kSecondSource, encode_stun(new_check)));
  EXPECT_EQ(bundle.select_destination(encode_stun({.username = "own2:peer2"})), kSecondSource);
  EXPECT_EQ(bundle.select_destination(encode_stun(new_check.make_response(StunError::kUnauthenticated))),
            kSecondSource);
  EXPECT_FALSE(is_carried(kSecondSource, record));
  EXPECT_EQ(bundle.select_destination(record), kFirstSource);

  EXPECT_EQ(bundle.select_destination(encode_stun(new_check.make_response())), kSecondSource);
  EXPECT_EQ(bundle.select_destination(encode_stun(old_check.make_response())), kFirstSource);
  EXPECT_EQ(bundle.select_destination(record), kSecondSource);
  EXPECT_TRUE(is_carried(kFirstSource, record));
  EXPECT_TRUE(is_carried(kSecondSource, record));
}

TEST(WebRtcBundle, InvalidPayloadTypesAreRefused) {
  for (const char* list : {"111,", "128", "72", "-1", "opus"}) EXPECT_THROW(parse_payload_types(list), InputError);
}

}  // namespace
}  // namespace wovenline
