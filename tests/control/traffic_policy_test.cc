// The ledger stores the traffic policy, and the leader sends it to relays.
#include "admission_fixture.h"
#include "common/input_error.h"
#include "runtime/control/policy_json.h"

namespace wovenline {
namespace {

class StoredPolicyTest : public AdmissionFixture {
 protected:
  void SetUp() override {
    add_two_regions();
    start_leader();
  }

  // Returns the code of the error, or an empty string.
  std::string change_policy(const std::string& rules) {
    std::string code = "no_reply";
    service_->change_policy(parse_policy_changes(R"({"rules": [)" + rules + "]}"), [&](const auto& result) {
      const auto* denial = std::get_if<CallReply>(&result);
      code = denial != nullptr ? denial->error.code : "";
    });
    store_batches();
    return code;
  }

  const TrafficPolicy& get_policy() const { return service_->get_ledger().get_policy(); }
  std::optional<TrafficPolicy> send_report() {
    return service_->receive_load_report(now_, mesh_.get_report(1)).value().policy;
  }
};

TEST_F(StoredPolicyTest, ChangeKeepsOtherFieldsAndRemovesARuleWithDefaults) {
  EXPECT_EQ(change_policy(R"({"link": ["b", "a"], "price": 0}, {"link": ["a", "b"], "drain": true})"), "");
  EXPECT_EQ(change_policy(R"({"link": ["a", "b"], "drain": false})"), "");
  EXPECT_EQ(describe_policy_rules(get_policy()).dump(), R"([{"drain":false,"link":["a","b"],"price":0}])");
  EXPECT_EQ(change_policy(R"({"link": ["a", "b"], "price": 100.0}, {"region": "removed", "drain": false})"), "");
  EXPECT_TRUE(get_policy().rules.empty());
}

TEST_F(StoredPolicyTest, InvalidChangeAppliesNoRule) {
  EXPECT_EQ(change_policy(R"({"region": "a", "drain": true}, {"link": ["a", "x"], "drain": true})"), "unknown_region");
  EXPECT_EQ(change_policy(R"({"relay": "a", "drain": true})"), "unknown_relay");
  for (const char* rule : {"7", "{}", R"({"relay": "a-0", "price": 1})", R"({"region": "a", "drain": 1})",
                           R"({"link": ["a", "a"]})", R"({"link": ["a", "b"], "price": 0.5})"})
    EXPECT_THROW(change_policy(rule), InputError) << rule;
  EXPECT_TRUE(get_policy().rules.empty());
}

TEST(PolicyChangeTest, PolicyBeyondOneLedgerOperationIsRefused) {
  RelayDirectory directory;
  std::vector<PolicyChange> changes;
  for (RelayId id = 1; id <= 1000; ++id) {
    directory[id] = {.id = id, .name = std::string(60, 'r') + std::to_string(id)};
    changes.push_back({.target = {PolicyScope::kRelay, directory[id].name}, .is_drained = true});
  }
  TrafficPolicy policy;
  EXPECT_EQ(apply_policy_changes(changes, directory, policy).value().code, "policy_too_large");
}

TEST_F(StoredPolicyTest, RelayGetsOnlyAStoredPolicyAndOnlyUntilItReportsIt) {
  service_->change_policy({{.target = {PolicyScope::kRegion, "b"}, .is_drained = true}}, [](const auto&) {});
  EXPECT_FALSE(send_report());
  EXPECT_FALSE(send_report());
  store_batches();
  EXPECT_EQ(send_report(), get_policy());
  EXPECT_EQ(service_->count_relays_without_policy(now_), 4);
  mesh_.get_report(1).policy_version = get_policy().compute_version();
  store_batches();
  EXPECT_FALSE(send_report());
  EXPECT_EQ(service_->count_relays_without_policy(now_), 3);
}

TEST_F(StoredPolicyTest, PolicySurvivesTheTruncationOfItsBatch) {
  change_policy(R"({"region": "a", "transit": false}, {"link": ["a", "b"], "price": 0})");
  const TrafficPolicy expected = get_policy();
  const uint64_t policy_sequence = service_->get_applied_sequence();
  AdmissionService successor(config_, now_, entropy_);
  for (uint64_t first_needed_sequence = 0; first_needed_sequence <= policy_sequence;) {
    service_->request_heartbeat();
    const LedgerBatch batch = service_->take_batch().value();
    service_->confirm_batch();
    ASSERT_TRUE(successor.apply_batch(batch.bytes));
    first_needed_sequence = batch.first_needed_sequence;
  }
  EXPECT_EQ(successor.get_ledger().get_policy(), expected);
}

TEST_F(StoredPolicyTest, RuleOfARelayEndsWithItsMembership) {
  change_policy(R"({"drain": true, "relay": ")" + mesh_.get_report(1).contact.name + "\"}");
  ASSERT_EQ(get_policy().rules.size(), 1);
  Ledger ledger;
  for (const ByteVector& batch : log_) ASSERT_TRUE(ledger.apply_batch(batch));
  ledger.delete_relay(1);
  EXPECT_TRUE(ledger.get_policy().rules.empty());
}

TEST(PolicyChangeTest, RuleOfARelayOutlivesAnEarlierEntryOfItsName) {
  Ledger ledger;
  ledger.put_relay({.id = 1, .name = "a-0", .region = "a"});
  ledger.put_relay({.id = 2, .name = "a-0", .region = "a"});
  const TrafficPolicy policy{{{.target = {PolicyScope::kRelay, "a-0"}, .is_drained = true}}};
  ledger.put_policy(policy);
  ledger.delete_relay(1);
  EXPECT_EQ(ledger.get_policy(), policy);
  ledger.delete_relay(2);
  EXPECT_TRUE(ledger.get_policy().rules.empty());
}

}  // namespace
}  // namespace wovenline
