#include "membership_fixture.h"

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Relay 1 serves a TURN client, and the node has just restarted.
class ReturningRelayMonitorTest : public MembershipFixture {
 protected:
  void SetUp() override {
    MembershipFixture::SetUp();
    call_id_ = offer_calls(1).at(0).call_id;
    restart_leader();
    silent_relays_ = {1};
  }

  std::vector<StatusReason> report_client_twice(Duration uptime, std::vector<CallerStatusChange> changes = {}) {
    LoadReport report = mesh_.get_report(1);
    report.active_calls = {{.call_id = call_id_, .turn_instance_id = 7, .participant = 1}};
    report.status_changes = std::move(changes);
    report.record_range = {.uptime = uptime};
    service_->receive_load_report(now_, report);
    report.record_range = {.first_number = std::exchange(report.status_changes, {}).size(), .uptime = uptime};
    service_->receive_load_report(now_, report);
    std::vector<StatusReason> reasons;
    for (const ReportedStatusChange& reported : service_->take_ended_calls(now_, true).status_changes)
      reasons.push_back(reported.change.reason);
    return reasons;
  }

  CallId call_id_ = 0;
};

TEST_F(ReturningRelayMonitorTest, ReturnFromACutThatSpansTheRestartEndsTheDegradation) {
  run_for(5s);
  EXPECT_THAT(report_client_twice(1h), ElementsAre(StatusReason::kNone));
}

TEST_F(ReturningRelayMonitorTest, OwnStatusOfTheRelayPrevails) {
  run_for(5s);
  EXPECT_THAT(report_client_twice(1h, {{call_id_, 1, StatusReason::kSendLoss, 2000}}),
              ElementsAre(StatusReason::kSendLoss));
}

TEST_F(ReturningRelayMonitorTest, RestartWithoutACutGivesNoEvent) {
  run_for(1s);
  EXPECT_THAT(report_client_twice(1h), IsEmpty());
}

TEST_F(ReturningRelayMonitorTest, NewRelayGivesNoEvent) {
  run_for(5s);
  EXPECT_THAT(report_client_twice(1s), IsEmpty());
}

}  // namespace
}  // namespace wovenline
