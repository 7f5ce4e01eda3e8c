// Runs the table against a model in which each link and each route either works or does not.
#include "client/paths/candidate_pair_table.h"

#include <gtest/gtest.h>

#include <set>

#include "client/paths/receipt_table.h"
#include "common/random.h"

namespace wovenline {
namespace {

constexpr Duration kStep = 20ms;
constexpr Duration kRoundTripTime = 40ms;
constexpr Duration kSuspicionTime = 100ms;

// Paths 1 to 3 lead over network 0 to relays 1 to 3, and path 4 over a metered network to relay 1.
class PairModel {
 public:
  PairModel() {
    for (PathId id = 1; id <= paths_.size(); ++id) {
      const auto relay = static_cast<RelayId>(id == 4 ? 1 : id);
      paths_[id - 1] = {.id = id,
                        .carrier = {.network_id = id == 4},
                        .relay = relay,
                        .region = id == 3 ? "b" : "a",
                        .cost = {.is_metered = id == 4, .is_outside_home = id == 3, .is_unassigned = relay != 1}};
    }
  }

  bool is_working(const CandidatePair& pair) const {
    return egresses_.contains(pair.egress) && !failed_links.contains(pair.path_id) &&
           !failed_routes.contains({get_relay(pair), pair.egress});
  }

  // The obvious choice: paths and egresses are numbered by their cost.
  std::optional<CandidatePair> find_cheapest_working_pair() const {
    for (const AccessPath& path : paths_) {
      for (const RelayId egress : egresses_) {
        if (is_working({path.id, egress})) return CandidatePair{path.id, egress};
      }
    }
    return std::nullopt;
  }

  // Returns the longest time without delivered audio.
  Duration run_for(Duration duration) {
    Duration longest_gap{};
    for (const Instant start_time = now_; now_ < start_time + duration; now_ += kStep) {
      run_step();
      longest_gap = std::max(longest_gap, now_ - std::max(audio_time_, start_time));
    }
    return longest_gap;
  }

  const SendPlan& get_plan() const { return table_.get_send_plan(); }

  void mark_paths_remote() {
    for (AccessPath& path : paths_) path.is_remote = true;
  }

  std::set<PathId> failed_links;
  // These measure 15% of loss, which their repair hides.
  std::set<PathId> lossy_links;
  std::set<std::pair<RelayId, RelayId>> failed_routes;
  RecoveryScope scope = RecoveryScope::kFull;

 private:
  RelayId get_relay(const CandidatePair& pair) const { return paths_[pair.path_id - 1].relay; }

  void update_link(AccessPath& path) const {
    if (!failed_links.contains(path.id)) {
      path.validator.record_delivery(now_,
                                     {kRoundTripTime, lossy_links.contains(path.id) ? 0.15 : 0, kMinLossSampleCount});
      path.doubt_time = kNever;
      path.acknowledged_time = now_ - kRoundTripTime;
      path.receive_time = now_;
    } else if (now_ - path.receive_time >= kSuspicionTime) {
      path.validator.record_doubt(now_);
      path.doubt_time = path.acknowledged_time + kMaxJitter;
    }
  }

  void deliver_packet(const CandidatePair& pair, Stream stream) {
    if (stream == Stream::kAudio) table_.record_sent_audio(now_, get_relay(pair), pair.egress, sequence_);
    if (!is_working(pair)) return;
    receipts_.record_arrival(now_, {.stream = stream, .route = {get_relay(pair), pair.egress}}, sequence_, 100ms);
    if (stream == Stream::kAudio) audio_time_ = now_;
  }

  void run_step() {
    PathList paths;
    for (AccessPath& path : paths_) {
      update_link(path);
      paths.push_back(&path);
    }
    const bool is_interrupted = now_ - audio_time_ > 200ms;
    if (is_interrupted) interruption_time_ = now_;
    table_.update_plan(now_, paths, egresses_, {},
                       {.scope = now_ - interruption_time_ < 1s ? scope : RecoveryScope::kNone,
                        .is_interrupted = is_interrupted,
                        .is_degraded = is_interrupted});
    const SendPlan& plan = get_plan();
    ++sequence_;
    deliver_packet(plan.original, Stream::kAudio);
    if (plan.duplicate) deliver_packet(*plan.duplicate, Stream::kAudio);
    if (now_ - report_time_ < (is_interrupted ? 100ms : kReportInterval)) return;
    report_time_ = now_;
    table_.record_receiver_report(now_, receipts_.list_receipts(now_, sequence_, get_relay(plan.selected)));
    for (const CandidatePair& pair : table_.poll_probes(now_)) deliver_packet(pair, Stream::kReport);
  }

  const AttachmentList egresses_{11, 12, 13};
  Instant now_{100s};
  Instant audio_time_ = now_;
  Instant interruption_time_ = kDistantPast;
  Instant report_time_ = kDistantPast;
  uint16_t sequence_ = 65'000;
  std::array<AccessPath, 4> paths_;
  ReceiptTable receipts_;
  CandidatePairTable table_{2s};
};

class CandidatePairTableTest : public testing::Test, protected PairModel {
 protected:
  static constexpr CandidatePair kCheapest{1, 11};
  CandidatePairTableTest() { run_for(3s); }
};

// K882. The only link without loss leads to a relay that does not reach the peer either.
TEST_F(CandidatePairTableTest, TrialOfALinkDoesNotDelayTheRecovery) {
  mark_paths_remote();
  failed_links = {4};
  run_for(2s);
  lossy_links = {1, 2};
  failed_routes = {{1, 11}, {1, 12}, {1, 13}, {3, 11}, {3, 12}, {3, 13}};
  EXPECT_LT(run_for(3s), 600ms);
}

TEST_F(CandidatePairTableTest, WholeCallTakesTheCheapestPairAlone) {
  EXPECT_EQ(get_plan().selected, kCheapest);
  EXPECT_EQ(get_plan().duplicate, std::nullopt);
}

TEST_F(CandidatePairTableTest, CallLeavesAFailedLinkAndReturnsWithoutLoss) {
  failed_links = {1};
  EXPECT_LE(run_for(1s), kSuspicionTime);
  EXPECT_EQ(get_plan().selected, (CandidatePair{2, 11}));
  failed_links = {};
  EXPECT_EQ(run_for(10s), 0s);
  EXPECT_EQ(get_plan().selected, kCheapest);
  EXPECT_EQ(get_plan().duplicate, std::nullopt);
}

TEST_F(CandidatePairTableTest, MeteredNetworkCarriesTheCallOnlyWhileTheOtherIsDown) {
  failed_links = {1, 2, 3};
  EXPECT_LE(run_for(1s), kSuspicionTime);
  EXPECT_EQ(get_plan().selected, (CandidatePair{4, 11}));
  failed_links = {};
  EXPECT_EQ(run_for(2s), 0s);
  EXPECT_EQ(get_plan().selected, kCheapest);
  EXPECT_EQ(get_plan().duplicate, std::nullopt);
}

TEST_F(CandidatePairTableTest, SilenceOfAllPathsMovesNothing) {
  failed_links = {1, 2, 3, 4};
  run_for(3s);
  failed_links = {};
  run_for(kStep);
  EXPECT_EQ(get_plan().original, kCheapest);
}

TEST_F(CandidatePairTableTest, LossThatAnOverloadExplainsStartsNoRecovery) {
  scope = RecoveryScope::kNone;
  failed_routes = {{1, 11}};
  run_for(3s);
  EXPECT_EQ(get_plan().selected, kCheapest);
  EXPECT_EQ(get_plan().duplicate, std::nullopt);
}

TEST(CandidatePairModelTest, AudioResumesWithinASecondOfRandomFaultsAndTrialsLoseNone) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Random random(seed);
    PairModel model;
    model.run_for(1s);
    for (int round = 0; round < 10; ++round) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", round " << round);
      model.failed_links = {};
      model.failed_routes = {};
      for (uint64_t count = random.draw_below(4); count > 0; --count)
        model.failed_links.insert(1 + random.draw_below(4));
      for (uint64_t count = random.draw_below(12); count > 0; --count)
        model.failed_routes.emplace(1 + random.draw_below(3), 11 + random.draw_below(3));
      const Duration gap = model.run_for(2s);
      const std::optional<CandidatePair> cheapest = model.find_cheapest_working_pair();
      if (!cheapest) continue;
      ASSERT_LT(gap, 1s);
      ASSERT_EQ(model.run_for(45s), 0s);
      ASSERT_TRUE(model.is_working(model.get_plan().selected));
      // A trial changes the egress only to the peer's first.
      if (cheapest->egress == 11) {
        ASSERT_EQ(model.get_plan().selected, *cheapest);
      }
    }
  }
}

}  // namespace
}  // namespace wovenline
