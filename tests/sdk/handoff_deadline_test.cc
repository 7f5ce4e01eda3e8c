// Time that a packet spends inside the receiving or the sending process counts against its deadline.
#include <gmock/gmock.h>

#include <future>

#include "sdk/middlebox.h"
#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"
#include "support/expected_failure.h"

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

struct PreemptionResult {
  // The time for which the receiver had been preempted at each handoff.
  std::vector<Duration> handoffs;
  wovenline_statistics statistics;
};

// Preempts a receiver once for kDeliveryDeadline, just before or just after the last clock reading for a packet.
PreemptionResult preempt_receiver(bool follows_reading) {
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
      const Duration earlier_duration = preemption_duration;
      if (is_processing && preemption_duration == 0s) {
        lock_probes.push_back(std::async(std::launch::async, [this] {
          wovenline_state state;
          wovenline_get_state(call, &state);
        }));
        if (lock_probes.back().wait_for(2ms) == std::future_status::ready) preemption_duration = kDeliveryDeadline;
      }
      return (read_unslewed_clock() + (follows_reading ? earlier_duration : preemption_duration))
          .time_since_epoch()
          .count();
    }

    bool follows_reading = false;
    wovenline_call* call = nullptr;
    bool is_processing = false;
    Duration preemption_duration{};
    std::vector<std::future<void>> lock_probes;
    // The value of preemption_duration at each handoff.
    std::vector<Duration> handoffs;
  } receiver{follows_reading};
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
  if (wovenline_open_call(&options, &receiver.call) != WOVENLINE_OK)
    throw std::runtime_error("wovenline_open_call failed");
  EXPECT_TRUE(wait_until([&] {
    sender.call.send_packet(WOVENLINE_LAYER_AUDIO, "audio", 5);
    receiver.is_processing = true;
    wovenline_process_io(receiver.call);
    receiver.is_processing = false;
    receiver.lock_probes.clear();
    return receiver.preemption_duration > 0s;
  }));
  PreemptionResult result{receiver.handoffs, receiver.get_statistics()};
  wovenline_close_call(receiver.call, nullptr);
  return result;
}

TEST(HandoffTest, PacketThatExpiresWhileTheLockIsReleasedIsDiscardedAndCounted) {
  const auto [handoffs, statistics] = preempt_receiver(/*follows_reading=*/false);
  EXPECT_THAT(handoffs, testing::Each(0s));
  EXPECT_EQ(statistics.delivered_packets[WOVENLINE_LAYER_AUDIO], handoffs.size());
  EXPECT_GE(statistics.late_packets, 1);
}

// The SDK has the same readings up to the callback as without the preemption.
TEST(HandoffTest, PreemptionAfterTheLastClockReadingMakesAtMostOnePacketLate) {
  const ptrdiff_t late_count =
      std::ranges::count(preempt_receiver(/*follows_reading=*/true).handoffs, kDeliveryDeadline);
  EXPECT_LE(late_count, 1);
  report_expected_failure(late_count > 0, "K23: a preemption just before the callback makes its packet late");
}

TEST(HandoffTest, PacketsOfSeveralBatchesThatWaitedThroughAStandstillAreDiscarded) {
  TestMesh mesh{{TestRelayOptions{}}};
  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  RecordingCaller sender(tickets[0]);
  struct Receiver {
    Duration lost_time{};
    // Indexed by the payload, which is 1 for a packet that waits through the standstill.
    std::array<int, 2> delivered_counts{};
  } receiver;
  const std::string ticket = encode_ticket(tickets[1]);
  const wovenline_options options{
      .struct_size = sizeof options,
      .ticket = ticket.c_str(),
      .use_application_loop = 1,
      .user_data = &receiver,
      .on_packet =
          [](void* user_data, const wovenline_packet* packet) {
            ++static_cast<Receiver*>(user_data)->delivered_counts.at(packet->data[0]);
          },
      .read_clock_us =
          [](void* user_data) {
            return (read_unslewed_clock() - static_cast<Receiver*>(user_data)->lost_time).time_since_epoch().count();
          }};
  wovenline_call* call = nullptr;
  ASSERT_EQ(wovenline_open_call(&options, &call), WOVENLINE_OK);
  const auto send_audio = [&](uint8_t payload, int packet_count) {
    for (int index = 0; index < packet_count; ++index) {
      sender.call.send_packet(WOVENLINE_LAYER_AUDIO, &payload, 1);
      std::this_thread::sleep_for(2ms);
    }
  };
  EXPECT_TRUE(wait_until([&] {
    send_audio(0, 1);
    wovenline_process_io(call);
    return receiver.delivered_counts[0] >= 3;
  }));
  const Instant start_time = read_unslewed_clock();
  send_audio(1, 24);
  std::this_thread::sleep_for(450ms);
  send_audio(0, 5);
  std::this_thread::sleep_for(300ms);
  // The clock advances by 100 ms, in which the first packets were sent.
  receiver.lost_time = read_unslewed_clock() - start_time - 100ms;
  wovenline_process_io(call);
  EXPECT_EQ(receiver.delivered_counts[1], 0);
  wovenline_close_call(call, nullptr);
}

}  // namespace
}  // namespace wovenline
