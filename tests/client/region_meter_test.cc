#include "client/region_meter.h"

#include <gmock/gmock.h>

#include "common/input_error.h"

namespace wovenline {
namespace {

constexpr Instant kStartTime{100s};

// The last byte of an address is the index of its region, and its port the index of its relay.
ProbeList make_list(uint32_t region_count) {
  ProbeList list;
  for (uint32_t index = 0; index < region_count; ++index) {
    ProbedRegion& region = list.regions.emplace_back(ProbedRegion{std::to_string(index)});
    for (uint16_t port = 0; port < kRegionProbeRoundCount; ++port)
      region.relays.push_back({{SocketAddress{IpAddress::from_ipv4(index), port}}});
  }
  return list;
}

// Relays behind one uplink. The nearest region takes 60 ms, and each next one in the list 10 ms more.
class ProbedNetwork final : public DatagramSink {
 public:
  MutableBytes begin_datagram() override { return buffer_; }
  void commit_datagram(const NetworkPath& path, size_t size) override {
    departure_time_ =
        std::max(departure_time_, now) + uplink_rate.get_time_for(size + path.remote.ip.get_header_size());
    if (path.remote.port < dead_relay_count || random.draw_chance(loss_fraction) || random.draw_chance(loss_fraction))
      return;
    const Duration delay = 60ms + 10ms * ((path.remote.ip.to_ipv4() + region_count - nearest_index) % region_count);
    replies_.emplace(departure_time_ + delay, make_region_probe_reply(Bytes(buffer_).first(size)).value());
  }

  std::vector<RegionRoundTrip> measure_regions() {
    SeededEntropy entropy(random());
    RegionMeter meter(decode_probe_list(encode_probe_list(make_list(region_count))), now, entropy);
    meter.poll(now, *this);
    meter.receive_datagram(now, make_region_probe_reply(make_region_probe(/*token=*/0)).value());
    for (Instant timeout; (timeout = meter.poll(now, *this)) != kNever;) {
      now = replies_.empty() ? timeout : std::min(timeout, replies_.begin()->first);
      if (now < timeout) meter.receive_datagram(now, replies_.extract(replies_.begin()).mapped());
    }
    return meter.list_results();
  }

  uint32_t region_count = 40;
  uint32_t nearest_index = 0;
  size_t dead_relay_count = 0;
  double loss_fraction = 0;
  DataRate uplink_rate = DataRate::from_kbit_s(200);
  Random random{1};
  Instant now = kStartTime;

 private:
  std::array<uint8_t, kMaxDatagramSize> buffer_{};
  Instant departure_time_ = kStartTime;
  std::multimap<Instant, ByteVector> replies_;
};

TEST(RegionMeter, FindsTheNearestOf40RegionsOverANarrowUplinkInUnder500Ms) {
  for (uint32_t index = 0; index < 40; ++index) {
    ProbedNetwork network;
    network.nearest_index = index;
    network.dead_relay_count = index % kRegionProbeRoundCount;
    const RegionRoundTrip nearest = network.measure_regions().at(0);
    EXPECT_EQ(nearest.name, std::to_string(index));
    EXPECT_NEAR(to_milliseconds(nearest.round_trip_time), 61, 1);
    EXPECT_LT(network.now - kStartTime, 500ms);
  }
}

// All three exchanges are lost with a probability of 2.1%.
TEST(RegionMeter, RarelyMissesTheNearestRegionAt15PercentLoss) {
  int miss_count = 0;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    ProbedNetwork network;
    network.random = Random(seed);
    network.loss_fraction = 0.15;
    miss_count += network.measure_regions().at(0).name != "0";
  }
  EXPECT_LT(miss_count, 20);
}

// K1025. All five exchanges are lost with a probability of 0.16%.
TEST(RegionMeter, ProbesASilentRegionAgain) {
  int miss_count = 0;
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    ProbedNetwork network;
    network.region_count = 4;
    network.random = Random(seed);
    network.loss_fraction = 0.15;
    const std::vector<RegionRoundTrip> results = network.measure_regions();
    miss_count += results.empty() || results[0].name != "0";
  }
  EXPECT_LT(miss_count, 20);
}

TEST(RegionMeter, EndsWithTheLastReplyAndOmitsSilentRegions) {
  ProbedNetwork answering_network;
  answering_network.region_count = 2;
  EXPECT_EQ(answering_network.measure_regions().size(), 2);
  EXPECT_LT(answering_network.now - kStartTime, 300ms);
  ProbedNetwork silent_network;
  silent_network.loss_fraction = 1;
  EXPECT_TRUE(silent_network.measure_regions().empty());
  ProbedNetwork empty_network;
  empty_network.region_count = 0;
  EXPECT_TRUE(empty_network.measure_regions().empty());
}

TEST(ProbeList, ErrorNamesTheCause) {
  const auto expect_error = [](const std::string& text, const char* cause) {
    EXPECT_THAT([&] { decode_probe_list(text); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(cause)));
  };
  expect_error("wvl3.ticket", "not from GET /v1/regions");
  expect_error(encode_probe_list(make_list(2)).substr(0, 25), "truncated");
  expect_error(encode_probe_list(make_list(kMaxProbedRegionCount + 1)), "malformed");
  expect_error(encode_probe_list({{{"without relays"}}}), "malformed");
}

}  // namespace
}  // namespace wovenline
