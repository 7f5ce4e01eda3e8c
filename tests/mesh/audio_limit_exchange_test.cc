#include "relay/audio_limit_exchange.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr RelayId kSelf = 5;
constexpr LaneKey kEastLane{20, 0};
constexpr AudioAllowance kLimited{.limit = 100, .audio_kbit_s = 700, .capacity_kbit_s = 1000, .send_kbit_s = 970};

// Half of two ranks of audio arrives through a full queue.
AudioReport make_overload_report(uint8_t first_rank) {
  return {.audio_kbit_s = 1600,
          .sent_kbit_s = 1800,
          .delivered_kbit_s = 900,
          .lost_kbit_s = 900,
          .datagrams_per_second = 500,
          .trunk_count = 1,
          .queue_delay = 50ms,
          .has_deficit = true,
          .offered_rates = {{first_rank, 100'000}, {static_cast<uint8_t>(first_rank + 1), 100'000}}};
}

class AudioLimitExchangeTest : public testing::Test, public AudioLimitOutput {
 protected:
  void send_to_own_region(const AudioLimitMessage& message) override { sent_messages_.push_back(message); }
  void apply_allowance(const std::string& region, const AudioAllowance& allowance) override {
    allowances_[region] = allowance;
  }

  // other_relay carries older calls than this one.
  void run_overload(Duration duration, RelayId other_relay, const AudioAllowance& other_allowance = {}) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += kAudioReportInterval) {
      exchange_.add_report(now_, "east", kEastLane, make_overload_report(90));
      exchange_.receive_message(now_, "east", other_relay, {21, make_overload_report(40), other_allowance});
      exchange_.poll(now_);
    }
  }

  Instant now_{1h};
  AudioLimitExchange exchange_{kSelf, *this};
  std::vector<AudioLimitMessage> sent_messages_;
  std::map<std::string, AudioAllowance> allowances_;
};

TEST_F(AudioLimitExchangeTest, LowestRelayChoosesOneLimitFromTheRanksOfAllRelays) {
  run_overload(300ms, kSelf + 1);
  EXPECT_EQ(allowances_["east"].limit, 41);
  EXPECT_EQ(sent_messages_.back().allowance.limit, 41);
  EXPECT_EQ(sent_messages_.back().report.audio_kbit_s, 1600);
}

TEST_F(AudioLimitExchangeTest, OtherRelaysAdoptItsAllowance) {
  run_overload(300ms, kSelf - 1);
  EXPECT_FALSE(allowances_["east"].is_limited());
  run_overload(100ms, kSelf - 1, kLimited);
  EXPECT_EQ(allowances_["east"], kLimited);
}

TEST_F(AudioLimitExchangeTest, LimitEndsWithTheReportsAndTheExchangeThenIdles) {
  run_overload(100ms, kSelf - 1, kLimited);
  for (int poll_count = 0; poll_count < 50 && now_ != kNever; ++poll_count) now_ = exchange_.poll(now_);
  EXPECT_FALSE(allowances_["east"].is_limited());
  EXPECT_EQ(now_, kNever);
}

}  // namespace
}  // namespace wovenline
