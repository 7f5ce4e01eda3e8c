#include "control_support/released_ledger.h"

#include "admission_fixture.h"

namespace wovenline {
namespace {

class ReleasedLedgerTest : public AdmissionFixture {
 protected:
  void SetUp() override {
    for (const std::string& batch : released_.batches) log_.emplace_back(batch.begin(), batch.end());
    ASSERT_NO_FATAL_FAILURE(load_log(released_.first_sequence));
  }

  void load_log(uint64_t first_sequence) {
    service_.emplace(config_, now_, entropy_);
    for (size_t index = first_sequence - released_.first_sequence; index < log_.size(); ++index)
      ASSERT_TRUE(service_->apply_batch(log_[index])) << index;
    service_->become_leader(now_);
  }

  void expect_released_tickets() {
    EXPECT_EQ(service_->get_call_count(), 9);
    for (const auto& [name, expected_tickets] : released_.tickets) {
      const CallReply reply = execute_request({CallMethod::kGet, name});
      ASSERT_EQ(reply.outcome, CallOutcome::kOk) << name;
      const std::array<Ticket, 2> tickets = issue_tickets(reply, config_.keys);
      EXPECT_THAT(expected_tickets, testing::ElementsAre(encode_ticket(tickets[0]), encode_ticket(tickets[1]))) << name;
    }
  }

  const ReleasedLedger released_ = load_released_ledger();
};

TEST_F(ReleasedLedgerTest, LoadsWithTheSameCallsRelaysAndTickets) {
  expect_released_tickets();
  EXPECT_FALSE(has_call("deleted"));
  EXPECT_THAT(*service_->get_ledger().get_directory(), testing::SizeIs(4));
  EXPECT_EQ(execute_request({CallMethod::kGet, "checkpointed-0"}).record.participants[0].rates_kbit_s,
            (LayerRates{32, 150, 350, 700}));
}

TEST_F(ReleasedLedgerTest, RepeatedPutIsRecognized) {
  for (const auto& [name, tickets] : released_.tickets)
    EXPECT_EQ(execute_request(make_put(name)).outcome, CallOutcome::kOk) << name;
}

// A changed shard function would truncate a batch whose records no later checkpoint has written.
TEST_F(ReleasedLedgerTest, EveryTruncationByANewLeaderKeepsAllCalls) {
  const uint64_t last_released_sequence = service_->get_applied_sequence();
  std::vector<uint64_t> truncations{released_.first_sequence};
  while (truncations.back() <= last_released_sequence) {
    service_->request_heartbeat();
    LedgerBatch batch = service_->take_batch().value();
    service_->confirm_batch();
    log_.push_back(std::move(batch.bytes));
    if (batch.first_needed_sequence <= truncations.back()) continue;
    truncations.push_back(batch.first_needed_sequence);
    Ledger follower;
    for (size_t index = truncations.back() - released_.first_sequence; index < log_.size(); ++index)
      ASSERT_TRUE(follower.apply_batch(log_[index]));
    ASSERT_EQ(follower.get_calls().get_call_count(), released_.tickets.size()) << truncations.back();
  }
  ASSERT_NO_FATAL_FAILURE(load_log(truncations.back()));
  expect_released_tickets();
}

}  // namespace
}  // namespace wovenline
