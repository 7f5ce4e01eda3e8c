// The requests of RFC 8656, and the guards that keep the relay from being an open one.
#include <gtest/gtest.h>

#include "turn/request_handler.h"
#include "turn/support/turn_mesh.h"

namespace wovenline {
namespace {

using enum StunError;

const ByteVector kAudio = make_rtp_packet(TurnMesh::kAudioType, 1);
const StunMessage kAllocate{.method = StunMethod::kAllocate, .requested_transport = kUdpProtocolNumber};

class TurnRequestTest : public testing::Test {
 protected:
  TurnTestClient& add_client(CallId call_id = 5, Duration lifetime = 24h) {
    return mesh_.add_client(1, TurnMesh::make_credential(mesh_.issue_ticket(call_id, 0, {1}, {2}, lifetime)));
  }

  uint64_t read_counter(RelayCounter counter) {
    mesh_.run_for(300ms);
    return mesh_.get_counter(1, counter);
  }

  bool is_delivered(const TurnTestClient& sender, TurnTestClient& receiver) {
    receiver.deliveries.clear();
    sender.send_channel_data(kAudio);
    mesh_.run_for(100ms);
    return receiver.deliveries.size() == 1;
  }

  TurnMesh mesh_{"ab"};
};

TEST_F(TurnRequestTest, BindingNeedsNoCredential) {
  TurnTestClient& client = mesh_.add_client(1, {});
  EXPECT_EQ(client.exchange_bytes(encode_stun({})).value().mapped_address, client.address);
}

TEST_F(TurnRequestTest, OnlyARetransmittedAllocateSucceedsAgain) {
  TurnTestClient& client = add_client();
  EXPECT_LT(client.credential.username.size(), 509);
  const ByteVector request = client.sign_request(kAllocate);
  const StunMessage response = client.exchange_bytes(request).value();
  EXPECT_EQ(response.mapped_address, client.address);
  EXPECT_EQ(response.lifetime_s, 600);
  EXPECT_TRUE(verify_stun_integrity(
      client.responses[0], derive_long_term_key(client.credential.username, kTurnRealm, client.credential.password)));
  EXPECT_EQ(client.exchange_bytes(request).value().relayed_address, response.relayed_address.value());
  EXPECT_EQ(client.allocate_address(), kAllocationMismatch);
  EXPECT_EQ(read_counter(RelayCounter::kTurnAllocations), 1);
}

TEST_F(TurnRequestTest, WrongExpiredAndRevokedCredentialsGet401AndNoState) {
  std::vector<TurnTestClient*> clients{&add_client(), &add_client(), &add_client(), &add_client(6, -1s),
                                       &add_client(7)};
  clients[0]->credential.password[0] ^= 1;
  clients[1]->credential.username.replace(40, 4, "AAAA");
  clients[2]->credential = TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {2}, {1}));
  mesh_.get_relay(1).apply_control_update({.revoked_calls = {7}});
  for (TurnTestClient* client : clients)
    EXPECT_EQ(client->allocate_address(), kUnauthenticated) << client->address.to_string();
  EXPECT_EQ(read_counter(RelayCounter::kTurnRefusedRequests), clients.size());
  EXPECT_EQ(read_counter(RelayCounter::kTurnAllocations), 0);
}

TEST_F(TurnRequestTest, RequestReplayedFromAnotherAddressIsRefused) {
  const ByteVector request = add_client().sign_request(kAllocate);
  EXPECT_EQ(mesh_.add_client(1, {}).exchange_bytes(request).value().error, kStaleNonce);
}

TEST_F(TurnRequestTest, InvalidRequestsGetTheErrorsOfTheRfc) {
  TurnTestClient& client = add_client(9);
  EXPECT_EQ(client.refresh_allocation(), kAllocationMismatch);
  EXPECT_EQ(client.send_request({.method = StunMethod::kAllocate}).error, kBadRequest);
  EXPECT_EQ(client.send_request({.method = StunMethod::kAllocate, .requested_transport = 6}).error,
            kUnsupportedTransport);
  EXPECT_EQ(client.allocate_address(3), kAddressFamilyNotSupported);
  ByteVector unknown_attribute = encode_stun({.lifetime_s = 0});
  unknown_attribute[kStunHeaderSize] = 0x77;
  EXPECT_EQ(client.exchange_bytes(unknown_attribute).value().error, kUnknownAttribute);

  auto [first, second] = mesh_.add_turn_call(5);
  SocketAddress other_port = second.relayed_address;
  other_port.port += 2;
  EXPECT_EQ(first.bind_channel(other_port, 0x3fff), kBadRequest);
  EXPECT_EQ(first.bind_channel(other_port, 0x4000), kBadRequest);
  EXPECT_EQ(first.bind_channel(second.relayed_address, 0x4001), kBadRequest);
  EXPECT_EQ(first.send_request({.method = StunMethod::kCreatePermission}).error, kBadRequest);
  EXPECT_EQ(first.create_permission(SocketAddress::parse_text("[2001:db8::1]:9").value()), kPeerAddressFamilyMismatch);
  first.credential = client.credential;
  EXPECT_EQ(first.refresh_allocation(0), kWrongCredentials);
}

TEST_F(TurnRequestTest, UnknownAttributeAfterTheIntegrityIsIgnored) {
  TurnTestClient& client = add_client();
  ByteVector request = client.sign_request(kAllocate);
  // MESSAGE-INTEGRITY-SHA256.
  request.insert(request.end(), {0, 0x1c, 0, 32});
  request.resize(request.size() + 32);
  request[2] = (request.size() - kStunHeaderSize) >> 8;
  request[3] = request.size() - kStunHeaderSize;
  EXPECT_EQ(client.exchange_bytes(request).value().error, kNone);
}

TEST_F(TurnRequestTest, AllocationReachesOnlyTheOtherParticipant) {
  auto [first, second] = mesh_.add_turn_call(5);
  auto [third, fourth] = mesh_.add_turn_call(6);
  const std::array targets{fourth.relayed_address, first.relayed_address, second.address, mesh_.get_address(2),
                           SocketAddress::parse_text("192.0.2.99:80").value()};
  for (const SocketAddress& target : targets) {
    EXPECT_EQ(first.create_permission(target), kForbidden);
    EXPECT_EQ(first.bind_channel(target, 0x4001), kForbidden);
    first.send_indication(target, kAudio);
    first.send_channel_data(kAudio, 0x4001);
  }
  add_client().send_indication(second.relayed_address, kAudio);
  add_client().send_channel_data(kAudio);
  EXPECT_EQ(read_counter(RelayCounter::kTurnUnpermittedPackets), 2 * targets.size());
  EXPECT_TRUE(second.deliveries.empty());
  EXPECT_TRUE(is_delivered(first, second));
  EXPECT_EQ(first.deliveries.size() + third.deliveries.size() + fourth.deliveries.size() + mesh_.foreign_datagram_count,
            0);
}

TEST_F(TurnRequestTest, RepliesToAStrangerAreLimitedButNotThoseToAnAllocation) {
  auto [first, second] = mesh_.add_turn_call(5);
  TurnTestClient& stranger = mesh_.add_client(1, {});
  stranger.address = {first.address.ip, 5001};
  for (int index = 0; index < 1000; ++index)
    stranger.send_bytes(encode_stun(index % 2 == 0 ? kAllocate : StunMessage{}));
  EXPECT_EQ(first.refresh_allocation(), kNone);
  EXPECT_NEAR(stranger.responses.size(), StrangerLimiter::kMaxSourceRate, 2);
  EXPECT_EQ(add_client(6).allocate_address(), kNone);
  EXPECT_EQ(read_counter(RelayCounter::kTurnRateLimitedRequests), 1000 - stranger.responses.size());
}

TEST_F(TurnRequestTest, ForgedRequestsDoNotBlockAClientWithAFreshNonce) {
  TurnTestClient& client = add_client();
  const ByteVector request = client.sign_request(kAllocate);
  TurnTestClient& stranger = mesh_.add_client(1, {});
  stranger.address = {client.address.ip, 5001};
  for (int index = 0; index < 200; ++index) stranger.send_bytes(encode_stun({}));
  EXPECT_EQ(client.exchange_bytes(request).value().error, kNone);
}

TEST_F(TurnRequestTest, MalformedMessagesAreCountedAndGetNoReply) {
  auto [first, second] = mesh_.add_turn_call(5);
  std::vector<ByteVector> messages(4, encode_stun({.lifetime_s = 1, .has_fingerprint = true}));
  messages[0].back() ^= 1;
  messages[1].resize(messages[1].size() - 4);
  messages[2].resize(messages[2].size() + 4);
  messages[3][kStunHeaderSize + 2] = 1;
  messages.push_back({0x40, 0, 0, 2, 1});
  messages.push_back(encode_stun(kAllocate.make_response()));
  for (const ByteVector& message : messages) EXPECT_FALSE(first.exchange_bytes(message));
  EXPECT_EQ(read_counter(RelayCounter::kMalformedDatagrams), messages.size());
  EXPECT_TRUE(second.deliveries.empty());
}

TEST_F(TurnRequestTest, ParticipantHasAQuotaOfDistinctAddresses) {
  std::set<SocketAddress> addresses;
  for (size_t index = 0; index < kMaxAllocationsPerSession; ++index) {
    TurnTestClient& client = add_client();
    ASSERT_EQ(client.allocate_address(), kNone);
    EXPECT_TRUE(addresses.insert(client.relayed_address).second);
  }
  EXPECT_EQ(add_client().allocate_address(), kAllocationQuotaReached);
}

TEST_F(TurnRequestTest, DeletionOfTheCallEndsItsAllocations) {
  auto [first, second] = mesh_.add_turn_call(5);
  ASSERT_TRUE(is_delivered(first, second));
  mesh_.get_relay(1).apply_control_update({.revoked_calls = {5}});
  EXPECT_FALSE(is_delivered(first, second));
  EXPECT_FALSE(is_delivered(second, first));
  EXPECT_EQ(first.refresh_allocation(), kUnauthenticated);
}

TEST_F(TurnRequestTest, PermissionsAndAllocationsExpireUnlessRefreshedButOutlastTheCredential) {
  TurnTestClient& first = add_client(5, 1min);
  TurnTestClient& second = mesh_.add_client(2, TurnMesh::make_credential(mesh_.issue_ticket(5, 1, {2}, {1}, 1min)));
  for (TurnTestClient* client : {&first, &second}) ASSERT_EQ(client->allocate_address(), kNone);
  ASSERT_EQ(first.bind_channel(second.relayed_address), kNone);
  ASSERT_EQ(second.create_permission(first.relayed_address), kNone);
  EXPECT_TRUE(is_delivered(first, second));
  mesh_.run_for(301s);
  EXPECT_EQ(first.create_permission(second.relayed_address), kNone);
  EXPECT_FALSE(is_delivered(first, second));
  EXPECT_EQ(second.create_permission(first.relayed_address), kNone);
  EXPECT_TRUE(is_delivered(first, second));
  EXPECT_EQ(first.refresh_allocation(), kNone);
  mesh_.run_for(301s);
  EXPECT_EQ(first.refresh_allocation(), kNone);
  EXPECT_EQ(mesh_.get_relay(2).get_status().primary_caller_count, 0);
}

TEST_F(TurnRequestTest, ChannelKeepsItsPermissionForItsOwnLifetime) {
  auto [first, second] = mesh_.add_turn_call(5);
  EXPECT_EQ(second.create_permission(first.relayed_address), kNone);
  mesh_.run_for(590s);
  EXPECT_TRUE(is_delivered(first, second));
  for (TurnTestClient* client : {&first, &second}) EXPECT_EQ(client->refresh_allocation(), kNone);
  EXPECT_EQ(first.bind_channel(second.relayed_address), kNone);
  mesh_.run_for(11s);
  EXPECT_FALSE(is_delivered(first, second));
}

TEST_F(TurnRequestTest, ReleaseIsAcceptedWithANonceThatHasJustBecomeStale) {
  TurnTestClient& client = add_client();
  ASSERT_EQ(client.allocate_address(), kNone);
  StunError error = kNone;
  while ((error = client.refresh_allocation()) == kNone) mesh_.run_for(9min);
  ASSERT_EQ(error, kStaleNonce);
  EXPECT_EQ(client.refresh_allocation(0), kNone);
}

TEST_F(TurnRequestTest, DrainingRelayRefusesNewAllocations) {
  mesh_.get_relay(1).begin_drain();
  EXPECT_EQ(add_client().allocate_address(), kInsufficientCapacity);
}

}  // namespace
}  // namespace wovenline
