#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"
#include "wire/handshake.h"
#include "wire/packet.h"

namespace wovenline {
namespace {

class HelloLimitTest : public testing::Test {
 protected:
  HelloLimitTest() {
    mesh.filter = [this](const MemoryMesh::Datagram& datagram) {
      reply_count += datagram.destination == source_address ? 1 : 0;
      return true;
    };
  }

  ByteVector build_hello() {
    return HandshakeInitiator({DatagramType::kCallerHello, get_steering_byte(ticket.call_id), 1, 7, ticket.proof_key,
                               ticket.sealed_grant},
                              entropy)
        .build_hello(Instant{});
  }

  // Sends 1,000 hellos in one second.
  void send_hellos(const std::function<ByteVector()>& make_hello) {
    for (int index = 0; index < 1000; ++index) {
      mesh.inject_datagram(source_address, mesh.get_address(1), make_hello());
      mesh.run_for(1ms);
    }
  }

  MemoryMesh mesh{{{}, {}}};
  SeededEntropy entropy{3};
  const Ticket ticket = mesh.issue_ticket(5, 0, {1}, {2});
  const SocketAddress source_address{IpAddress::from_ipv4(0xcb007101), 9};
  int reply_count = 0;
};

TEST_F(HelloLimitTest, ReplayedHelloGetsFewRepliesAndDoesNotLockOutItsCaller) {
  const ByteVector hello = build_hello();
  send_hellos(std::bind_front(std::identity{}, hello));
  mesh.add_caller(ticket);
  const MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  send_hellos(std::bind_front(std::identity{}, hello));
  EXPECT_EQ(reply_count, 4);
  EXPECT_GE(peer.deliveries[0].size(), 40);
}

TEST_F(HelloLimitTest, DistinctHellosOfOneTicketAreRateLimited) {
  send_hellos([this] { return build_hello(); });
  EXPECT_EQ(reply_count, 25);
}

TEST_F(HelloLimitTest, ForgedHellosDoNotLockOutTheTicketHolder) {
  const auto forge_hello = [this] {
    ByteVector hello = build_hello();
    hello.back() ^= 1;
    return hello;
  };
  send_hellos(forge_hello);
  mesh.inject_datagram(source_address, mesh.get_address(1), build_hello());
  mesh.run_for(20ms);
  EXPECT_EQ(reply_count, 1);
}

// All callers of a MemoryMesh share one IP address.
TEST_F(HelloLimitTest, ManyCallersBehindOneAddressAttachAtOnce) {
  for (CallId call_id = 10; call_id < 110; ++call_id) mesh.add_call(call_id);
  mesh.run_for(300ms);
  EXPECT_EQ(mesh.get_relay(1).get_status().primary_caller_count, 100);
}

}  // namespace
}  // namespace wovenline
