#include <gtest/gtest.h>

#include <map>

#include "common/input_error.h"
#include "lab/scenario/scenario_parser.h"
#include "lab/workload/media_source.h"
#include "lab/workload/payload.h"

namespace wovenline {
namespace {

CallPlan make_plan(const std::string& group_keys, uint64_t seed = 1) {
  const std::string text = R"(duration_s = 100
regions = [{name = "a", relays = 1}, {name = "b", relays = 1}, {name = "c", relays = 1}]
[[calls]]
name = "main"
video_kbit_s = [300, 500.5]
)" + group_keys;
  return make_call_plan(parse_scenario(text, "test.toml"), seed);
}

TEST(CallPlanTest, CallsWithoutStartTimeBeginWithTheWarmUp) {
  const CallPlan plan = make_plan("count = 3\nfrom = 'a'\nto = 'c'");
  ASSERT_EQ(plan.calls.size(), 3);
  for (const PlannedCall& call : plan.calls) {
    EXPECT_EQ(call.request_time, -5s);
    EXPECT_EQ(call.end_time, 100s);
  }
  EXPECT_EQ(format_admission_request(plan, 0), R"({"participants":[{"id":"p0","region":"a","video_kbit_s":[300,501]},)"
                                               R"({"id":"p1","region":"c","video_kbit_s":[300,501]}]})");
}

TEST(CallPlanTest, RampSpreadsAdmissionsEvenly) {
  const CallPlan plan = make_plan("count = 4\nfrom = 'a'\nto = 'b'\nstart_s = 10\nramp_s = 2");
  ASSERT_EQ(plan.calls.size(), 4);
  for (int index = 0; index < 4; ++index) EXPECT_EQ(plan.calls[index].request_time, 10s + index * 500ms);
}

TEST(CallPlanTest, RegionsFollowZipfRanks) {
  const CallPlan plan = make_plan("count = 11000\nfrom = '*'\nto = 'same'");
  std::array<int, 3> counts{};
  for (const PlannedCall& call : plan.calls) {
    ASSERT_EQ(call.callers[0].region_index, call.callers[1].region_index);
    ++counts[call.callers[0].region_index];
  }
  EXPECT_NEAR(counts[0], 6000, 200);
  EXPECT_NEAR(counts[1], 3000, 200);
  EXPECT_NEAR(counts[2], 2000, 200);
}

TEST(CallPlanTest, EachEndedCallIsReplacedInItsSlot) {
  const CallPlan plan = make_plan("count = 200\nfrom = 'a'\nto = 'b'\nmean_duration_s = 5");
  EXPECT_NEAR(plan.calls.size(), 200 * (1 + 105.0 / 5), 200);
  std::vector<Duration> end_times(200, -5s);
  for (const PlannedCall& call : plan.calls) {
    ASSERT_EQ(call.request_time, end_times[call.slot]);
    end_times[call.slot] = call.end_time;
  }
  for (Duration end_time : end_times) EXPECT_EQ(end_time, 100s);
}

TEST(CallPlanTest, SeedDecidesThePlan) {
  const std::string keys = "count = 1\nfrom = 'a'\nto = 'b'";
  EXPECT_EQ(make_plan(keys, 1).get_caller(1).clock.offset, make_plan(keys, 1).get_caller(1).clock.offset);
  EXPECT_NE(make_plan(keys, 1).get_caller(1).clock.offset, make_plan(keys, 2).get_caller(1).clock.offset);
}

TEST(CallPlanTest, RefusesChurnPastTheCallLimit) {
  EXPECT_THROW(make_plan("count = 30000\nfrom = 'a'\nto = 'b'\nmean_duration_s = 1"), InputError);
}

TEST(CallPlanTest, CallerClocksAreSkewedAndInvertible) {
  const CallPlan plan = make_plan("count = 500\nfrom = 'a'\nto = 'b'");
  Duration max_drift{};
  for (CallerIndex index = 0; index < plan.get_caller_count(); ++index) {
    const PlannedCaller& caller = plan.get_caller(index);
    max_drift =
        std::max(max_drift, std::chrono::abs(caller.clock.to_local_time(100s) - caller.clock.to_local_time(0s) - 100s));
    const Instant timeout = caller.clock.to_local_time(-3s) + index * 77'777us;
    ASSERT_GE(caller.clock.to_local_time(caller.clock.to_true_time(timeout)), timeout);
    ASSERT_LE(caller.clock.to_local_time(caller.clock.to_true_time(timeout)), timeout + 2us);
  }
  EXPECT_GT(max_drift, 9ms);
  EXPECT_LE(max_drift, 10ms);
}

struct LayerTotals {
  size_t byte_count = 0;
  size_t packet_count = 0;
  std::vector<size_t> frame_sizes;
};

std::map<Layer, LayerTotals> generate_media(const MediaProfile& profile, Duration duration) {
  std::map<Layer, LayerTotals> totals;
  for (MediaSource source(profile, 7, 0s); source.get_next_frame_time() < duration;) {
    const MediaFrame frame = source.pop_frame();
    LayerTotals& layer = totals[frame.layer];
    EXPECT_EQ(frame.first_sequence, layer.packet_count);
    EXPECT_GE(frame.last_packet_size, kMinTestPayloadSize);
    EXPECT_LE(frame.last_packet_size, kMaxVideoPacketSize);
    layer.frame_sizes.push_back((frame.packet_count - 1) * kMaxVideoPacketSize + frame.last_packet_size);
    layer.byte_count += layer.frame_sizes.back();
    layer.packet_count += frame.packet_count;
  }
  return totals;
}

TEST(MediaSourceTest, LongRunRatesEqualTheProfile) {
  auto totals = generate_media({{300, 500, 800}}, 600s);
  EXPECT_EQ(totals[Layer::kAudio].packet_count, 50 * 600);
  EXPECT_EQ(totals[Layer::kAudio].byte_count, 120 * 50 * 600);
  EXPECT_EQ(totals[Layer::kVideo0].frame_sizes.size(), 30 * 600);
  EXPECT_NEAR(DataRate::from_bytes(totals[Layer::kVideo0].byte_count, 600s).to_kbit_s(), 300, 1.5);
  EXPECT_NEAR(DataRate::from_bytes(totals[Layer::kVideo2].byte_count, 600s).to_kbit_s(), 800, 4);
}

TEST(MediaSourceTest, EveryNinetiethFrameIsAKeyFrame) {
  std::vector<size_t> sizes = generate_media({{800}}, 30s)[Layer::kVideo0].frame_sizes;
  std::sort(sizes.begin(), sizes.end());
  const double mean_size = 800.0 * 125 / 30 * 90 / 93;
  EXPECT_NEAR(sizes[0], 0.7 * mean_size, 0.02 * mean_size);
  EXPECT_NEAR(sizes[889], 1.3 * mean_size, 0.02 * mean_size);
  EXPECT_NEAR(sizes[890], 4 * mean_size, 1);
}

TEST(MediaSourceTest, RateMultiplierScalesAudioAndVideo) {
  auto totals = generate_media({{300}, 5}, 60s);
  EXPECT_NEAR(totals[Layer::kAudio].packet_count, 250 * 60, 5);
  EXPECT_NEAR(DataRate::from_bytes(totals[Layer::kVideo0].byte_count, 60s).to_kbit_s(), 1500, 20);
}

TEST(MediaSourceTest, AudioFrameLengthKeepsTheByteRate) {
  auto totals = generate_media({.audio_frame_duration = 120ms}, 60s);
  EXPECT_EQ(totals[Layer::kAudio].packet_count, 500);
  EXPECT_EQ(totals[Layer::kAudio].byte_count, 6000 * 60);
}

MediaFrame pop_video_frame(MediaSource& source) {
  for (;;) {
    if (const MediaFrame frame = source.pop_frame(); frame.layer != Layer::kAudio) return frame;
  }
}

TEST(MediaSourceTest, LayerStartsResumesAndAnswersWithAKeyFrameOnlyOnDemand) {
  for (const bool is_on_demand : {false, true}) {
    const MediaProfile profile{.video_kbit_s = {300}, .has_key_frames_on_demand = is_on_demand};
    MediaSource source(profile, 7, 0s);
    EXPECT_EQ(pop_video_frame(source).is_key_frame, is_on_demand);
    EXPECT_FALSE(pop_video_frame(source).is_key_frame);
    source.request_key_frame(Layer::kVideo0);
    EXPECT_EQ(pop_video_frame(source).is_key_frame, is_on_demand);
    source.set_active_layers(0b01);
    EXPECT_EQ(pop_video_frame(source).is_stopped, is_on_demand);
    source.set_active_layers(0b11);
    EXPECT_EQ(pop_video_frame(source).is_key_frame, is_on_demand);
  }
}

TEST(MediaSourceTest, RequestedKeyFramesKeepTheLongRunRate) {
  const MediaProfile profile{.video_kbit_s = {300}, .key_frame_multiple = 12, .has_key_frames_on_demand = true};
  MediaSource source(profile, 7, 0s);
  size_t byte_count = 0;
  for (int index = 0; index < 30 * 600; ++index) {
    if (index % 30 == 0) source.request_key_frame(Layer::kVideo0);
    const MediaFrame frame = pop_video_frame(source);
    byte_count += (frame.packet_count - 1) * kMaxVideoPacketSize + frame.last_packet_size;
  }
  EXPECT_NEAR(DataRate::from_bytes(byte_count, 600s).to_kbit_s(), 300, 1.5);
}

TEST(PayloadTest, DetectsEveryFlippedBitAndEveryOtherSize) {
  const PacketIdentity identity{3'999'999, Layer::kVideo2, UINT32_MAX, true};
  for (size_t size : {kMinTestPayloadSize, size_t{120}, kMaxVideoPacketSize}) {
    ByteVector payload(size);
    fill_payload(5, identity, payload);
    EXPECT_EQ(verify_payload(5, payload), identity);
    EXPECT_FALSE(verify_payload(6, payload));
    for (size_t bit = 0; bit < 8 * size; ++bit) {
      payload[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(verify_payload(5, payload)) << bit;
      payload[bit / 8] ^= 1 << bit % 8;
    }
    for (size_t prefix = 0; prefix < size; ++prefix) ASSERT_FALSE(verify_payload(5, Bytes(payload).first(prefix)));
  }
}

}  // namespace
}  // namespace wovenline
