// Time that a packet spends inside the receiving or the sending process counts against its deadline.
#include <gmock/gmock.h>

#include <future>

#include "sdk/middlebox.h"
#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"

namespace wovenline {
namespace {

// The parameter is whether UDP is blocked.
// Over TLS, both the measured local delay and the cap by TCP's round trip exclude the loop's delay. Either suffices.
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
  while (errors.size() < 35 && send_end_times.size() <= UINT8_MAX) {
    const auto index = static_cast<uint8_t>(send_end_times.size());
    sender.call.send_packet(WOVENLINE_LAYER_AUDIO, &index, 1);
    send_end_times.push_back(read_boot_clock());
    std::this_thread::sleep_for(120ms);
    receiver.process_io();
  }
  ASSERT_GE(errors.size(), 35);
  // The bound does not apply to the first 2 s.
  errors.erase(errors.begin(), errors.begin() + 20);
  // The median, because a stall of the middlebox can falsify max_access_asymmetry.
  std::ranges::sort(errors);
  EXPECT_LE(to_milliseconds(errors[errors.size() / 2]), 0);
}

INSTANTIATE_TEST_SUITE_P(UdpAndTls, SlowApplicationLoopTest, testing::Bool());

TEST(HandoffTest, PacketThatExpiresWhileTheLockIsReleasedIsDiscardedAndCounted) {
  TestMesh mesh{{TestRelayOptions{}}};
  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  RecordingCaller sender(tickets[0]);
  struct Receiver {
    wovenline_statistics get_statistics() const {
      wovenline_statistics statistics{.struct_size = sizeof statistics};
      wovenline_get_statistics(call, &statistics);
      return statistics;
    }

    // Emulates a preemption at the first reading in wovenline_process_io during which another thread gets the lock.
    int64_t read_clock_us() {
      if (is_processing && preemption_duration == 0s) {
        lock_probes.push_back(std::async(std::launch::async, [this] {
          wovenline_state state;
          wovenline_get_state(call, &state);
        }));
        if (lock_probes.back().wait_for(2ms) == std::future_status::ready) preemption_duration = kDeliveryDeadline;
      }
      return (read_unslewed_clock() + preemption_duration).time_since_epoch().count();
    }

    wovenline_call* call = nullptr;
    bool is_processing = false;
    Duration preemption_duration{};
    std::vector<std::future<void>> lock_probes;
    // The value of preemption_duration at each handoff.
    std::vector<Duration> handoffs;
  } receiver;
  const std::string ticket = encode_ticket(tickets[1]);
  const wovenline_options options{
      .struct_size = sizeof options,
      .ticket = ticket.c_str(),
      .use_application_loop = 1,
      .user_data = &receiver,
      .on_packet =
          [](void* user_data, const wovenline_packet* /*packet*/) {
            auto& target = *static_cast<Receiver*>(user_data);
            target.handoffs.push_back(target.preemption_duration);
          },
      .read_clock_us = [](void* user_data) { return static_cast<Receiver*>(user_data)->read_clock_us(); }};
  ASSERT_EQ(wovenline_open_call(&options, &receiver.call), WOVENLINE_OK);
  EXPECT_TRUE(wait_until([&] {
    sender.call.send_packet(WOVENLINE_LAYER_AUDIO, "audio", 5);
    receiver.is_processing = true;
    wovenline_process_io(receiver.call);
    receiver.is_processing = false;
    receiver.lock_probes.clear();
    return receiver.preemption_duration > 0s;
  }));
  EXPECT_THAT(receiver.handoffs, testing::Each(0s));
  EXPECT_EQ(receiver.get_statistics().delivered_packets[WOVENLINE_LAYER_AUDIO], receiver.handoffs.size());
  EXPECT_GE(receiver.get_statistics().late_packets, 1);
  wovenline_close_call(receiver.call, nullptr);
}

}  // namespace
}  // namespace wovenline
