// The event logs of three nodes, and a reader that moves between them.
#include "runtime/control/event_log.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <fstream>

#include "common/input_error.h"
#include "common/random.h"
#include "support/temporary_directory.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;

// In each second, the ledger gets one batch, which deletes the call of that number.
class EventLogTest : public testing::Test {
 protected:
  struct Node {
    std::optional<EventLog> log;
    uint64_t written_sequence = 0;
    bool is_stalled = false;
  };

  void SetUp() override {
    for (size_t index = 0; index < nodes_.size(); ++index) start_node(index);
    run_seconds(20);
    read_events();
    first_sequence_ = sequence_ + 1;
  }

  fs::path get_directory(size_t index) const { return directory_.get_path() / std::to_string(index); }
  void start_node(size_t index) {
    nodes_[index].log.emplace(get_directory(index), kMaxBytes, std::to_string(index));
    nodes_[index].written_sequence = sequence_;
  }

  EventPage query_node(const EventQuery& query) {
    const std::optional<EventLog>& log = nodes_[std::stoul(query.position.node_name)].log;
    return log ? log->answer_query(now_, query) : EventPage{EventReadResult::kLost};
  }

  void run_node(Node& node, EventLog& log) {
    std::string events;
    // Each node waits for the sessions of a call for another time.
    for (const uint64_t delay = random_.draw_below(10); node.written_sequence + delay < sequence_;)
      events += std::to_string(++node.written_sequence) + ",";
    log.write_events(now_, events, {true, true, 0, sequence_, node.written_sequence, now_});
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const EventPage end = query_node({EventReadMode::kSeekEnd, {std::to_string(index)}});
      if (&node != &nodes_[index]) log.add_peer_end(now_, end);
    }
  }

  void run_seconds(uint64_t count) {
    for (; count > 0; --count) {
      now_ += 1s;
      ++sequence_;
      for (Node& node : nodes_) {
        if (node.log && !node.is_stalled) run_node(node, *node.log);
      }
    }
  }

  void read_events() {
    const auto running =
        std::ranges::find_if(nodes_, [](const Node& node) { return node.log.has_value(); }) - nodes_.begin();
    for (int page_count = 0; page_count < 1000; ++page_count) {
      const auto page = read_event_page(cursor_, std::to_string(running % 3),
                                        [&](const EventQuery& query) { return query_node(query); });
      if (!page) return;
      for (const auto event : absl::StrSplit(page->events, ',', absl::SkipEmpty()))
        received_.insert(std::stoul(std::string(event)));
      cursor_ = decode_event_cursor(encode_event_cursor(page->next_cursor));
      gap_count_ += page->has_gap ? 1 : 0;
      if (!page->has_more) return;
    }
    FAIL() << "the reader does not reach the end";
  }

  // Of the events since the last call.
  size_t count_missing_events() {
    const uint64_t last_sequence = sequence_;
    run_seconds(20);
    read_events();
    size_t count = 0;
    for (; first_sequence_ <= last_sequence; ++first_sequence_) count += received_.contains(first_sequence_) ? 0 : 1;
    return count;
  }

  static constexpr uint64_t kMaxBytes = 100'000;
  TemporaryDirectory directory_;
  std::array<Node, 3> nodes_;
  Random random_{1};
  Instant now_{1000s};
  uint64_t sequence_ = 0;
  uint64_t first_sequence_ = 0;
  EventCursor cursor_;
  std::set<uint64_t> received_;
  size_t gap_count_ = 0;
};

TEST_F(EventLogTest, LastNodeKeepsTheEventsThatAreDueWhileItsLedgerReloads) {
  nodes_[0].log.reset();
  nodes_[1].log.reset();
  nodes_[2].log.value().write_events(now_, "1000,", {});
  run_seconds(20);
  read_events();
  EXPECT_TRUE(received_.contains(1000));
  EXPECT_EQ(gap_count_, 1);
}

TEST_F(EventLogTest, ReaderThatIsAbsentForTenMinutesOfRollingRestartsMissesNothing) {
  for (size_t round = 0; round < 10; ++round) {
    nodes_[round % 3].log.reset();
    run_seconds(20);
    start_node(round % 3);
    run_seconds(40);
  }
  EXPECT_EQ(count_missing_events(), 0);
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(EventLogTest, EachLossUnderRandomCrashesAndDamageIsReported) {
  size_t lossy_round_count = 0;
  for (int round = 0; round < 60; ++round) {
    for (int step = 0; step < 8; ++step) {
      const size_t index = random_.draw_below(3);
      const uint64_t fault = random_.draw_below(6);
      nodes_[index].log.reset();
      for (const auto& file : fs::directory_iterator(get_directory(index))) {
        if (fault == 0) fs::remove(file);
        if (fault == 1) fs::resize_file(file, random_.draw_below(file.file_size() + 1));
      }
      if (fault != 2) start_node(index);
      run_seconds(1 + random_.draw_below(15));
      if (random_.draw_below(2) == 0) read_events();
    }
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (!nodes_[index].log) start_node(index);
    }
    const bool has_loss = count_missing_events() > 0;
    EXPECT_TRUE(std::exchange(gap_count_, 0) > 0 || !has_loss) << round;
    lossy_round_count += has_loss ? 1 : 0;
  }
  EXPECT_GT(lossy_round_count, 0);
}

TEST_F(EventLogTest, RotationKeepsTheLimitAndIsReportedAsAGap) {
  run_seconds(2000);
  const size_t missing_count = count_missing_events();
  EXPECT_GT(missing_count, 0);
  EXPECT_LT(missing_count, 1500);
  EXPECT_EQ(gap_count_, 1);
  uint64_t total_bytes = 0;
  for (const auto& file : fs::directory_iterator(get_directory(0))) total_bytes += file.file_size();
  EXPECT_LE(total_bytes, kMaxBytes + 300) << "a segment ends at most two blocks past its size";
}

TEST_F(EventLogTest, NodeThatStaysStalledBlocksNoReader) {
  nodes_[2].is_stalled = true;
  start_node(0);
  start_node(1);
  run_seconds(30);
  read_events();
  first_sequence_ = sequence_ + 1;
  run_seconds(5);
  EXPECT_EQ(count_missing_events(), 0);
  EXPECT_EQ(gap_count_, 1);
}

TEST_F(EventLogTest, FirstCursorOfARestartedNodeOutlastsIt) {
  start_node(0);
  run_seconds(1);
  cursor_ = read_event_page({}, "0", [&](const EventQuery& query) { return query_node(query); }, {"1", "2"})
                .value()
                .next_cursor;
  first_sequence_ = sequence_ + 1;
  nodes_[0].log.reset();
  run_seconds(20);
  EXPECT_EQ(count_missing_events(), 0);
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(EventLogTest, CursorNamesANodeThatHasReplacedManyOthers) {
  for (int number = 10; number < 30; ++number) {
    nodes_[0].log.value().add_peer_end(now_, {.next_cursor = {{{std::to_string(number)}}}});
    run_seconds(10);
  }
  const EventCursor cursor = query_node({EventReadMode::kSeekEnd, {"0"}}).next_cursor;
  for (const std::string name : {"1", "2", "29"})
    EXPECT_EQ(std::ranges::count(cursor.positions, name, &EventPosition::node_name), 1) << name;
}

TEST_F(EventLogTest, EmptySegmentsOfFailedWritesAreDeleted) {
  std::ofstream(get_directory(0) / "1.events").close();
  start_node(0);
  run_seconds(1);
  EXPECT_FALSE(fs::exists(get_directory(0) / "1.events"));
}

TEST_F(EventLogTest, OldSegmentsAreDeletedOnlyIfThatFreesEnoughSpace) {
  run_seconds(300);
  const auto count_segments = [&] { return std::distance(fs::directory_iterator(get_directory(0)), {}); };
  const auto segment_count = count_segments();
  nodes_[0].log.value().free_disk_space(kMaxBytes);
  EXPECT_EQ(count_segments(), segment_count);
  nodes_[0].log.value().free_disk_space(1);
  EXPECT_EQ(count_segments(), segment_count - 1);
}

TEST_F(EventLogTest, CursorThatIsCutShortIsRefused) {
  const std::string text = encode_event_cursor(cursor_);
  for (size_t size = 0; size < text.size(); ++size) EXPECT_THROW(decode_event_cursor(text.substr(0, size)), InputError);
}

}  // namespace
}  // namespace wovenline
