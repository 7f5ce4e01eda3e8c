// The open issues of TURN clients, each with a bound on how badly it fails.
#include "support/expected_failure.h"
#include "turn/media_helpers.h"

namespace wovenline {
namespace {

// The relay cannot see the delay of a client's link, nor a stall of its kernel after the last check.
TEST(TurnKnownIssue, DelayAfterTheRelaysLastCheckMakesPacketsLateThatCountAsOnTime) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  send_media(mesh, {&first}, 1s);
  mesh.link_filter = [&, address = second.address](auto& datagram) {
    if (datagram.destination == address && is_channel_data(datagram.bytes)) datagram.arrival_time += 100ms;
    return true;
  };
  mesh.pause_relay(2, 320ms);
  send_media(mesh, {&first}, 1s);
  uint32_t max_age_ms = 0;
  for (const auto& [time, peer, payload] : second.deliveries)
    max_age_ms = std::max(max_age_ms, get_number(time) - read_rtp_number(payload));
  EXPECT_LE(max_age_ms, 400 + 100 - 20);
  ASSERT_EQ(second.refresh_allocation(0), StunError::kNone);
  const ReceptionCounts counts = mesh.get_relay(2).build_load_report().ended_calls.at(0).counts;
  EXPECT_LE(counts.on_time_packets[0], second.deliveries.size());
  report_expected_failure(max_age_ms > 400, "a delay after the relay's last check makes a TURN client's packets late");
}

TEST(TurnKnownIssue, VanishedClientsWithoutIceCountAsConnectedUntilTheirAllocationsExpire) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  send_media(mesh, {&first, &second}, 1s);
  mesh.run_for(1min);
  report_expected_failure(mesh.get_relay(1).get_status().primary_caller_count > 0,
                          "two vanished TURN clients without ICE count as connected");
  mesh.run_for(545s);
  EXPECT_EQ(mesh.get_relay(1).get_status().primary_caller_count, 0);
}

// A WebRTC decoder shows nothing while the ramp of the new path sheds a part of the stream.
TEST(TurnKnownIssue, VideoStaysIncompleteAfterACut) {
  TurnMesh mesh("abc");
  auto [first, second] = mesh.add_turn_call(5);
  send_media(mesh, {&first, &second}, 10s, 1000);
  mesh.link_filter = [&](const auto& datagram) {
    return std::minmax(datagram.source, datagram.destination) != std::minmax(mesh.get_address(1), mesh.get_address(2));
  };
  Duration incomplete_duration{};
  for (Duration elapsed = 200ms; elapsed <= 6s; elapsed += 200ms) {
    second.deliveries.clear();
    send_media(mesh, {&first, &second}, 200ms, 1000);
    if (count_packets({&second}, TurnMesh::kVideoType) < 19) incomplete_duration = elapsed;
  }
  EXPECT_LE(incomplete_duration, 1s);
  report_expected_failure(incomplete_duration > 500ms, "a TURN client's video freezes after the cut of a trunk");
}

TEST(TurnKnownIssue, PayloadAboveTheLimitOfTheMeshOrEmptyIsDropped) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  for (const size_t size : {1500, 1501}) first.send_channel_data(make_rtp_packet(TurnMesh::kVideoType, 1, size));
  first.send_channel_data({});
  mesh.run_for(200ms);
  EXPECT_GE(second.deliveries.size(), 1);
  report_expected_failure(second.deliveries.size() < 3, "a TURN payload that is empty or over 1,500 bytes is dropped");
}

}  // namespace
}  // namespace wovenline
