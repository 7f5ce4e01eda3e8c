#include "wire/handshake.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

class HandshakeTest : public testing::Test {
 protected:
  HandshakeInitiator make_initiator() {
    return {{DatagramType::kTrunkHello, 0, 2, 11, key, encode_trunk_credential({1, 1, 0, 1})}, entropy};
  }

  SeededEntropy entropy{1};
  const SecretKey key{4};
  const Instant start_time{Duration{UINT32_MAX} - 10ms};
  HandshakeInitiator initiator = make_initiator();
  const ByteVector datagram = initiator.build_hello(start_time);
  const Hello hello = parse_hello(datagram).value();
};

TEST_F(HandshakeTest, BothEndsAgreeOnKeysAndTheRoundTripSurvivesATimestampWrap) {
  ASSERT_TRUE(verify_hello(hello, key, 2));
  const AcceptedHello accepted = accept_hello(hello, key, 22, 3, entropy);
  const auto acceptance = std::get<Acceptance>(initiator.read_reply(start_time + 40ms, accepted.reply));
  EXPECT_EQ(acceptance.keys.send_key, accepted.keys.receive_key);
  EXPECT_EQ(acceptance.keys.receive_key, accepted.keys.send_key);
  EXPECT_NE(acceptance.keys.send_key, acceptance.keys.receive_key);
  EXPECT_EQ(acceptance.keys.remote_id, 22);
  EXPECT_EQ(acceptance.round_trip_time, 40ms);
  EXPECT_LE(accepted.reply.size(), datagram.size());
}

TEST_F(HandshakeTest, ReplayedHelloGetsOtherKeys) {
  EXPECT_NE(accept_hello(hello, key, 22, 1, entropy).keys.send_key,
            accept_hello(hello, key, 22, 1, entropy).keys.send_key);
}

TEST_F(HandshakeTest, HelloIsBoundToItsKeyItsResponderAndEveryByte) {
  EXPECT_FALSE(verify_hello(hello, {5}, 2));
  EXPECT_FALSE(verify_hello(hello, key, 3));
  for (size_t index = 0; index < datagram.size(); ++index) {
    ByteVector damaged = datagram;
    damaged[index] ^= 1;
    const std::optional<Hello> parsed = parse_hello(damaged);
    EXPECT_FALSE(parsed && verify_hello(*parsed, key, 2)) << index;
  }
}

TEST_F(HandshakeTest, ReplyToAnEarlierDialIsIgnored) {
  const ByteVector rejection = reject_hello(hello, key, RejectReason::kCallEnded);
  EXPECT_EQ(std::get<RejectReason>(initiator.read_reply(start_time, rejection)), RejectReason::kCallEnded);
  EXPECT_TRUE(std::holds_alternative<std::monostate>(make_initiator().read_reply(start_time, rejection)));
}

}  // namespace
}  // namespace wovenline
