#include "relay/mailbox.h"

#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"
#include "relay/expiring_table.h"
#include "relay/published.h"
#include "relay/thread_messages.h"
#include "support/limit_overflows.h"

namespace wovenline {
namespace {

using WorkerMailbox = Mailbox<WorkerMessage>;

const LimitCounter kTestLimit("test_table", "entries are evicted");

TEST(MailboxTest, FullMailboxDropsAndCountsOnlyRepeatedMessages) {
  const LimitOverflows overflows("relay_thread_messages");
  WorkerMailbox mailbox;
  std::vector<WorkerMessage> messages(WorkerMailbox::kMaxSizeForRepeated + 3, ProbeLane{});
  messages.emplace_back(RevokeCalls{{7}});
  mailbox.post_messages(messages);
  mailbox.take_messages(messages);
  ASSERT_EQ(messages.size(), WorkerMailbox::kMaxSizeForRepeated + 1);
  EXPECT_TRUE(std::holds_alternative<RevokeCalls>(messages.back()));
  EXPECT_EQ(overflows.get_count(), 3);
}

TEST(MailboxTest, CommandsBeyondTheBoundFailInsteadOfBeingDropped) {
  Mailbox<std::variant<CancelDial>> mailbox;
  std::vector<std::variant<CancelDial>> messages(WorkerMailbox::kMaxSize);
  mailbox.post_messages(messages);
  messages.emplace_back();
  EXPECT_THROW(mailbox.post_messages(messages), std::length_error);
}

TEST(MailboxTest, ReaderOfPublishedStateGetsTheNewestValueOnce) {
  Published<int> state;
  Published<int>::Reader reader(state);
  EXPECT_EQ(reader.take_update(), std::nullopt);
  state.publish_value(1);
  state.publish_value(2);
  EXPECT_EQ(reader.take_update(), 2);
  EXPECT_EQ(reader.take_update(), std::nullopt);
}

TEST(MailboxTest, RevocationAndDrainFollowABacklogThatFillsTheMailbox) {
  MemoryMesh mesh({{}, {}});
  const CallId call_id = 7;
  mesh.add_call(call_id);
  mesh.run_for(1s);
  Relay& relay = mesh.get_relay(1);
  ASSERT_EQ(relay.get_status().primary_caller_count, 1);
  for (size_t index = 0; index <= WorkerMailbox::kMaxSizeForRepeated; ++index)
    relay.describe_call(call_id + 1, [](const std::vector<CallerDetails>&) {});
  relay.apply_control_update({.revoked_calls = {call_id}});
  relay.begin_drain();
  mesh.run_for(2s);
  EXPECT_EQ(relay.get_status().primary_caller_count, 0);
  EXPECT_TRUE(relay.is_drained());
}

TEST(MailboxTest, DrainTimesOutAlthoughAWorkerIsStalled) {
  MemoryMesh mesh({{.worker_count = 2, .drain_timeout = 2s}});
  mesh.set_worker_stalled(1, 0, true);
  mesh.get_relay(1).begin_drain();
  mesh.run_for(1500ms);
  EXPECT_TRUE(mesh.get_relay(1).get_status().draining);
  EXPECT_FALSE(mesh.get_relay(1).is_drained());
  mesh.run_for(1s);
  EXPECT_TRUE(mesh.get_relay(1).is_drained());
}

TEST(ExpiringTableTest, OnlyTheEvictionOfACurrentEntryIsAnOverflow) {
  const LimitOverflows overflows("test_table");
  ExpiringTable<int, int> table(2, 1s, &kTestLimit);
  table.insert_entry(Instant{1ms}, 1, 0);
  table.insert_entry(Instant{2ms}, 1, 0);
  table.insert_entry(Instant{3ms}, 2, 0);
  EXPECT_EQ(overflows.get_count(), 0);
  table.insert_entry(Instant{4ms}, 3, 0);
  EXPECT_EQ(overflows.get_count(), 1);
  EXPECT_EQ(table.find_entry(1), nullptr);
}

}  // namespace
}  // namespace wovenline
