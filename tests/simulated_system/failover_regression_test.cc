// Scenarios of the random-fault search that broke promise 3 or 4, one per cause; see journal/relay-search.md.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"
#include "lab/simulator/search/scenario_generator.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

void expect_no_breach(uint64_t seed) {
  for (const BrokenPromise& breach : check_scenario(parse_scenario(generate_scenario(seed), "test.toml"))) {
    ADD_FAILURE() << "seed " << seed << ": " << breach.kind << ": " << breach.details;
  }
}

TEST(FailoverRegression, CallerDoesNotReturnToAHomeRelayThatIsABlackHole) { expect_no_breach(22022); }

TEST(FailoverRegression, CallerDoesNotReturnToAHomeRelayThatDeliversLate) { expect_no_breach(21084); }

TEST(FailoverRegression, DistantPrimaryIsNotReplacedByABlackHole) { expect_no_breach(24277); }

TEST(FailoverRegression, AudioCopiesContinueUntilThePrimaryIsReplaced) { expect_no_breach(28304); }

TEST(FailoverRegression, AudioLeavesAQueueThatOnlyOneRelayPairHas) { expect_no_breach(52099); }

TEST(FailoverRegression, AudioLeavesAQueueThatItsFirstProbesAlreadyMet) { expect_no_breach(54368); }

TEST(FailoverRegression, MoveFromALossyPathToANarrowOneLosesNoAudio) { expect_no_breach(107893); }

TEST(FailoverRegression, FlowsTakeAPathThatAnswersAfterAPartition) { expect_no_breach(108027); }

TEST(FailoverRegression, NewFlowDoesNotDependOnAnUntestedTransitRelay) { expect_no_breach(59251); }

TEST(FailoverRegression, BackupsBehindAFullLinkAreProbedAtOnceAfterAFailure) { expect_no_breach(305988); }

TEST(FailoverRegression, SearchDialsASecondHomeRelay) { expect_no_breach(24629); }

TEST(FailoverRegression, CallThatStartsOnABlackHoleSearches) { expect_no_breach(25077); }

TEST(FailoverRegression, SearchRepeatsDuringALongSilence) { expect_no_breach(29809); }

TEST(FailoverRegression, CallerThatThePeerDoesNotHearSearches) { expect_no_breach(21792); }

TEST(FailoverRegression, SearchUsesANewRelayAfterOneRoundTrip) { expect_no_breach(25615); }

TEST(FailoverRegression, CallerLeavesItsRegionsOnlyRelayWhenItIsABlackHoleAndOnceShed) { expect_no_breach(59334); }

TEST(FailoverRegression, CallerLeavesABlackHoleBehindACongestedLink) { expect_no_breach(51855); }

TEST(FailoverRegression, CallerOnABlackHoleFindsAPathThatAppearsLater) { expect_no_breach(55104); }

TEST(FailoverRegression, CallerLeavesACongestedPrimaryThatHasNoRoute) { expect_no_breach(57415); }

TEST(FailoverRegression, TrickleOfPacketsCountsAsAnInterruption) { expect_no_breach(52528); }

TEST(FailoverRegression, VideoDoesNotHideTheLossOfAllAudio) { expect_no_breach(100622); }

TEST(FailoverRegression, SearchDialsEveryKnownRegionAtOnce) { expect_no_breach(30542); }

TEST(FailoverRegression, NewCallSearchesWhenItsSecondPrimaryHasNoWorkingRoute) { expect_no_breach(108000); }

TEST(FailoverRegression, CallerLeavesARemotePrimaryBehindALongQueue) { expect_no_breach(107434); }

TEST(FailoverRegression, CallerLeavesARemotePrimaryOfItsTicketBehindALongQueue) { expect_no_breach(70382); }

TEST(FailoverRegression, CallerBypassesANarrowTrunkThroughThePeersRelay) { expect_no_breach(102732); }

TEST(FailoverRegression, OnlyOneCallerBypassesATrunkThatIsNarrowInBothDirections) { expect_no_breach(59273); }

TEST(FailoverRegression, NewCallAwayFromHomeSearchesWhenItsRouteIsSuspect) { expect_no_breach(302619); }

TEST(FailoverRegression, NewCallWithoutARelayInItsRegionKnowsFurtherRelaysAtOnce) { expect_no_breach(203206); }

TEST(FailoverRegression, CallersOfAMerelySuspectNarrowTrunkDoNotSwapRelays) { expect_no_breach(104007); }

TEST(FailoverRegression, OracleStartsTheDrainOfAPausedRelayWhenItResumes) { expect_no_breach(302563); }

TEST(FailoverRegression, CallerLeavesItsRegionsOnlyRelayOnceWhenItDrains) {
  const Scenario scenario = parse_scenario(R"(duration_s = 10
regions = [{ name = "a", relays = 1 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "main", count = 1, from = "a", to = "b", video_kbit_s = [] }]
events = [{ at_s = 4, action = "drain", target = "a-0" }]
)",
                                           "test.toml");
  Simulation simulation(scenario, 1);
  simulation.run_until(8s);
  EXPECT_EQ(simulation.get_caller(0).get_client()->get_statistics().failover_count, 1U);
}

TEST(FailoverRegression, CallersThatLeaveTheSameBlackHolesMeetAtTheNextRelay) {
  const Scenario scenario = parse_scenario(R"(duration_s = 8
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 1 }, { name = "c", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 28 }, { between = ["a", "c"], delay_ms = 32 },
         { between = ["b", "c"], delay_ms = 38 }]
calls = [{ name = "local", count = 10, from = "a", to = "a", video_kbit_s = [] }]
events = [{ at_s = 4, action = "black_hole", target = "a" }, { at_s = 4.3, action = "black_hole", target = "b" }]
)",
                                           "test.toml");
  EXPECT_LT(Simulation(scenario, 1).finish_run()["audio"]["max_gap_ms"].get<double>(), 1000);
}

}  // namespace
}  // namespace wovenline
