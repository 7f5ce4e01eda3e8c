// A relay and a peer of a later release, which sends fields and message types that the relay does not know.
#include <gtest/gtest.h>

#include "link/link.h"
#include "mesh/memory_mesh.h"
#include "support/link_policies.h"
#include "wire/handshake.h"
#include "wire/packet.h"
#include "wire/relay_messages.h"

namespace wovenline {
namespace {

constexpr RelayId kLaterRelay = 9;
const ByteVector kUnknownMessage{100, 0x08, 1};
// Field 100, with a varint.
const ByteVector kUnknownField{0xa0, 0x06, 1};

class LaterReleaseTest : public testing::Test, private DatagramSink, private MessageHandler {
 protected:
  void connect_to_relay(DatagramType type, const SecretKey& shared_key, const ByteVector& credential) {
    mesh.run_for(1s);
    mesh.filter = [this](const MemoryMesh::Datagram& datagram) {
      if (datagram.destination == address_) inbox_.push_back(datagram.bytes);
      return true;
    };
    SeededEntropy entropy(3);
    HandshakeInitiator initiator({.type = type,
                                  .responder = 1,
                                  .local_id = 11,
                                  .shared_key = shared_key,
                                  .credential = credential,
                                  .options = {.features = ~FeatureSet{0}, .instance_id = 12}},
                                 entropy);
    mesh.inject_datagram(address_, mesh.get_address(1), initiator.build_hello(mesh.get_time()));
    mesh.run_for(2 * MemoryMesh::kDelay);
    const auto acceptance = std::get<Acceptance>(initiator.read_reply(mesh.get_time(), inbox_.at(0)));
    EXPECT_EQ(acceptance.features, kSupportedFeatures);
    const LinkConfig config{type == DatagramType::kCallerHello ? LinkKind::kAccess : LinkKind::kTrunk};
    const SessionKeys& keys = acceptance.keys;
    link_ = std::make_unique<Link>(
        config,
        LinkSession{keys.remote_id, keys.send_key, keys.receive_key, {mesh.get_address(1)}, acceptance.round_trip_time},
        make_link_policy(config, mesh.get_time(), 1), mesh.get_time(), 1);
  }

  // Returns how many messages the relay has counted as malformed afterwards.
  uint64_t deliver_message(Bytes header, Bytes body = {}) {
    link_->send_message(mesh.get_time(), header, body, {.latest_departure = mesh.get_time() + 1s});
    for (int step = 0; step < 20; ++step) {
      link_->poll(mesh.get_time(), *this);
      mesh.run_for(MemoryMesh::kDelay);
      for (ByteVector& datagram : std::exchange(inbox_, {}))
        link_->receive_datagram(mesh.get_time(), {mesh.get_address(1)}, datagram, *this);
    }
    mesh.run_for(300ms);
    return mesh.get_counter(1, RelayCounter::kMalformedMessages);
  }

  MemoryMesh mesh{{{}, {}}};
  std::vector<ByteVector> received_messages;

 private:
  MutableBytes begin_datagram() override { return buffer_; }
  void commit_datagram(const NetworkPath& path, size_t size) override {
    mesh.inject_datagram(address_, path.remote, Bytes(buffer_).first(size));
  }
  void handle_message(Bytes message) override { received_messages.emplace_back(message.begin(), message.end()); }

  const SocketAddress address_{IpAddress::from_ipv4(0xcb007101), 9};
  std::vector<ByteVector> inbox_;
  std::array<uint8_t, kMaxDatagramSize> buffer_{};
  std::unique_ptr<Link> link_;
};

TEST_F(LaterReleaseTest, RelayIgnoresUnknownMessagesOfACallerAndAnswersRequestsWithUnknownFields) {
  const Ticket ticket = mesh.issue_ticket(5, 0, {1}, {2});
  connect_to_relay(DatagramType::kCallerHello, ticket.proof_key, ticket.sealed_grant);
  EXPECT_EQ(deliver_message(encode_message(UplinkMessage{CallerHeartbeat{.sequence = 1}}), kUnknownField), 0);
  EXPECT_EQ(deliver_message(kUnknownMessage), 0);
  EXPECT_EQ(deliver_message(encode_message(UplinkMessage{RelayListRequest{}}), kUnknownField), 0);
  EXPECT_TRUE(std::any_of(received_messages.begin(), received_messages.end(), [](const ByteVector& bytes) {
    return std::holds_alternative<RelayList>(decode_message<DownlinkMessage>(bytes).value());
  }));
  EXPECT_EQ(deliver_message(ByteVector{0, 0x08}), 1);
}

TEST_F(LaterReleaseTest, RelayIgnoresUnknownMessagesOfANeighbour) {
  connect_to_relay(DatagramType::kTrunkHello, SecretKey{7},
                   encode_trunk_credential({.key_id = 1, .initiator = kLaterRelay}));
  PacketHeaderBuffer buffer;
  const Bytes header =
      encode_packet_header({.stream = Stream::kRelay, .route = {kLaterRelay, 1}, .hop_index = 1}, buffer);
  EXPECT_EQ(deliver_message(kUnknownMessage), 0);
  EXPECT_EQ(deliver_message(header, kUnknownMessage), 0);
  EXPECT_EQ(deliver_message(header, ByteVector{0, 0x08}), 1);
}

}  // namespace
}  // namespace wovenline
