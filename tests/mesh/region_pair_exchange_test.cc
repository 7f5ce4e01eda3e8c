#include "relay/region_pair_exchange.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "routing/neighbour_plan.h"
#include "support/limit_overflows.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr RelayId kRelayCount = 4;
constexpr RelayId kFarRelay = 100;

template <typename Message>
Message pass_through_codec(const Message& message) {
  MessageBuffer buffer;
  return decode_message<Message>(encode_message(message, buffer)).value();
}

// Relays of one region, each with one lane to a far region. The lanes of capped relays share a fluid policer.
class RegionPairExchangeTest : public testing::Test {
 protected:
  struct TestRelay final : RegionPairOutput {
    // It offers 1 Mbit/s of audio, whose rank rises with the ID, and 4 Mbit/s of each of two video layers.
    TestRelay(RegionPairExchangeTest& owner, RelayId relay) : test(owner), id(relay) {
      const auto add_rate = [&](Priority priority, double mbit_s) {
        rates.push_back({static_cast<uint8_t>(get_priority_bin(priority)), DataRate::from_mbit_s(mbit_s)});
      };
      add_rate(make_priority(Layer::kAudio, 10 * id), 1);
      for (const Layer layer : {Layer::kVideo0, Layer::kVideo1}) add_rate(make_priority(layer, 16 * id), 4);
    }

    void send_report(RelayId relay, const LaneReportMessage& message) override {
      test.owner_ = relay;
      test.relays_[relay - 1].exchange.receive_report(test.now_, "far", id, pass_through_codec(message));
    }
    void send_allocation(RelayId relay, const AllocationMessage& message) override {
      test.relays_[relay - 1].allocation = pass_through_codec(message).get_allocation({kFarRelay});
    }

    DataRate get_admitted_rate() const {
      PriorityRates offered;
      offered.add_rates(rates);
      return is_running ? offered.get_rate_below(allocation.priority_limit) : DataRate();
    }
    DataRate get_send_rate() const {
      if (!allocation.is_paced()) return get_admitted_rate();
      const DataRate share = get_admitted_rate() * (allocation.send_rate / allocation.total_demand);
      return allocation.is_probing ? share : std::min(std::max(share, rates[0].rate), get_admitted_rate());
    }

    RegionPairExchangeTest& test;
    RelayId id;
    RegionPairExchange exchange{{.id = id, .region = "near"}, *this};
    std::vector<BinRate> rates;
    TrunkAllocation allocation;
    bool is_capped = true;
    bool is_running = true;
  };

  RegionPairExchangeTest() {
    for (RelayId id = 1; id <= kRelayCount; ++id) relays_.emplace_back(*this, id);
  }

  void run_for(Duration duration, double capacity_mbit_s) {
    for (const Instant end = now_ + duration; now_ < end; now_ += kTrunkReportInterval) {
      DataRate capped_rate = DataRate::from_kbit_s(1);
      for (const TestRelay& relay : relays_) capped_rate += relay.is_capped ? relay.get_send_rate() : DataRate();
      const double loss = std::max(1 - capacity_mbit_s / capped_rate.to_mbit_s(), 0.0);
      for (TestRelay& relay : relays_) {
        if (relay.is_running) submit_report(relay, relay.is_capped ? loss : 0);
      }
      for (TestRelay& relay : relays_) {
        if (relay.is_running) relay.exchange.poll(now_);
      }
    }
  }

  void submit_report(TestRelay& relay, double loss) {
    std::vector<RelayId> peers;
    for (const TestRelay& peer : relays_) {
      if (peer.is_running && peer.id != relay.id) peers.push_back(peer.id);
    }
    relay.exchange.set_peers(peers);
    const auto sent_bytes = static_cast<uint32_t>(relay.get_send_rate().get_bytes_in(kTrunkReportInterval));
    const auto lost_bytes = static_cast<uint32_t>(sent_bytes * loss);
    constexpr uint32_t kDurationUs = kTrunkReportInterval.count();
    const DeliverySample sample{40ms, kDurationUs, kDurationUs, sent_bytes / 500, sent_bytes - lost_bytes, lost_bytes};
    relay.exchange.submit_report("far", {{kFarRelay},
                                         {.samples = {sample},
                                          .round_trip_time = 40ms,
                                          .demand = relay.get_admitted_rate(),
                                          .known_capacity = relay.allocation.capacity,
                                          .offered_rates = relay.rates}});
  }

  Instant now_;
  std::deque<TestRelay> relays_;
  RelayId owner_ = kNoRelay;
};

TEST_F(RegionPairExchangeTest, TrunksOfOneBottleneckGetOneCapacityAndOneLimit) {
  run_for(3s, 18);
  for (const TestRelay& relay : relays_) {
    EXPECT_NEAR(relay.allocation.capacity.to_mbit_s(), 18, 1.5);
    // All audio and three of the four flows of video0 are 16 Mbit/s.
    EXPECT_GE(relay.allocation.priority_limit, make_priority(Layer::kVideo0, 48));
    EXPECT_LE(relay.allocation.priority_limit, make_priority(Layer::kVideo0, 64));
    EXPECT_EQ(relay.allocation, relays_[0].allocation);
    EXPECT_TRUE(relay.allocation.load.is_shared);
    EXPECT_NEAR(relay.allocation.load.audio_rate.to_mbit_s(), 4, 0.01);
  }
  run_for(5s, 1000);
  EXPECT_FALSE(relays_[0].allocation.is_paced());
}

TEST_F(RegionPairExchangeTest, CapOfOneHostDoesNotThrottleTheOthers) {
  for (TestRelay& relay : relays_) relay.is_capped = relay.id == 1;
  run_for(5s, 3);
  EXPECT_NEAR(relays_[0].allocation.capacity.to_mbit_s(), 3, 0.4);
  EXPECT_FALSE(relays_[0].allocation.load.is_shared);
  for (const TestRelay& relay : relays_) {
    EXPECT_EQ(relay.allocation.is_paced(), relay.is_capped);
    EXPECT_EQ(relay.allocation.priority_limit < kNoPriorityLimit, relay.is_capped);
  }
}

TEST_F(RegionPairExchangeTest, OldestAudioStaysWhicheverTrunkCarriesItAndAllAudioReturns) {
  run_for(5s, 2.6);
  for (const TestRelay& relay : relays_) EXPECT_EQ(relay.get_admitted_rate().to_mbit_s(), relay.id <= 2 ? 1 : 0);
  run_for(4s, 1000);
  EXPECT_GE(relays_[3].allocation.priority_limit, kOriginalAudioLimit);
}

TEST_F(RegionPairExchangeTest, CapacitySurvivesTheCrashOfTheControllersRelay) {
  run_for(3s, 12);
  const RelayId crashed = owner_;
  relays_[crashed - 1].is_running = false;
  const TestRelay& survivor = relays_[crashed % kRelayCount];
  for (int step = 0; step < 40; ++step) {
    run_for(kTrunkReportInterval, 12);
    ASSERT_NEAR(survivor.allocation.capacity.to_mbit_s(), 12, 1.5) << step;
  }
  EXPECT_NE(owner_, crashed);
}

struct OutputRecorder final : RegionPairOutput {
  void send_report(RelayId relay, const LaneReportMessage& /*message*/) override { controllers.insert(relay); }
  void send_allocation(RelayId /*relay*/, const AllocationMessage& message) override {
    allocation = pass_through_codec(message);
  }

  std::set<RelayId> controllers;
  AllocationMessage allocation;
};

TEST(RegionPairScaleTest, CongestedTrunkDoesNotPaceAnyLaneOfManyWideTrunks) {
  constexpr RelayId kLastRelay = kFarRelay + 12;
  constexpr uint8_t kLaneCount = 64;
  OutputRecorder recorder;
  RegionPairExchange exchange({.id = 1, .region = "near"}, recorder);
  const DataRate rate = DataRate::from_mbit_s(120);
  const auto sent_bytes = static_cast<uint32_t>(rate.get_bytes_in(kTrunkReportInterval));
  constexpr uint32_t kDurationUs = kTrunkReportInterval.count();
  const BinRate video_rate{static_cast<uint8_t>(get_priority_bin(make_priority(Layer::kVideo0, 16))), rate};
  for (Instant now; now < Instant{2s}; now += kTrunkReportInterval) {
    for (RelayId relay = kFarRelay; relay <= kLastRelay; ++relay) {
      const uint32_t lost_bytes = relay == kFarRelay ? sent_bytes / 2 : 0;
      const DeliverySample sample{2ms,       kDurationUs, kDurationUs, sent_bytes / 1200, sent_bytes - lost_bytes,
                                  lost_bytes};
      const TrunkReport report{
          .samples = {sample}, .round_trip_time = 2ms, .demand = rate, .offered_rates = {video_rate}};
      for (uint8_t index = 0; index < kLaneCount; ++index)
        exchange.receive_report(now, "far", 2, {{relay, index}, report});
    }
    exchange.poll(now);
  }
  for (RelayId relay = kFarRelay; relay <= kLastRelay; ++relay) {
    for (uint8_t index = 0; index < kLaneCount; ++index)
      ASSERT_EQ(recorder.allocation.get_allocation({relay, index}).is_paced(), relay == kFarRelay) << relay;
  }
}

// The relays from 1 to region_size are in one region, and one more is in another.
std::vector<RelayContact> make_members(RelayId region_size) {
  std::vector<RelayContact> members;
  for (RelayId id = 1; id <= region_size; ++id) members.push_back({.id = id, .region = "near"});
  members.push_back({.id = 1000, .region = "far"});
  return members;
}

TEST(RegionPairScaleTest, RelaysOfALargeRegionAgreeOnOneControllerWhileItsHostsFail) {
  constexpr RelayId kRegionSize = 320;
  const std::vector<RelayContact> members = make_members(kRegionSize);
  std::map<RelayId, std::vector<RelayId>> live_relays;
  for (RelayId id = 1; id <= kRegionSize; ++id) live_relays[id] = plan_neighbours(members, id);
  for (size_t failure_count = 0; failure_count <= kControllerHostCount; ++failure_count) {
    OutputRecorder recorder;
    for (auto& [id, peers] : live_relays) {
      std::erase_if(peers, [&](RelayId peer) { return !live_relays.contains(peer); });
      RegionPairExchange exchange(members[id - 1], recorder);
      exchange.set_peers(peers);
      exchange.submit_report("far", {});
    }
    ASSERT_EQ(recorder.controllers.size(), 1) << failure_count;
    live_relays.erase(*recorder.controllers.begin());
  }
}

TEST(RegionPairScaleTest, RegionThatIsTooLargeForOneControllerIsReported) {
  const LimitOverflows overflows("region_relays");
  plan_neighbours(make_members(320), 1);
  EXPECT_EQ(overflows.get_count(), 0);
  plan_neighbours(make_members(321), 1);
  EXPECT_EQ(overflows.get_count(), 1);
}

}  // namespace
}  // namespace wovenline
