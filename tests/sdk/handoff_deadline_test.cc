// Time that a packet spends inside the receiving or the sending process counts against its deadline.
#include <gmock/gmock.h>

#include "sdk/middlebox.h"
#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"

namespace wovenline {
namespace {

// The parameter is whether UDP is blocked.
class SlowApplicationLoopTest : public testing::TestWithParam<bool> {};

TEST_P(SlowApplicationLoopTest, SendTimeRemainsALowerBoundWithATrueAsymmetryBound) {
  // The empty file gives the relay a proof even if the kernel is not synchronized.
  TestMesh mesh{{TestRelayOptions{{"127.0.0.1"}, {"127.0.0.2"}, "wall_clock_offset_file = '/dev/null'"}}};
  const SocketAddress advertised_address = mesh.get_relay(0).contact.addresses[0];
  std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  tickets[0].relays[0].addresses = {make_address("127.0.0.1", advertised_address.port)};
  tickets[1].max_access_asymmetry = 10ms;
  tickets[1].region = tickets[1].relays[0].region;
  Middlebox middlebox(advertised_address, tickets[0].relays[0].addresses[0]);
  if (GetParam()) middlebox.max_datagram_size = 0;

  RecordingCaller sender(tickets[0]);
  std::vector<Instant> send_end_times;
  std::vector<Duration> errors;
  const auto record_error = [&](const wovenline_packet& packet) {
    const auto index = ByteReader({packet.data, packet.size}).read<uint8_t>();
    errors.push_back(Instant{Duration{packet.send_time_us}} - send_end_times.at(index));
  };
  Call receiver({.ticket = encode_ticket(tickets[1]), .use_application_loop = true, .on_packet = record_error});
  while (errors.size() < 15 && send_end_times.size() <= UINT8_MAX) {
    const auto index = static_cast<uint8_t>(send_end_times.size());
    sender.call.send_packet(WOVENLINE_LAYER_AUDIO, &index, 1);
    send_end_times.push_back(read_boot_clock());
    std::this_thread::sleep_for(120ms);
    receiver.process_io();
  }
  ASSERT_GE(errors.size(), 15);
  // The median, because a stall of the middlebox can falsify max_access_asymmetry.
  std::ranges::sort(errors);
  EXPECT_LE(to_milliseconds(errors[errors.size() / 2]), 0);
}

INSTANTIATE_TEST_SUITE_P(UdpAndTls, SlowApplicationLoopTest, testing::Bool());

}  // namespace
}  // namespace wovenline
