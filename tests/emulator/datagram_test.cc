// The emulator against the values that it was set to. A busy machine can only add delay, so lower bounds are exact and
// upper bounds apply to the fastest datagrams.
#include <bit>
#include <set>
#include <thread>

#include "emulator/emulator_fixture.h"
#include "net/poller.h"
#include "net/receive_batch.h"
#include "net/send_batch.h"

namespace wovenline {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

// The clocks are read in whole microseconds, at four points.
constexpr Duration kRoundingError = 10us;
constexpr uint8_t kFiller = 0x5a;

struct Probe {
  uint64_t sequence = 0;
  Duration delay{};
  MeshTime arrival_time;
  SocketAddress source;
  size_t size = 0;
  size_t flipped_filler_bits = 0;
};

class ProbeSocket {
 public:
  explicit ProbeSocket(const SocketAddress& address) : socket_({.address = address}) {
    set_socket_option(socket_.get_fd(), SOL_SOCKET, SO_TIMESTAMP, 1);
  }

  // Each batch_size probes are one GSO message.
  void send_probes(const SocketAddress& destination, size_t count, size_t size = 100, size_t batch_size = 1,
                   Duration interval = 0us) {
    sender_.select_socket(socket_);
    for (size_t index = 1; index <= count; ++index) {
      ByteVector datagram(size, kFiller);
      ByteWriter writer(datagram);
      writer.write<uint64_t>(next_sequence_++);
      writer.write<int64_t>(read_wall_clock().time_since_epoch().count());
      sender_.send_datagram({.remote = destination}, datagram);
      if (index % batch_size != 0 && index != count) continue;
      sender_.flush_datagrams();
      std::this_thread::sleep_for(interval);
    }
  }

  // Returns after expected_count probes, or after 500 ms without any.
  std::vector<Probe> receive_probes(size_t expected_count = SIZE_MAX) {
    std::vector<Probe> probes;
    while (probes.size() < expected_count && wait_until_readable(socket_.get_fd(), 500ms)) {
      for (const ReceivedDatagram& datagram : receiver_.receive_datagrams(socket_)) {
        ByteReader reader(datagram.payload);
        Probe probe{.sequence = reader.read<uint64_t>(),
                    .delay = datagram.kernel_time - MeshTime{Duration{reader.read<int64_t>()}},
                    .arrival_time = datagram.kernel_time,
                    .source = datagram.source.remote,
                    .size = datagram.payload.size()};
        for (const uint8_t byte : reader.read_remaining())
          probe.flipped_filler_bits += std::popcount<uint8_t>(byte ^ kFiller);
        probes.push_back(probe);
      }
      message_count_ += receiver_.get_message_count();
    }
    return probes;
  }

  size_t get_message_count() const { return message_count_; }

 private:
  UdpSocket socket_;
  SendBatch sender_;
  ReceiveBatch receiver_;
  uint64_t next_sequence_ = 0;
  size_t message_count_ = 0;
};

Duration get_min_delay(const std::vector<Probe>& probes) {
  Duration delay = Duration::max();
  for (const Probe& probe : probes) delay = std::min(delay, probe.delay);
  return delay;
}

size_t count_inversions(const std::vector<Probe>& probes) {
  size_t count = 0;
  uint64_t highest_sequence = 0;
  for (const Probe& probe : probes) {
    count += probe.sequence < highest_sequence;
    highest_sequence = std::max(highest_sequence, probe.sequence);
  }
  return count;
}

auto is_delay_of(Duration delay) { return AllOf(Ge(delay - kRoundingError), Le(delay + 4ms)); }

class EmulatedDatagrams : public EmulatorFixture {
 protected:
  // Small enough for the default socket buffers of a Debian machine.
  std::vector<Probe> send_a_to_b(size_t count, size_t size = 100, size_t batch_size = 10, Duration interval = 1ms) {
    const std::jthread sender(
        [&] { relay_a_.send_probes(get_advertised_address(kRelayB0), count, size, batch_size, interval); });
    return relay_b_.receive_probes();
  }

  ProbeSocket relay_a_{get_listen_address(kRelayA0)};
  ProbeSocket relay_b_{get_listen_address(kRelayB0)};
};

TEST_F(EmulatedDatagrams, EachDirectionHasItsDelayAndShowsTheAdvertisedAddress) {
  start_emulator("delay_ms = 30, reverse_delay_ms = 12");
  const std::vector<Probe> forward = send_a_to_b(100, 100, 1);
  ASSERT_EQ(forward.size(), 100);
  EXPECT_THAT(get_min_delay(forward), is_delay_of(30ms));
  EXPECT_EQ(forward[0].source, get_advertised_address(kRelayA0));
  relay_b_.send_probes(get_advertised_address(kRelayA0), 100, 100, 1, 1ms);
  EXPECT_THAT(get_min_delay(relay_a_.receive_probes(100)), is_delay_of(12ms));
}

TEST_F(EmulatedDatagrams, ADelayOfSeveralWheelRevolutionsIsKept) {
  start_emulator("delay_ms = 2200");
  relay_a_.send_probes(get_advertised_address(kRelayB0), 1);
  std::this_thread::sleep_for(2200ms);
  EXPECT_THAT(get_min_delay(relay_b_.receive_probes(1)), AllOf(Ge(2200ms - kRoundingError), Le(3s)));
}

TEST_F(EmulatedDatagrams, JitterIsUniformAndKeepsOrder) {
  start_emulator("delay_ms = 5, jitter_ms = 10");
  std::vector<Probe> probes = send_a_to_b(100, 100, 1, 10ms);
  EXPECT_THAT(get_min_delay(probes), is_delay_of(5ms));
  EXPECT_GE(std::count_if(probes.begin(), probes.end(), [](const Probe& probe) { return probe.delay > 10ms; }), 30);
  probes = send_a_to_b(2000);
  EXPECT_EQ(probes.size(), 2000);
  EXPECT_EQ(count_inversions(probes), 0);
}

TEST_F(EmulatedDatagrams, LossAppliesToEachDatagramOfAGsoMessage) {
  start_emulator("delay_ms = 1, loss_percent = 15");
  const std::vector<Probe> probes = send_a_to_b(10'000);
  // Five standard deviations.
  EXPECT_NEAR(probes.size(), 8500, 180);
  std::set<uint64_t> batches;
  for (const Probe& probe : probes) batches.insert(probe.sequence / 10);
  EXPECT_EQ(batches.size(), 1000);
  EXPECT_LT(relay_b_.get_message_count(), probes.size() / 4) << "adjacent datagrams leave as one GSO message";
  EXPECT_EQ(emulator_->stop_workers().health.lost_packet_count, 0);
}

TEST_F(EmulatedDatagrams, BurstsLoseWholeSpansOfTime) {
  start_emulator("delay_ms = 1, loss_percent = 30, burst_ms = 10");
  const std::vector<Probe> probes = send_a_to_b(3000, 100, 1);
  size_t gap_count = 0;
  for (size_t index = 1; index < probes.size(); ++index)
    gap_count += probes[index].sequence > probes[index - 1].sequence + 1;
  EXPECT_NEAR(probes.size(), 2100, 450);
  EXPECT_GT(3000 - probes.size(), 2 * gap_count) << "independent loss has gaps of 1.4 datagrams";
}

TEST_F(EmulatedDatagrams, ReorderedDatagramsAreHeldTenMilliseconds) {
  start_emulator("delay_ms = 1, reorder_percent = 5");
  const std::vector<Probe> probes = send_a_to_b(4000);
  EXPECT_EQ(probes.size(), 4000);
  EXPECT_NEAR(count_inversions(probes), 200, 80);
  for (size_t index = 1; index < probes.size(); ++index) {
    EXPECT_TRUE(probes[index].sequence > probes[index - 1].sequence || probes[index].delay >= 11ms - kRoundingError);
  }
}

TEST_F(EmulatedDatagrams, DuplicationAndCorruptionHaveTheirRates) {
  start_emulator("delay_ms = 1, duplicate_percent = 10, corrupt_percent = 5");
  const std::vector<Probe> probes = send_a_to_b(4000, 1000);
  EXPECT_NEAR(probes.size(), 4400, 100);
  size_t flipped_bits = 0;
  for (const Probe& probe : probes) {
    EXPECT_LE(probe.flipped_filler_bits, 1);
    flipped_bits += probe.flipped_filler_bits;
  }
  EXPECT_NEAR(flipped_bits, 217, 80);
}

TEST_F(EmulatedDatagrams, AllRelayPairsShareTheCapInIpBytes) {
  start_emulator("delay_ms = 1, capacity_mbit_s = 2, queue_ms = 100");
  ProbeSocket other_relay(get_listen_address(kRelayA1));
  const std::jthread sender([&] { other_relay.send_probes(get_advertised_address(kRelayB0), 8000, 72, 8, 1ms); });
  const std::vector<Probe> probes = send_a_to_b(8000, 72, 8);
  const DataRate rate =
      DataRate::from_bytes(100.0 * probes.size(), probes.back().arrival_time - probes.front().arrival_time);
  EXPECT_NEAR(rate.to_mbit_s(), 2, 0.2);
  EXPECT_GE(probes[probes.size() / 2].delay, 80ms) << "the queue is full";
}

TEST_F(EmulatedDatagrams, PacketsAboveTheMtuVanish) {
  start_emulator("delay_ms = 1, mtu = 1124");
  EXPECT_EQ(send_a_to_b(10, 1124 - 28).size(), 10);
  EXPECT_EQ(send_a_to_b(10, 1124 - 27).size(), 0);
}

TEST_F(EmulatedDatagrams, AOneWayCutLeavesTheOtherDirection) {
  start_emulator("delay_ms = 1");
  inject_event("at_s = 0\naction = 'cut_link'\nbetween = ['a', 'b']\none_way = true");
  EXPECT_EQ(send_a_to_b(10).size(), 0);
  relay_b_.send_probes(get_advertised_address(kRelayA0), 10);
  EXPECT_EQ(relay_a_.receive_probes(10).size(), 10);
}

TEST_F(EmulatedDatagrams, EachSocketOfARegionsCallerIpIsACallerWithAnAddressOfItsOwn) {
  start_emulator("delay_ms = 30");
  ProbeSocket first({get_addresses().get_region_caller_ip(0)});
  ProbeSocket second({get_addresses().get_region_caller_ip(0)});
  first.send_probes(get_advertised_address(kRelayA0), 50, 100, 1, 1ms);
  second.send_probes(get_advertised_address(kRelayB0), 50, 100, 1, 1ms);
  const std::vector<Probe> near = relay_a_.receive_probes(50);
  const std::vector<Probe> far = relay_b_.receive_probes(50);
  EXPECT_THAT(get_min_delay(near), is_delay_of(10ms));
  EXPECT_THAT(get_min_delay(far), is_delay_of(40ms));
  EXPECT_NE(near.at(0).source.ip, far.at(0).source.ip);
  relay_a_.send_probes(near[0].source, 1);
  EXPECT_EQ(first.receive_probes(1).at(0).source, get_advertised_address(kRelayA0));
}

TEST_F(EmulatedDatagrams, ARelayGetsACallersDatagramsOneAtATime) {
  start_emulator("delay_ms = 30", "delay_ms = 20, reverse_delay_ms = 5");
  ProbeSocket caller({get_planned_caller_ip(0)});
  caller.send_probes(get_advertised_address(kRelayA0), 100, 1000, 10, 5ms);
  const std::vector<Probe> probes = relay_a_.receive_probes(100);
  EXPECT_EQ(relay_a_.get_message_count(), 100);
  EXPECT_THAT(get_min_delay(probes), is_delay_of(20ms));
  relay_a_.send_probes(probes.at(0).source, 50, 100, 1, 1ms);
  EXPECT_THAT(get_min_delay(caller.receive_probes(50)), is_delay_of(5ms));
}

TEST_F(EmulatedDatagrams, RebindGivesANewAddressAndClosesTheOld) {
  start_emulator("delay_ms = 30");
  ProbeSocket caller({get_planned_caller_ip(0)});
  caller.send_probes(get_advertised_address(kRelayA0), 1);
  const SocketAddress old_address = relay_a_.receive_probes(1).at(0).source;
  inject_event("at_s = 0\naction = 'rebind'\ngroup = 'main'");
  caller.send_probes(get_advertised_address(kRelayA0), 1);
  const SocketAddress new_address = relay_a_.receive_probes(1).at(0).source;
  EXPECT_NE(new_address.ip, old_address.ip);
  relay_a_.send_probes(old_address, 3);
  relay_a_.send_probes(new_address, 1);
  EXPECT_EQ(caller.receive_probes().size(), 1);
}

TEST_F(EmulatedDatagrams, AnotherPortOfARelayOpensOnceItHasSent) {
  start_emulator("delay_ms = 5");
  ProbeSocket peer(get_listen_address(kRelayA0, 15720));
  peer.send_probes(get_advertised_address(kRelayB0), 1);
  EXPECT_EQ(relay_b_.receive_probes(1).at(0).source, get_advertised_address(kRelayA0, 15720));
  relay_b_.send_probes(get_advertised_address(kRelayA0, 15720), 1);
  EXPECT_EQ(peer.receive_probes(1).size(), 1);
}

TEST_F(EmulatedDatagrams, ReportsItsOwnLateness) {
  start_emulator("delay_ms = 1", "delay_ms = 10", false);
  // Linux enables receive timestamps in a work queue. An earlier datagram gets the time at which it is read.
  std::this_thread::sleep_for(200ms);
  relay_a_.send_probes(get_advertised_address(kRelayB0), 10);
  std::this_thread::sleep_for(50ms);
  emulator_->start_workers();
  ASSERT_EQ(relay_b_.receive_probes(10).size(), 10);
  const ToolHealth health = emulator_->stop_workers().health;
  EXPECT_EQ(health.lost_packet_count, 0);
  EXPECT_FALSE(health.is_valid());
}

TEST_F(EmulatedDatagrams, ReportsItsOwnLosses) {
  start_emulator("delay_ms = 1");
  ASSERT_EQ(send_a_to_b(10).size(), 10);
  emulator_->stop_workers();
  // Twice the largest socket buffer.
  relay_a_.send_probes(get_advertised_address(kRelayB0), 12'000, 1400);
  const ToolHealth health = emulator_->stop_workers().health;
  EXPECT_GT(health.lost_packet_count, 5000);
  EXPECT_FALSE(health.is_valid());
}

TEST_F(EmulatedDatagrams, AnUnknownSourceIsNotCarried) {
  start_emulator("delay_ms = 1");
  ProbeSocket({get_addresses().get_service_ip()}).send_probes(get_advertised_address(kRelayB0), 5);
  EXPECT_EQ(relay_b_.receive_probes().size(), 0);
}

}  // namespace
}  // namespace wovenline
