// Seeded faults against the call records and the event stream. RecordModel checks each record as it is written.
#include "record_model.h"

#include "support/expected_failure.h"

namespace wovenline {
namespace {

constexpr uint64_t kSeedCount = 40;

Instant draw_end_time(RecordModel& model) { return model.now + static_cast<int>(1 + model.random.draw_below(25)) * 1s; }

void inject_node_fault(RecordModel& model, size_t index) {
  RecordModel::Node& node = model.nodes[index];
  switch (model.random.draw_below(9)) {
    case 0:
      return model.stop_node(index, false);
    case 1:
      return model.stop_node(index, true);
    case 2:
      return model.erase_disk(index);
    case 3:
      return model.reload_ledger(index);
    case 4:
      node.stall_end_time = draw_end_time(model);
      return;
    case 5:
      node.lag_end_time = draw_end_time(model);
      return;
    case 6:
      node.isolation_end_time = node.lag_end_time = draw_end_time(model);
      for (auto& [id, relay] : model.relays) relay.cut_end_times[index] = node.lag_end_time;
      return;
    default:
      model.relays[1 + model.random.draw_below(RecordModel::kRelayCount)].cut_end_times[index] = draw_end_time(model);
  }
}

void inject_relay_fault(RecordModel& model) {
  const RelayId id = 1 + model.random.draw_below(RecordModel::kRelayCount);
  if (model.random.draw_below(2) == 0) return model.crash_relay(id);
  model.relays[id].cut_end_times.fill(draw_end_time(model));
}

// The nodes before first_faulty_index have no fault.
void run_faults(RecordModel& model, size_t first_faulty_index, bool has_relay_faults) {
  for (int step = 0; step < 12; ++step) {
    model.run_for(static_cast<int>(1 + model.random.draw_below(24)) * RecordModel::kStep);
    model.is_reader_present = model.random.draw_below(3) != 0;
    if (model.random.draw_below(2) == 0) {
      for (size_t index = 0; index < RecordModel::kNodeCount; ++index) model.start_node(index);
      for (RelayId id = 1; id <= RecordModel::kRelayCount; ++id) model.start_relay(id);
    }
    if (has_relay_faults && model.random.draw_below(3) == 0) {
      inject_relay_fault(model);
    } else {
      inject_node_fault(model,
                        first_faulty_index + model.random.draw_below(RecordModel::kNodeCount - first_faulty_index));
    }
  }
  model.finish_calls();
}

TEST(RecordModelTest, NoRecordIsFalselyCompleteAndNoEventIsMissingWithoutAGap) {
  size_t lossy_count = 0;
  size_t gapless_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RecordModel model(seed);
    model.has_node_faults = true;
    run_faults(model, 0, true);
    EXPECT_TRUE(model.count_missing_events() == 0 || model.gap_count > 0);
    lossy_count += model.count_missing_events() > 0 ? 1 : 0;
    gapless_count += model.gap_count == 0 ? 1 : 0;
  }
  EXPECT_GT(lossy_count, 0);
  EXPECT_GT(gapless_count, 0);
}

TEST(RecordModelTest, NothingIsMissingWhileOneNodeHasNoFault) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RecordModel model(seed);
    run_faults(model, 1, false);
    EXPECT_EQ(model.count_missing_events(), 0);
    EXPECT_EQ(model.gap_count, 0);
  }
}

TEST(RecordModelTest, StatusChangeThatOneNodeHasReachesTheReaderAfterItsRelayCrashes) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    RecordModel model(seed);
    model.run_for(20s);
    for (auto& [id, relay] : model.relays) {
      relay.cut_end_times.fill(kNever);
      relay.cut_end_times[seed % RecordModel::kNodeCount] = {};
    }
    model.run_for(8s);
    for (RelayId id = 1; id <= RecordModel::kRelayCount; ++id) model.crash_relay(id);
    model.finish_calls();
    EXPECT_EQ(model.count_missing_events(), 0);
    EXPECT_EQ(model.gap_count, 0);
  }
}

TEST(RecordModelTest, RollingRestartWithoutAWaitLosesNoEvent) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    RecordModel model(seed);
    model.run_for(20s);
    model.is_reader_present = seed % 2 == 0;
    for (size_t index = 0; index < 2 * RecordModel::kNodeCount; ++index) {
      model.stop_node(index % RecordModel::kNodeCount, true);
      model.run_for(1s);
      model.start_node(index % RecordModel::kNodeCount);
      model.run_for(1s);
    }
    model.finish_calls();
    EXPECT_EQ(model.count_missing_events(), 0);
    EXPECT_EQ(model.gap_count, 0);
  }
}

TEST(RecordModelTest, CrashOfAllNodesLosesNoRecord) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    RecordModel model(seed);
    model.run_for(30s);
    for (size_t index = 0; index < RecordModel::kNodeCount; ++index) model.stop_node(index, false);
    model.finish_calls();
    EXPECT_EQ(model.count_missing_events(), 0);
  }
}

// A known issue. No record is falsely complete, and every call has one.
TEST(RecordModelTest, CrashOfARelayIsExpectedToLoseItsOpenSessions) {
  RecordModel model(1);
  model.run_for(30s);
  model.crash_relay(1);
  model.finish_calls();
  EXPECT_EQ(model.count_missing_events(), 0);
  report_expected_failure(model.count_incomplete_calls() > 0,
                          "records lack the sessions that were open on a crashed relay");
}

TEST(RecordModelTest, EachCallHasACompleteRecordThroughRestartsOfAllNodes) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    RecordModel model(seed);
    for (size_t index = 0; index < RecordModel::kNodeCount; ++index) {
      model.run_for(16s);
      model.stop_node(index, seed % 2 == 0);
      model.run_for(1s);
      model.start_node(index);
    }
    model.run_for(2s);
    model.finish_calls();
    EXPECT_EQ(model.count_incomplete_calls(), 0);
  }
}

}  // namespace
}  // namespace wovenline
