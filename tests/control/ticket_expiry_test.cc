#include "admission_fixture.h"

namespace wovenline {
namespace {

class TicketExpiryTest : public AdmissionFixture {
 protected:
  void SetUp() override {
    add_two_regions();
    start_leader();
  }

  Ticket fetch_ticket(const CallRequest& request) { return issue_tickets(execute_request(request), config_.keys)[0]; }

  MeshTime fetch_expiry_time(const CallRequest& request) {
    return open_grant(fetch_ticket(request).sealed_grant, config_.keys).value().expiry_time;
  }

  const CallRequest get_{CallMethod::kGet, "one"};
};

TEST_F(TicketExpiryTest, FetchedTicketHasHalfOfItsLifetimeLeftAndNeedsNoWrite) {
  const Ticket first = fetch_ticket(make_put("one"));
  wall_time_ += 11h;
  EXPECT_EQ(fetch_ticket(get_), first);
  const size_t batch_count = log_.size();
  for (int step = 0; step < 20; ++step) {
    wall_time_ += 5h;
    EXPECT_GE(fetch_expiry_time(get_), wall_time_ + 12h);
    EXPECT_LE(fetch_expiry_time(get_), wall_time_ + 24h);
    EXPECT_EQ(fetch_ticket(make_put("one")), fetch_ticket(get_));
  }
  EXPECT_EQ(log_.size(), batch_count);
}

TEST_F(TicketExpiryTest, PatchWithEqualRatesGivesANewExpiry) {
  execute_request(make_put("one"));
  wall_time_ += 1h;
  EXPECT_EQ(fetch_expiry_time({.method = CallMethod::kPatch, .call_name = "one", .rate_changes = {{"p1", 64}}}),
            wall_time_ + 24h);
  EXPECT_EQ(execute_request(get_).record.revision, 0);
}

TEST_F(TicketExpiryTest, TicketThatIsFetchedDuringAKeyRotationOutlastsIt) {
  execute_request(make_put("one"));
  const MeshKey new_key{.id = 2, .secret = {2}};
  config_.keys = {{new_key, config_.keys.keys[0]}};
  service_->set_keys(config_.keys);
  EXPECT_TRUE(open_grant(fetch_ticket(get_).sealed_grant, {{new_key}}));
}

TEST_F(TicketExpiryTest, SlowLeaderFollowsTheRelaysButNotOneWrongRelay) {
  mesh_.get_report(1).ticket_time = kWallTime + 1000h;
  for (const RelayId relay : {2, 3, 4}) mesh_.get_report(relay).ticket_time = kWallTime;
  run_for(kLoadReportInterval);
  wall_time_ -= 25h;
  EXPECT_EQ(fetch_expiry_time(make_put("one")), kWallTime + 24h);
}

}  // namespace
}  // namespace wovenline
