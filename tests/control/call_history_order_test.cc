#include "control/admission_fixture.h"

namespace wovenline {
namespace {

using CallHistoryOrder = AdmissionFixture;

TEST_F(CallHistoryOrder, DeletionsOfOneIntervalAreRecordedInOrder) {
  add_two_regions();
  start_leader();
  service_->take_ended_calls(now_);
  std::vector<CallId> expected_ids;
  for (int index = 0; index < 20; ++index) {
    expected_ids.push_back(execute_request(make_put("call")).record.call_id);
    execute_request({CallMethod::kDelete, "call"});
  }
  run_for(20s);
  std::vector<CallId> recorded_ids;
  const EndedCalls ended = service_->take_ended_calls(now_);
  std::ranges::transform(ended.calls, std::back_inserter(recorded_ids),
                         [](const CallHistory& call) { return call.record->call_id; });
  EXPECT_EQ(recorded_ids, expected_ids);
}

}  // namespace
}  // namespace wovenline
