#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

TEST(TlsFailoverTest, CrashThatEndsTheConnectionLimitsNoVideo) {
  MemoryMesh mesh(std::vector<RelayConfig>(3, {.self = {.region = "a"}}));
  MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {3}, {1, 2}));
  Ticket ticket = mesh.issue_ticket(5, 0, {1, 2}, {3});
  ticket.region = "a";
  MemoryMesh::Caller& caller = mesh.add_caller(ticket, {.has_tls = true});
  peer.payload_sizes = {120, 700, 1100};
  bool has_crashed = false;
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (has_crashed && !datagram.bytes.empty() && datagram.source == mesh.get_address(1)) return false;
    if (datagram.source != caller.address && datagram.destination != caller.address) return true;
    datagram.arrival_time += 35ms;
    return datagram.transport == Transport::kTls;
  };
  mesh.run_for(8s);
  ASSERT_EQ(caller.client->get_statistics().primary_relay, 1);
  has_crashed = true;
  // An empty datagram reports the end of the connection.
  mesh.inject_datagram(mesh.get_address(1), caller.address, {}, Transport::kTls);
  mesh.run_for(700ms);
  EXPECT_GE(mesh.measure_delivery(peer, caller, 1s)[2], 0.98);
}

}  // namespace
}  // namespace wovenline
