// A caller's link over TLS. The chain has no TCP: a datagram that its filter drops stands for one that TCP holds back.
#include "link/chain_helpers.h"
#include "link/rate/access/access_policy.h"

namespace wovenline {
namespace {

class StreamLinkTest : public testing::Test {
 protected:
  StreamLinkTest() {
    chain_.set_datagram_filter([this](const CapturedDatagram& datagram) {
      if (datagram.direction != kForward) return !datagram.bytes.empty();
      if (datagram.bytes.empty()) {
        ++discard_count_;
        return false;
      }
      sizes_[datagram.destination.transport].push_back(datagram.bytes.size());
      return datagram.destination.transport != stalled_stream_;
    });
    chain_.add_calls(1, kThreeLayers);
    chain_.run_for(2s);
    sizes_.clear();
  }

  LinkChain chain_{{.hops = {{"delay_ms = 20", LinkKind::kAccess}}, .transport = Transport::kTls}};
  // Of the forward direction.
  std::map<Transport, std::vector<size_t>> sizes_;
  std::optional<Transport> stalled_stream_;
  int discard_count_ = 0;
};

TEST_F(StreamLinkTest, AudioAndVideoTakeDifferentStreams) {
  chain_.run_for(1s);
  ASSERT_GE(sizes_[Transport::kTls].size(), 50);
  EXPECT_LT(std::ranges::max(sizes_[Transport::kTls]), 250);
  EXPECT_GT(sizes_[Transport::kTlsVideo].size(), 100);
  EXPECT_EQ(sizes_[Transport::kTlsCopies].size(), 0);
  EXPECT_EQ(discard_count_, 0);
}

TEST_F(StreamLinkTest, StalledVideoIsHeldThenDiscardedAndAudioIsBatched) {
  stalled_stream_ = Transport::kTlsVideo;
  chain_.set_conditions("delay_ms = 70\none_way = true");
  chain_.run_for(130ms);
  sizes_.clear();
  chain_.run_for(90ms);
  EXPECT_EQ(sizes_[Transport::kTlsVideo].size(), 0);
  EXPECT_GT(discard_count_, 0);
  chain_.run_for(280ms);
  EXPECT_LT(chain_.get_link().get_statistics().capacity.value_or(DataRate::from_mbit_s(1)), DataRate::from_kbit_s(200));
  sizes_.clear();
  chain_.run_for(600ms);
  EXPECT_LE(sizes_[Transport::kTls].size(), 16);
  run_and_drain(chain_, 0ms);
  EXPECT_EQ(get_on_time_percent(chain_, Layer::kAudio), 100);
}

TEST_F(StreamLinkTest, CopiesCoverAStallWhenARetransmissionWouldBeLate) {
  chain_.set_conditions("delay_ms = 100");
  chain_.run_for(15s);
  const Duration stall_time = chain_.get_time();
  stalled_stream_ = Transport::kTls;
  chain_.run_for(200ms);
  stalled_stream_.reset();
  run_and_drain(chain_, 200ms);
  EXPECT_EQ(get_on_time_percent(chain_, Layer::kAudio, stall_time), 100);
}

TEST(MutedStreamLinkTest, PacedVideoDoesNotDeferAcknowledgements) {
  LinkChain chain({.hops = {{"delay_ms = 20\ncapacity_mbit_s = 0.7\nreverse_capacity_mbit_s = 50", LinkKind::kAccess}},
                   .transport = Transport::kTls});
  dynamic_cast<AccessPolicy&>(chain.get_link().get_policy())
      .adopt_capacity(chain.get_local_time(), DataRate::from_kbit_s(700));
  chain.add_flows(1, {500}, kReverse);
  for (int packet_index = 0; packet_index < 500; ++packet_index) {
    chain.send_message(make_priority(Layer::kVideo1, 0), 500);
    chain.run_for(15ms);
  }
  run_and_drain(chain, 0ms);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kVideo0), 100);
  EXPECT_LT(chain.count_deliveries(Layer::kVideo0).get_latency_quantile(0.99), 100ms);
}

TEST(NewStreamLinkTest, VideoThatWaitsForItsStreamIsNoStall) {
  LinkChain chain({.hops = {{"delay_ms = 60", LinkKind::kAccess}}, .transport = Transport::kTls});
  chain.add_calls(1, {});
  chain.run_for(2s);
  int discard_count = 0;
  const Duration open_time = chain.get_time() + 360ms;
  chain.set_datagram_filter([&](const CapturedDatagram& datagram) {
    discard_count += datagram.bytes.empty() ? 1 : 0;
    return !datagram.bytes.empty() &&
           (datagram.destination.transport != Transport::kTlsVideo || chain.get_time() >= open_time);
  });
  chain.add_flows(1, {500}, kForward);
  chain.run_for(1s);
  EXPECT_EQ(discard_count, 0);
  EXPECT_FALSE(chain.get_link().get_statistics().capacity);
}

TEST_F(StreamLinkTest, SuspicionWaitsForATimeoutOfTcp) {
  chain_.set_conditions("loss_percent = 100");
  chain_.run_for(450ms);
  EXPECT_FALSE(chain_.get_link().is_suspect());
  chain_.run_for(200ms);
  EXPECT_TRUE(chain_.get_link().is_suspect());
}

TEST_F(StreamLinkTest, ClosedStreamIsSuspectedWithoutThatWait) {
  chain_.set_conditions("loss_percent = 100");
  chain_.run_for(25ms);
  static_cast<AccessPolicy&>(chain_.get_link().get_policy()).get_stream_policy().record_close(chain_.get_local_time());
  chain_.run_for(125ms);
  EXPECT_TRUE(chain_.get_link().is_suspect());
}

}  // namespace
}  // namespace wovenline
