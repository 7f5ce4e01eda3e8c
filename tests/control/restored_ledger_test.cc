// A ledger that was restored from a backup lacks changes that the relays have.
#include "admission_fixture.h"

namespace wovenline {
namespace {

class RestoredLedgerTest : public AdmissionFixture, public testing::WithParamInterface<uint16_t> {};

TEST_P(RestoredLedgerTest, PatchReachesARelayThatHasALostRevision) {
  add_two_regions();
  start_leader();
  const CallId call_id = execute_request(make_put("one")).record.call_id;
  execute_request({.method = CallMethod::kPatch, .call_name = "one", .rate_changes = {{"p2", 32}}});
  run_for(1s);
  Grant grant{.call_id = call_id, .participant = 1, .revision = GetParam(), .rates_kbit_s = {48}};
  mesh_.get_report(3).active_calls = {make_active_call(grant)};
  run_for(9s);
  EXPECT_GT(rate_updates_[3].revision, grant.revision);
  EXPECT_EQ(rate_updates_[3].rates_kbit_s[1], LayerRates{32});

  grant.revision = rate_updates_[3].revision;
  grant.rates_kbit_s = {32};
  mesh_.get_report(3).active_calls = {make_active_call(grant)};
  const size_t batch_count = log_.size();
  run_for(20s);
  EXPECT_EQ(log_.size(), batch_count);
}

INSTANTIATE_TEST_SUITE_P(Revisions, RestoredLedgerTest, testing::Values(1, 2));

}  // namespace
}  // namespace wovenline
