#include "flow/reception_counters.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace wovenline {
namespace {

TEST(ReceptionCountersTest, NeverDecreasesOrExceedsTheSentCountAndIsExactAfterAReport) {
  Random random(1);
  ReceptionCounters counters;
  // The sender's 32-bit count wraps during the test.
  constexpr int64_t kFirstCount = UINT32_MAX - 500'000;
  const auto get_send_time = [](int64_t count) { return Instant{count * 1ms}; };
  counters.record_sender_report(get_send_time(kFirstCount), Layer::kVideo0, kFirstCount);
  uint32_t previous_count = 0;
  for (int64_t sent_count = kFirstCount + 400; sent_count < kFirstCount + 5'000'000;) {
    sent_count += random.draw_chance(0.001) ? random.draw_below(200'000) : 1;
    const bool is_report = random.draw_chance(0.01);
    const int64_t reordered_count = sent_count - static_cast<int64_t>(random.draw_below(400));
    counters.record_packet(get_send_time(reordered_count), Layer::kVideo0, reordered_count);
    if (is_report) {
      for (const int64_t count : {sent_count, reordered_count})
        counters.record_sender_report(get_send_time(count), Layer::kVideo0, count);
    }
    ReceptionCounts counts;
    counters.add_packet_counts(counts);
    ASSERT_GE(counts.expected_packets[1], is_report ? sent_count - kFirstCount : previous_count);
    ASSERT_LE(counts.expected_packets[1], sent_count - kFirstCount);
    previous_count = counts.expected_packets[1];
  }
}

TEST(ReceptionCountersTest, WrapsBeforeTheFirstPacketAreNotCounted) {
  ReceptionCounters counters;
  counters.record_packet(Instant{}, Layer::kAudio, static_cast<uint16_t>(200'001));
  counters.record_sender_report(Instant{200ms}, Layer::kAudio, 200'010);
  ReceptionCounts counts;
  counters.add_packet_counts(counts);
  EXPECT_EQ(counts.expected_packets[0], 10);
  EXPECT_EQ(counters.get_uncounted_count(Layer::kAudio), 200'000);
}

}  // namespace
}  // namespace wovenline
