#include "relay/cpu_budget.h"

#include <gtest/gtest.h>

#include <deque>

#include "wire/caller_cost.h"

namespace wovenline {
namespace {

constexpr Duration kInterval = 50ms;
constexpr Duration kStep = 5ms;
constexpr int kCallCount = 20;
// The demand if each flow sends one packet per kStep.
constexpr double kCoresPerRound = 0.25;
// The time until a sender follows a new limit.
constexpr Duration kNoticeDelay = 100ms;

// A worker with a socket queue. All its flows cost the same.
class CpuBudgetTest : public testing::Test {
 protected:
  struct QueuedPacket {
    Instant arrival_time;
    Priority priority;
    CallId call_id;
    CpuTime cost;
  };

  // offered_cores is the demand with every flow carried, in single packets.
  void run_for(Duration duration, double offered_cores) {
    for (const Instant end_time = now + duration; now < end_time;) {
      queue_packets(offered_cores);
      read_packets();
      if (sample.interval >= kInterval) finish_sample();
    }
  }

  void stall_for(Duration duration, double offered_cores) {
    for (const Instant end_time = now + duration; now < end_time;) queue_packets(offered_cores);
    runnable_time += duration;
  }

  void queue_packets(double offered_cores) {
    for (due_cores += offered_cores; due_cores > kCoresPerRound / 2; due_cores -= kCoresPerRound) queue_round();
    now += kStep;
    sample.interval += kStep;
  }

  void queue_round() {
    const double cost_share = budget.has_audio_shortage() ? paired_cost_share : 1;
    const CpuTime cost = kStep * kCoresPerRound * cost_share / (kCallCount * layers.size());
    for (int call = 1; call <= kCallCount; ++call) {
      for (const Layer layer : layers) {
        const Priority priority = make_priority(layer, call);
        if (priority < budget.get_limit(call)) allowed_times[priority] = now;
        if (now - allowed_times[priority] > kNoticeDelay) continue;
        if (socket.size() < socket_capacity) {
          socket.push_back({now, priority, static_cast<CallId>(call), cost});
        } else {
          ++sample.dropped_count;
          ++lost_counts[priority];
        }
      }
    }
  }

  void read_packets() {
    credit = std::min(credit, CpuTime{}) + supply_cores * kStep;
    for (; !socket.empty() && credit > CpuTime{}; socket.pop_front()) {
      const QueuedPacket& packet = socket.front();
      queue_delay = now - kStep - packet.arrival_time;
      max_queue_delay = std::max(max_queue_delay, queue_delay);
      min_sample_delay = std::min(min_sample_delay, queue_delay);
      budget.record_socket_delay(now, queue_delay);
      const bool has_expired = queue_delay >= kDeliveryDeadline;
      if (has_expired) budget.record_expired_packet();
      const bool is_carried = !has_expired && budget.admit_packet(packet.priority, packet.call_id);
      if (!is_carried) ++lost_counts[packet.priority];
      const CpuTime cost = packet.cost * (is_carried ? 1 : 0.4);
      credit -= cost;
      cpu_time += cost;
      runnable_time += cost / supply_cores;
      sample.received_count += datagrams_per_packet;
    }
  }

  void finish_sample() {
    sample.cpu_time = std::chrono::round<Duration>(cpu_time);
    sample.work = std::exchange(cpu_time, {}) * counted_share;
    sample.load = std::min(std::exchange(runnable_time, {}) / sample.interval, 1.0);
    sample.queue_delay = std::min(std::exchange(min_sample_delay, Duration::max()), queue_delay);
    sample.queue_growth = queue_delay - std::exchange(sampled_delay, queue_delay);
    const SupplyProbing probing = budget.get_pacing().probing;
    if (probing >= (++sample_count % 10 == 0 ? SupplyProbing::kPeriodic : SupplyProbing::kImmediate)) {
      sample.is_probe = true;
      sample.load = 1;
      sample.cpu_time = std::chrono::round<Duration>(supply_cores * sample.interval);
    } else if (is_quota_hidden && socket.empty()) {
      sample.load = CpuTime(sample.cpu_time) / sample.interval;
    }
    const Priority previous_limit = budget.get_limit();
    budget.record_load(now, std::exchange(sample, {}));
    cut_count += budget.get_limit() < std::min(previous_limit, kAllAudioLimit) ? 1 : 0;
  }

  // Samples of a saturated worker, whose queue does not follow its limit.
  void record_backlog(Duration delay, int count) {
    for (int index = 0; index < count; ++index) {
      for (int call = 1; call <= kCallCount; ++call) budget.admit_packet(call, call);
      budget.record_load(now += kInterval, {kInterval, kInterval, 1, delay, kCallCount});
    }
  }

  int count_carried_calls() const {
    int call_count = 0;
    for (int call = 1; call <= kCallCount; ++call) call_count += call < budget.get_limit(call) ? 1 : 0;
    return call_count;
  }

  // The host and the workload.
  double supply_cores = 1;
  // As with a hypervisor's quota, the worker waits for a CPU only once it has used all of supply_cores.
  bool is_quota_hidden = false;
  // The work by the costs of cpu_work.h, over the CPU time.
  double counted_share = 1;
  double paired_cost_share = 0.6;
  size_t socket_capacity = SIZE_MAX;
  uint64_t datagrams_per_packet = 1;
  std::vector<Layer> layers{Layer::kAudio};

  // The results. cut_count is that of the cuts which shed calls.
  Duration queue_delay{};
  Duration max_queue_delay{};
  std::map<Priority, int> lost_counts;
  int cut_count = 0;

  CpuBudget budget;
  Instant now;
  std::deque<QueuedPacket> socket;
  std::map<Priority, Instant> allowed_times;
  LoadSample sample;
  int sample_count = 0;
  double due_cores = 0;
  CpuTime credit{};
  CpuTime cpu_time{};
  CpuTime runnable_time{};
  Duration min_sample_delay = Duration::max();
  Duration sampled_delay{};
};

TEST_F(CpuBudgetTest, ShedsTheExcessOfAudioAndRestoresItWithTheCpu) {
  run_for(1s, 0.5);
  // Half of the audio fits, or five sixths in pairs.
  supply_cores = 0.25;
  run_for(10s, 0.5);
  EXPECT_GE(count_carried_calls(), 0.7 * kCallCount);
  EXPECT_LE(count_carried_calls(), 0.84 * kCallCount);
  EXPECT_LT(max_queue_delay, 150ms);
  EXPECT_TRUE(budget.is_overloaded(now));
  EXPECT_EQ(budget.get_load(), 1);
  supply_cores = 1;
  run_for(1500ms, 0.5);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
  run_for(2s, 0.5);
  EXPECT_FALSE(budget.is_overloaded(now));
}

TEST_F(CpuBudgetTest, KeepsOneLimitBelowAHiddenQuota) {
  is_quota_hidden = true;
  run_for(1s, 0.5);
  supply_cores = 0.2;
  run_for(4s, 0.5);
  cut_count = 0;
  max_queue_delay = {};
  run_for(30s, 0.5);
  EXPECT_EQ(cut_count, 0);
  EXPECT_LT(max_queue_delay, kMinBacklogDelay);
  EXPECT_GE(count_carried_calls(), 11);
  supply_cores = 1;
  run_for(1s, 0.5);
  EXPECT_EQ(count_carried_calls(), kCallCount);
}

class CpuBudgetWithWrongCostsTest : public CpuBudgetTest,
                                    public testing::WithParamInterface<std::tuple<double, double>> {};

TEST_P(CpuBudgetWithWrongCostsTest, SettlesAtTheCallsThatFit) {
  std::tie(counted_share, paired_cost_share) = GetParam();
  run_for(2s, 0.5);
  supply_cores = 0.7 * 0.5 * paired_cost_share;
  run_for(8s, 0.5);
  EXPECT_GE(count_carried_calls(), 12);
  EXPECT_LE(count_carried_calls(), 14);
  EXPECT_LT(queue_delay, kMinBacklogDelay);
  EXPECT_LT(max_queue_delay, kDeliveryDeadline);
}

INSTANTIATE_TEST_SUITE_P(Shares, CpuBudgetWithWrongCostsTest,
                         testing::Combine(testing::Values(0.3, 3.0), testing::Values(0.5, 1.0)));

TEST_F(CpuBudgetTest, ShedsAFurtherExcessDuringAShortageBeforeTheQueuePasses100Milliseconds) {
  run_for(1s, 0.5);
  supply_cores = 0.25;
  run_for(3s, 0.5);
  const int previous_count = count_carried_calls();
  max_queue_delay = {};
  // An excess of 30%.
  supply_cores *= 0.9 * 0.7;
  run_for(500ms, 0.5);
  EXPECT_LE(max_queue_delay, 100ms);
  EXPECT_LT(count_carried_calls(), 0.7 * previous_count);
  EXPECT_GT(count_carried_calls(), 0.4 * previous_count);
}

TEST_F(CpuBudgetTest, PairsAudioAndShedsNoCallIfThatFits) {
  run_for(3s, 0.5);
  supply_cores = 0.35;
  run_for(10s, 0.5);
  EXPECT_TRUE(budget.has_audio_shortage());
  EXPECT_EQ(budget.get_load(), 1);
  EXPECT_TRUE(lost_counts.empty());
}

TEST_F(CpuBudgetTest, PairsAudioForASecondBeforeItShedsCallsForAShortStandingQueue) {
  run_for(3s, 0.5);
  record_backlog(85ms, 20);
  EXPECT_TRUE(budget.has_audio_shortage());
  EXPECT_EQ(count_carried_calls(), kCallCount);
  record_backlog(85ms, 10);
  EXPECT_LT(count_carried_calls(), kCallCount);
}

TEST_F(CpuBudgetTest, RepeatsACutWhileALongQueueStands) {
  run_for(1s, 0.5);
  record_backlog(300ms, 30);
  const int previous_count = count_carried_calls();
  EXPECT_LT(previous_count, kCallCount);
  record_backlog(300ms, 22);
  // Two cuts of a tenth each.
  EXPECT_NEAR(count_carried_calls(), 0.81 * previous_count, 1);
}

// Admission refuses calls at a load of 1.
TEST_F(CpuBudgetTest, StaysSaturatedUntilRestoredCallsHaveResumed) {
  run_for(1s, 0.5);
  supply_cores = 0.15;
  run_for(3s, 0.5);
  ASSERT_LT(count_carried_calls(), kCallCount);
  supply_cores = 1;
  for (int index = 0; index < 60 && count_carried_calls() < kCallCount; ++index) run_for(kInterval, 0.5);
  ASSERT_EQ(count_carried_calls(), kCallCount);
  // A round trip to the senders, by way of their peers' reports.
  for (int index = 0; index < 14; ++index) {
    ASSERT_EQ(budget.get_load(), 1) << "sample " << index;
    run_for(kInterval, 0.5);
  }
  run_for(3s, 0.5);
  EXPECT_LE(budget.get_load(), 0.6);
}

TEST_F(CpuBudgetTest, DoesNotRepeatACutWhileItsSendersStop) {
  run_for(1s, 0.5);
  supply_cores = 0.2;
  for (int index = 0; index < 60; ++index) {
    run_for(kInterval, 0.5);
    ASSERT_GE(count_carried_calls(), 10) << "sample " << index;
  }
  EXPECT_FALSE(lost_counts.contains(1));
}

TEST_F(CpuBudgetTest, BusyWorkerHasTheBudgetForAFailoverUnlessItsQueueIsLong) {
  const auto count_copies = [&] {
    int copy_count = 0;
    for (RecoveryBudget recovery = budget.recovery; recovery.try_spend(now, CpuWork::kCopy);) ++copy_count;
    return copy_count;
  };
  run_for(3s, 0.99);
  EXPECT_GE(count_copies() * get_cpu_cost(CpuWork::kCopy), 45ms);
  stall_for(60ms, 0.99);
  run_for(kInterval, 0.99);
  EXPECT_LE(count_copies() * get_cpu_cost(CpuWork::kCopy), 15ms);
}

TEST_F(CpuBudgetTest, EndsAShortageThatFollowedTheLongSamplesOfThrottling) {
  for (int index = 0; index < 40; ++index) {
    stall_for(70ms, 0.5);
    run_for(30ms, 0.5);
  }
  EXPECT_TRUE(budget.has_audio_shortage());
  EXPECT_GE(count_carried_calls(), 0.7 * kCallCount);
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
  EXPECT_GE(lost_counts.begin()->first, kAllAudioLimit);
}

TEST_F(CpuBudgetTest, ShedsNothingForTheQueueOfAStall) {
  run_for(1s, 0.7);
  stall_for(300ms, 0.7);
  run_for(2s, 0.7);
  EXPECT_EQ(cut_count, 0);
  EXPECT_TRUE(lost_counts.empty());
}

TEST_F(CpuBudgetTest, ShedsCallsForConsecutiveStallsOnlyOnceTheyLast) {
  run_for(2s, 0.2);
  for (int count = 1; count <= 6; ++count) {
    now += 62ms;
    for (int call = 1; call <= kCallCount; ++call) budget.admit_packet(call, call);
    budget.record_load(now, {62ms, 1ms, 1, count * 40ms, kCallCount / 2});
    EXPECT_EQ(budget.get_limit() < kAllAudioLimit, count == 6) << "stall " << count;
  }
}

TEST_F(CpuBudgetTest, ShedsNothingForTheExtraTrafficThatArrivedDuringALongStall) {
  run_for(1s, 0.6);
  stall_for(900ms, 0.6);
  run_for(500ms, 1.3);
  run_for(2s, 0.4);
  EXPECT_EQ(cut_count, 0);
}

TEST_F(CpuBudgetTest, ShedsNoCallForTheRecoveryTrafficAfterAPause) {
  run_for(1s, 0.6);
  budget.record_load(now += 1s, {1s, 10ms, 0.95});
  run_for(1s, 1.5);
  EXPECT_EQ(cut_count, 0);
  run_for(1s, 1.5 / paired_cost_share);
  EXPECT_GT(cut_count, 0);
}

TEST_F(CpuBudgetTest, ShedsCallsForExtraTrafficOnlyIfItOutlastsABurst) {
  run_for(2s, 0.7);
  run_for(400ms, 2.1);
  EXPECT_EQ(cut_count, 0);
  run_for(2s, 2.1);
  EXPECT_GT(cut_count, 0);
  EXPECT_LT(max_queue_delay, kDeliveryDeadline);
}

TEST_F(CpuBudgetTest, ShedsWhenASmallSocketBufferOverflows) {
  socket_capacity = 4ULL * kCallCount;
  run_for(1s, 0.5);
  supply_cores = 0.15;
  run_for(5 * kInterval, 0.5);
  EXPECT_LE(count_carried_calls(), kCallCount / 2);
  run_for(3s, 0.5);
  lost_counts.clear();
  run_for(3s, 0.5);
  EXPECT_TRUE(lost_counts.empty());
  EXPECT_GE(count_carried_calls(), 0.4 * kCallCount);
}

TEST_F(CpuBudgetTest, ShedsNoCallForAFloodOfOtherDatagrams) {
  datagrams_per_packet = 500;
  socket_capacity = 120ULL * kCallCount;
  run_for(5s, 2.5);
  EXPECT_EQ(cut_count, 0);
}

TEST_F(CpuBudgetTest, ShedsCallsWhileAllTheirPacketsExpire) {
  run_for(1s, 0.5);
  stall_for(450ms, 0.5);
  supply_cores = 0.15;
  run_for(1s, 0.5);
  EXPECT_LE(count_carried_calls(), 0.7 * kCallCount);
}

// Each count also shows that the reservations of the previous one have expired.
TEST_F(CpuBudgetTest, InvitesAtOnceAsManyCallersAsFitItsSpareCpu) {
  const auto count_invitations = [&](double load) {
    run_for(6s, load);
    int count = 0;
    while (count < 10'000 && budget.try_invite_caller(now)) ++count;
    return count;
  };
  const double caller_cores = CpuTime(estimate_caller_cost({}, {})) / 1s;
  for (const double load : {0.6, 0.1, 0.4}) {
    const double expected_cores = 0.7 - load;
    EXPECT_NEAR(count_invitations(load) * caller_cores, expected_cores, 0.05 * expected_cores) << "load " << load;
  }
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
