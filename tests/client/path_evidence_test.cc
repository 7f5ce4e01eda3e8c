// The observations from which a caller decides that a relay does not carry its call.
#include <gmock/gmock.h>

#include "client/paths/echo_monitor.h"
#include "client/paths/link_meter.h"
#include "client/paths/receipt_table.h"
#include "client/paths/route_table.h"
#include "wire/peer_report.h"

namespace wovenline {
namespace {

TEST(EchoMonitorTest, TwoAnswersWithoutAnEchoMarkABlackHoleUntilItForwards) {
  EchoMonitor monitor;
  monitor.start_check(7);
  EXPECT_TRUE(monitor.record_answer(7));
  EXPECT_FALSE(monitor.is_black_hole());
  EXPECT_FALSE(monitor.record_answer(8));
  EXPECT_TRUE(monitor.is_black_hole());
  monitor.record_forwarding(Instant{1s});
  EXPECT_FALSE(monitor.is_black_hole());
  EXPECT_FALSE(monitor.is_checking());
}

TEST(EchoMonitorTest, AnswersToHeartbeatsWithoutAProbeAndRepeatedAnswersDoNotCount) {
  EchoMonitor monitor;
  monitor.record_answer(5);
  monitor.start_check(7);
  for (const uint32_t sequence : {0, 6}) monitor.record_answer(sequence);
  EXPECT_FALSE(monitor.is_echo_missing());
  monitor.record_answer(7);
  monitor.record_answer(7);
  EXPECT_FALSE(monitor.is_black_hole());
}

// The sender's RouteTable, and the ReceiptTable of its peer. All pairs have egress 9.
class PairEvidenceTest : public testing::Test {
 protected:
  static constexpr RelayId kEgress = 9;
  struct Outcome {
    RelayId ingress;
    bool is_delivered = true;
    // Empty if the egress removes the body.
    std::optional<Duration> delay = 100ms;
  };

  void send_audio(int packet_count, const std::vector<Outcome>& outcomes) {
    for (int index = 0; index < packet_count; ++index) {
      now_ += 20ms;
      ++sequence_;
      for (const auto& [ingress, is_delivered, delay] : outcomes) {
        routes_.find_or_add_row(ingress, kEgress).record_sent_audio(now_, sequence_);
        if (is_delivered) receipts_.record_arrival(now_, {.route = {ingress, kEgress}}, sequence_, delay);
      }
    }
  }
  ReceiptList list_receipts() const { return receipts_.list_receipts(now_, sequence_, 1); }
  bool is_valid(RelayId ingress) {
    routes_.record_receiver_report(now_, list_receipts());
    return routes_.find_or_add_row(ingress, kEgress).validator.is_valid();
  }

  Instant now_{100s};
  uint16_t sequence_ = 65'500;
  RouteTable routes_;
  ReceiptTable receipts_;
};

TEST_F(PairEvidenceTest, PairWhoseAudioArrivesOnlyThroughAnotherIsInDoubtUntilItCatchesUp) {
  send_audio(40, {{1}});
  EXPECT_TRUE(is_valid(1));
  send_audio(10, {{1, false}, {2}});
  EXPECT_FALSE(is_valid(1));
  EXPECT_TRUE(is_valid(2));
  send_audio(10, {{1}, {2}});
  EXPECT_TRUE(is_valid(1));
}

TEST_F(PairEvidenceTest, FasterDuplicatesAreNoEvidenceAgainstAPair) {
  send_audio(40, {{1}});
  send_audio(40, {{2, true, 50ms}, {1, true, std::nullopt}});
  EXPECT_TRUE(is_valid(1));
}

TEST_F(PairEvidenceTest, RemovedDuplicatesDoNotValidateALatePair) {
  send_audio(1, {{1, true, 410ms}});
  send_audio(40, {{2}, {1, true, std::nullopt}});
  EXPECT_FALSE(is_valid(1));
}

TEST_F(PairEvidenceTest, LossIsNoticedAfterARoundTripOfASecond) {
  send_audio(40, {{1}});
  ASSERT_TRUE(is_valid(1));
  send_audio(12, {{1, false}});
  const ReceiptList receipts = list_receipts();
  send_audio(50, {{1, false}});
  routes_.record_receiver_report(now_, receipts);
  EXPECT_EQ(routes_.find_or_add_row(1, kEgress).validator.get_state(), PathState::kSuspect);
}

TEST_F(PairEvidenceTest, ReportListsThePrimaryAndTheFastestOfManyPairs) {
  std::vector<Outcome> outcomes;
  for (RelayId ingress = 1; ingress <= 8; ++ingress) outcomes.push_back({ingress, true, 300ms - ingress * 10ms});
  send_audio(40, outcomes);
  std::vector<RelayId> ingresses;
  for (const PairReceipt& receipt : list_receipts()) ingresses.push_back(receipt.ingress);
  EXPECT_EQ(ingresses, (std::vector<RelayId>{1, 8, 7, 6, 5}));
}

class LinkMeterTest : public testing::Test {
 protected:
  // Each direction has 10 datagrams every 100 ms, of which the second loses lost_count.
  void run_link(Duration duration, Duration round_trip_time, bool is_interrupted, uint64_t lost_count = 0) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      counts_[0] = {counts_[0].total + 10, counts_[0].delivered + 10};
      counts_[1] = {counts_[1].total + 10, counts_[1].delivered + 10 - lost_count};
      meter_.add_sample(now_, round_trip_time, counts_, is_interrupted);
    }
  }

  Instant now_{100s};
  std::array<DatagramCounts, 2> counts_;
  LinkMeter meter_;
};

TEST_F(LinkMeterTest, LongPathHasNoQueueAndTheWorseDirectionGivesTheLoss) {
  run_link(5s, 250ms, false, 3);
  EXPECT_EQ(meter_.get_queue_delay(), 0ms);
  EXPECT_NEAR(meter_.get_estimate().loss_fraction, 0.3, 0.03);
}

TEST_F(LinkMeterTest, DelayThatLastsTwentySecondsIsALongerPath) {
  run_link(5s, 40ms, false);
  run_link(9s, 200ms, true);
  EXPECT_EQ(meter_.get_queue_delay(), 160ms);
  run_link(11s, 200ms, true);
  EXPECT_EQ(meter_.get_queue_start_time(), kNever);
}

TEST_F(LinkMeterTest, DelayWithWhichTheCallIsWholeIsNoQueue) {
  run_link(5s, 40ms, false);
  run_link(2s, 120ms, false);
  run_link(1s, 120ms, true);
  EXPECT_EQ(meter_.get_queue_delay(), 0ms);
}

TEST(AudioWindowTest, TracksMissingPacketsAcrossTheWrapOfSequenceNumbers) {
  AudioWindow window{.newest_sequence = 65'534};
  EXPECT_TRUE(window.advance_to(1));
  EXPECT_FALSE(window.advance_to(0));
  window.mark_received(0);
  EXPECT_FALSE(window.is_missing(65'534));
  EXPECT_TRUE(window.is_missing(65'535));
  EXPECT_FALSE(window.is_missing(0));
  EXPECT_TRUE(window.is_missing(1));
  EXPECT_TRUE(window.is_missing(2));
  EXPECT_TRUE(window.advance_to(1000));
  EXPECT_EQ(window.missing_mask, UINT32_MAX);
}

}  // namespace
}  // namespace wovenline
