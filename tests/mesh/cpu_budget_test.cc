#include "relay/cpu_budget.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr Duration kInterval = 50ms;
constexpr int kRankCount = 20;

// A worker as a fluid queue, with flows of equal cost.
class CpuBudgetTest : public testing::Test {
 protected:
  // offered_load is the load with every flow carried.
  void run_for(Duration duration, double offered_load) {
    for (const Instant end_time = now + duration; now < end_time; now += kInterval) {
      carried_count = 0;
      for (int rank = 1; rank <= sending_count; ++rank) {
        for (const Layer layer : layers) carried_count += budget.admit_packet(make_priority(layer, rank), rank) ? 1 : 0;
      }
      const double demand = offered_load * carried_count / (kRankCount * layers.size());
      queue_delay = std::max(queue_delay + from_seconds(to_seconds(kInterval) * (1 - 1 / demand)), 0us);
      max_queue_delay = std::max(max_queue_delay, queue_delay);
      const double load = queue_delay > 0us ? 1 : demand;
      const Priority previous_limit = budget.get_limit();
      budget.record_load(now, {kInterval, from_seconds(to_seconds(kInterval) * load), load, queue_delay,
                               static_cast<uint64_t>(carried_count)});
      cut_count += budget.get_limit() < previous_limit ? 1 : 0;
    }
  }

  // One sample of a saturated worker, whose queue does not follow its limit.
  void record_backlog(Duration delay, uint64_t dropped_count = 0) {
    now += kInterval;
    for (int rank = 1; rank <= kRankCount; ++rank) budget.admit_packet(rank, rank);
    budget.record_load(now, {kInterval, kInterval, 1, delay, kRankCount, dropped_count});
  }

  int count_carried_calls() const {
    int call_count = 0;
    for (int rank = 1; rank <= kRankCount; ++rank) call_count += rank < budget.get_limit(rank) ? 1 : 0;
    return call_count;
  }

  CpuBudget budget;
  std::vector<Layer> layers{Layer::kAudio};
  Instant now;
  Duration queue_delay{};
  Duration max_queue_delay{};
  int sending_count = kRankCount;
  int carried_count = 0;
  int cut_count = 0;
};

TEST_F(CpuBudgetTest, ShedsTheExcessOfAudioAndRestoresItWithTheCpu) {
  run_for(1s, 0.5);
  run_for(10s, 2);
  EXPECT_GE(carried_count, 0.4 * kRankCount);
  EXPECT_LE(carried_count, 0.5 * kRankCount);
  EXPECT_LT(max_queue_delay, 150ms);
  EXPECT_TRUE(budget.is_overloaded(now));
  EXPECT_EQ(budget.get_load(), 1);
  run_for(1500ms, 0.5);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
  run_for(2s, 0.5);
  EXPECT_FALSE(budget.is_overloaded(now));
}

TEST_F(CpuBudgetTest, ShedsAFurtherExcessDuringAShortageBeforeTheQueuePasses100Milliseconds) {
  run_for(1s, 0.5);
  run_for(3s, 1.2);
  const int previous_count = count_carried_calls();
  // An excess of 30%.
  for (Duration delay = 25ms; delay <= 100ms; delay += 15ms) record_backlog(delay);
  EXPECT_LT(count_carried_calls(), 0.7 * previous_count);
  EXPECT_GT(count_carried_calls(), 0.4 * previous_count);
}

TEST_F(CpuBudgetTest, PairsAudioForASecondBeforeItShedsCallsForAShortStandingQueue) {
  run_for(3s, 0.5);
  for (int index = 0; index < 20; ++index) record_backlog(85ms);
  EXPECT_TRUE(budget.has_audio_shortage());
  EXPECT_EQ(count_carried_calls(), kRankCount);
  for (int index = 0; index < 10; ++index) record_backlog(85ms);
  EXPECT_LT(count_carried_calls(), kRankCount);
}

TEST_F(CpuBudgetTest, ShedsForAFullSocketThatDropsInEverySecondSample) {
  run_for(1s, 0.5);
  run_for(3s, 1.2);
  const int previous_count = count_carried_calls();
  for (int index = 0; index < 4; ++index) record_backlog(70ms, index % 2 == 0 ? kRankCount : 0);
  EXPECT_LE(count_carried_calls(), 0.75 * previous_count);
}

TEST_F(CpuBudgetTest, RepeatsACutOnlyAfterThePeersOfItsCallersHaveStopped) {
  run_for(1s, 0.5);
  for (Duration delay = 25ms; delay <= 300ms; delay += 25ms) record_backlog(delay);
  // The cut has deepened while the queue grew, and is pending for 350 ms and two queue delays after that.
  for (int index = 0; index < 14; ++index) record_backlog(300ms);
  EXPECT_GE(count_carried_calls(), 4);
  for (int index = 0; index < 8; ++index) record_backlog(300ms);
  EXPECT_LE(count_carried_calls(), 2);
}

TEST_F(CpuBudgetTest, BusyWorkerHasTheBudgetForAFailoverUnlessItsQueueIsLong) {
  const auto count_copies = [&] {
    int copy_count = 0;
    for (RecoveryBudget recovery = budget.recovery; recovery.try_spend(now, CpuWork::kCopy);) ++copy_count;
    return copy_count;
  };
  run_for(3s, 0.99);
  EXPECT_GE(count_copies() * get_cpu_cost(CpuWork::kCopy), 45ms);
  budget.record_socket_delay(now, 60ms);
  record_backlog(60ms);
  EXPECT_LE(count_copies() * get_cpu_cost(CpuWork::kCopy), 15ms);
}

TEST_F(CpuBudgetTest, StaysSaturatedWhileRestoredCallsHaveNotResumed) {
  run_for(2s, 0.5);
  run_for(2s, 2);
  sending_count = kRankCount / 2;
  run_for(8s, 0.5);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
  EXPECT_EQ(budget.get_load(), 1);
  sending_count = kRankCount;
  run_for(1s, 0.5);
  EXPECT_LE(budget.get_load(), 0.5);
}

TEST_F(CpuBudgetTest, EndsAShortageThatFollowedTheLongSamplesOfThrottling) {
  for (int index = 0; index < 40; ++index, now += 2 * kInterval) {
    for (int count = 0; count < 2 * kRankCount; ++count) budget.admit_packet(count / 2 + 1, count / 2 + 1);
    budget.record_load(now, {2 * kInterval, kInterval, 1, 0ms, 2ULL * kRankCount});
  }
  run_for(2s, 2);
  EXPECT_TRUE(budget.has_audio_shortage());
  run_for(4s, 0.5);
  EXPECT_FALSE(budget.has_audio_shortage());
}

TEST_F(CpuBudgetTest, StopsCopiesAndVideoBeforeAnyAudio) {
  layers = {Layer::kAudio, Layer::kVideo0, Layer::kVideo1};
  run_for(1s, 0.5);
  EXPECT_TRUE(budget.allows_copies(now));
  run_for(5s, 2);
  EXPECT_EQ(get_priority_layer(budget.get_limit()), Layer::kVideo0);
  EXPECT_FALSE(budget.allows_copies(now));
}

TEST_F(CpuBudgetTest, ShedsNothingForTheQueueOfAStall) {
  run_for(1s, 0.7);
  queue_delay = 300ms;
  run_for(2s, 0.7);
  EXPECT_EQ(cut_count, 0);
}

TEST_F(CpuBudgetTest, ShedsCallsForConsecutiveStallsOnlyOnceTheyLast) {
  run_for(2s, 0.2);
  for (int count = 1; count <= 6; ++count) {
    now += 62ms;
    for (int rank = 1; rank <= kRankCount; ++rank) budget.admit_packet(rank, rank);
    budget.record_load(now, {62ms, 1ms, 1, count * 40ms, kRankCount / 2});
    EXPECT_EQ(budget.get_limit() < kAllAudioLimit, count == 6) << "stall " << count;
  }
}

TEST_F(CpuBudgetTest, ShedsNothingForTheExtraTrafficThatArrivedDuringALongStall) {
  run_for(1s, 0.6);
  queue_delay = 900ms;
  run_for(500ms, 1.3);
  run_for(2s, 0.4);
  EXPECT_EQ(cut_count, 0);
}

TEST_F(CpuBudgetTest, ShedsNoCallForTheRecoveryTrafficAfterAPause) {
  run_for(1s, 0.6);
  budget.record_load(now += 1s, {1s, 10ms, 0.95});
  run_for(1s, 1.5);
  EXPECT_EQ(cut_count, 0);
  run_for(1s, 1.5);
  EXPECT_GT(cut_count, 0);
}

TEST_F(CpuBudgetTest, ShedsCallsForExtraTrafficOnlyIfItOutlastsABurst) {
  run_for(2s, 0.7);
  sending_count = 3 * kRankCount;
  run_for(400ms, 0.7);
  EXPECT_EQ(cut_count, 0);
  run_for(400ms, 0.7);
  EXPECT_GT(cut_count, 0);
}

TEST_F(CpuBudgetTest, ShedsWhenASmallSocketBufferOverflows) {
  for (int index = 0; index < 5; ++index, now += kInterval) {
    for (Priority rank = 1; rank <= kRankCount; ++rank) budget.admit_packet(rank, rank);
    budget.record_load(now, {kInterval, kInterval, 1, 2ms, kRankCount, kRankCount});
  }
  EXPECT_LE(budget.get_limit(), kRankCount / 2);
}

TEST_F(CpuBudgetTest, ShedsNoCallForAFloodOfOtherDatagrams) {
  for (int index = 0; index < 100; ++index, now += kInterval) {
    for (Priority rank = 1; rank <= kRankCount; ++rank) budget.admit_packet(rank, rank);
    budget.record_load(now, {kInterval, kInterval, 1, 60ms, 10'000, 2000});
  }
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
}

TEST_F(CpuBudgetTest, ShedsCallsWhileAllTheirPacketsExpire) {
  run_for(1s, 0.5);
  for (int index = 0; index < 20; ++index, now += kInterval) {
    for (int count = 0; count < kRankCount; ++count) budget.record_expired_packet();
    budget.record_load(now, {kInterval, kInterval, 1, 450ms, kRankCount});
  }
  EXPECT_LE(budget.get_limit(), 0.7 * kRankCount);
}

TEST_F(CpuBudgetTest, InvitesCallersAtARateThatFollowsItsSpareCpu) {
  const auto count_invitations = [&](double load) {
    run_for(3s, load);
    int count = 0;
    for (const Instant end_time = now + 1s; now < end_time; now += 1ms) count += budget.try_invite_caller(now) ? 1 : 0;
    return count;
  };
  const int busy_count = count_invitations(0.6);
  EXPECT_GT(busy_count, 0);
  EXPECT_NEAR(count_invitations(0.1), 2 * busy_count, 0.1 * busy_count);
  EXPECT_EQ(count_invitations(0.8), 0);
}

// The CPU time that work gets in one second of constant demand, after the burst.
double measure_spent_cores(RecoveryBudget budget, CpuWork work) {
  CpuTime spent_time{};
  for (Instant now; now < Instant{2s}; now += 1ms) {
    while (budget.try_spend(now, work)) spent_time += now >= Instant{1s} ? get_cpu_cost(work) : CpuTime{};
  }
  return spent_time / 1s;
}

TEST(RecoveryBudget, FollowsTheSpareShareOfTheCpuThatTheWorkerGets) {
  RecoveryBudget budget;
  budget.set_capacity(0.1, 0.5);
  EXPECT_NEAR(measure_spent_cores(budget, CpuWork::kHandshake), 0.03, 0.001);
  budget.set_capacity(0.1, 1);
  EXPECT_NEAR(measure_spent_cores(budget, CpuWork::kHandshake), 0.005, 0.001);
}

TEST(RecoveryBudget, CopiesLeaveRoomForHandshakesAndBothForDetours) {
  RecoveryBudget budget;
  budget.set_capacity(1, 0.5);
  while (budget.try_spend({}, CpuWork::kCopy)) continue;
  EXPECT_TRUE(budget.has_budget({}, CpuWork::kHandshake));
  while (budget.try_spend({}, CpuWork::kHandshake)) continue;
  EXPECT_TRUE(budget.has_budget({}, CpuWork::kDetour));
}

// A datagram arrives every 10 ms and takes 1 ms of CPU, which the worker gets after run_queue_delay.
LoadSample measure_load(Duration run_queue_delay) {
  Instant now;
  LoadMeter meter(now, kDefaultReceiveBatchDelay);
  for (Instant arrival_time{10ms}; arrival_time <= Instant{1s}; arrival_time += 10ms) {
    meter.begin_wait(now, kNever);
    now = arrival_time + run_queue_delay;
    meter.begin_pass(now);
    meter.record_arrival(now, arrival_time);
    meter.end_pass(now += 1ms, 1);
  }
  return meter.take_sample(now, 100ms, 0);
}

TEST(LoadMeter, CountsTheTimeInWhichWorkWaitsForACpu) {
  EXPECT_NEAR(measure_load(0ms).load, 0.1, 0.02);
  EXPECT_NEAR(measure_load(8ms).load, 0.9, 0.03);
  EXPECT_EQ(measure_load(8ms).queue_delay, 8ms);
}

// A cgroup stops a worker that has used its quota until the period ends, also while the worker sleeps.
TEST(LoadMeter, CountsTheThrottledPartOfACgroupPeriod) {
  Instant now;
  LoadMeter meter(now, kDefaultReceiveBatchDelay);
  for (int index = 0; index < 40; ++index) {
    const Instant arrival_time = meter.begin_wait(now, now + 500us).end_time;
    now = index == 39 ? Instant{100ms} : arrival_time;
    meter.begin_pass(now);
    meter.record_arrival(now, arrival_time);
    meter.end_pass(now += 500us, 1);
  }
  const LoadSample sample = meter.take_sample(now, 20ms, 0);
  EXPECT_NEAR(sample.load, 0.8, 0.01);
  EXPECT_EQ(sample.queue_delay, 0ms);
}

}  // namespace
}  // namespace wovenline
