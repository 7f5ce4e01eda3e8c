#include "wire/policer.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

// Offers packets of sizes in each of 20 s to a layer of 128 kbit/s, and returns how many are admitted in the last 10 s.
int count_admitted_audio(const std::vector<size_t>& sizes) {
  Policer policer;
  int admitted_count = 0;
  for (int index = 0; index < 20 * std::ssize(sizes); ++index) {
    const ByteVector payload(sizes[index % sizes.size()]);
    const Instant now{index * Duration{1s} / std::ssize(sizes)};
    admitted_count += policer.admit_frame(now, Layer::kAudio, std::array{Bytes(payload)}, {128}) && now >= Instant{10s};
  }
  return admitted_count;
}

TEST(PolicerTest, AdmitsAudioOfMixedSizesWithinTheRateAndThePacketRate) {
  std::vector<size_t> sizes(89, 60);
  for (size_t index = 0; index < sizes.size(); index += 10) sizes[index] = 1200;
  EXPECT_EQ(count_admitted_audio(sizes), 890);
}

TEST(PolicerTest, LimitsAudioToTheToleratedRateAndPacketRate) {
  EXPECT_NEAR(count_admitted_audio(std::vector<size_t>(1000, 1)), 12.5 * kMaxAudioPacketsPerSecond, 1);
  EXPECT_NEAR(count_admitted_audio(std::vector<size_t>(50, 1000)), 200, 1);
}

}  // namespace
}  // namespace wovenline
