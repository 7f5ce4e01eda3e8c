#include "routing/path_selector.h"

#include <gtest/gtest.h>

#include <set>

#include "routing/router_mesh.h"
#include "routing/topology_builder.h"

namespace wovenline {
namespace {

constexpr RelayId kIngress = 1;
constexpr RelayId kEgress = 2;
constexpr size_t kFlowCount = 600;
constexpr DataRate kFlowRate = DataRate::from_kbit_s(400);
constexpr Duration kStep = 20ms;

// One ingress with 400 kbit/s flows to one egress, a direct link of 35 ms, and detours of 40, 52 and 66 ms through
// relays 3, 4 and 5. A first hop with a capacity sheds video in proportion to its excess.
class PathSelectorTest : public testing::Test {
 protected:
  PathSelectorTest() { add_links(); }

  void add_links() {
    builder_.add_link(kIngress, kEgress, 35ms);
    for (auto [transit, delay] : {std::pair(3, 20ms), std::pair(4, 26ms), std::pair(5, 33ms)}) {
      builder_.add_link(kIngress, transit, delay);
      builder_.add_link(transit, kEgress, delay);
    }
  }

  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) {
      if (now_.time_since_epoch() % 100ms == 0ms) advertise_limits();
      send_packets();
      exchange_probes();
    }
  }

  void advertise_limits() {
    for (const auto& [next_hop, capacity] : capacities_) {
      const double carried = std::min(1.0, capacity / (count_flows(next_hop) + 0.001));
      const double video_share = std::max(0.0, (carried - 0.15) / 0.85);
      builder_.get_link(kIngress, next_hop).limit_code = carried == 1 ? kNoLimitCode : 8 + 8 * video_share;
      if (carried < 1) measured_hops_.insert(next_hop);
    }
    selector_->set_topology(builder_.build_topology(kIngress));
    for (const RelayId next_hop : measured_hops_) {
      const DataRate media_rate = kFlowRate * count_flows(next_hop);
      selector_->record_bottleneck(now_, kIngress, next_hop,
                                   {.capacity = kFlowRate * (capacities_[next_hop] / 0.9),
                                    .audio_rate = media_rate * 0.15,
                                    .media_rate = media_rate,
                                    .is_shared = is_bottleneck_shared_});
    }
  }

  void send_packets() {
    for (size_t flow = 0; flow < kFlowCount; ++flow) {
      const PathChoice* video_choice =
          selector_->select_path(now_, kEgress, mix_bits(flow), make_priority(Layer::kVideo0, flow), video_size_);
      video_next_hops_[flow] =
          video_choice != nullptr && video_choice->route.size() > 1 ? video_choice->route[1] : kNoRelay;
      const PathChoice* choice =
          selector_->select_path(now_, kEgress, mix_bits(flow), make_priority(Layer::kAudio, 0), 150);
      last_choice_ = choice != nullptr ? std::optional(*choice) : std::nullopt;
      const RelayId next_hop = choice != nullptr ? choice->route[1] : kNoRelay;
      move_counts_[flow] += next_hops_[flow] != kNoRelay && next_hops_[flow] != next_hop;
      next_hops_[flow] = next_hop;
    }
  }

  void exchange_probes() {
    for (; !answers_.empty() && answers_.begin()->first <= now_; answers_.erase(answers_.begin())) {
      selector_->record_probe_result(now_, answers_.begin()->second);
    }
    std::vector<PathProbe> probes;
    if (now_ >= selector_->get_next_timeout()) selector_->poll(now_, probes);
    probe_count_ += probes.size();
    for (const PathProbe& probe : probes) {
      const auto is_black_hole = [&](RelayId relay) { return probe.route.contains(relay); };
      if (std::any_of(black_holes_.begin(), black_holes_.end(), is_black_hole)) continue;
      const Duration round_trip = probe_round_trip_ + extra_round_trips_[probe.route[1]];
      answers_.emplace(now_ + round_trip, PathProbeResult{probe.probe_id, true});
    }
  }

  void cut_link(RelayId from, RelayId to) { builder_.get_link(from, to).usable = false; }
  double count_flows(RelayId next_hop) const { return std::count(next_hops_.begin(), next_hops_.end(), next_hop); }
  double count_video_flows(RelayId next_hop) const {
    return std::count(video_next_hops_.begin(), video_next_hops_.end(), next_hop);
  }
  double count_moved_video_flows() const {
    return kFlowCount - count_video_flows(kEgress) - count_video_flows(kNoRelay);
  }
  int get_max_move_count() const { return *std::max_element(move_counts_.begin(), move_counts_.end()); }

  TopologyBuilder builder_{make_contacts({1, 1, 1, 1, 1})};
  std::optional<PathSelector> selector_{std::in_place, PathSelectorConfig{}, kIngress, 1};
  Instant now_;
  // In flows, by first hop.
  std::map<RelayId, double> capacities_;
  // Those whose capacity has been exceeded, and is therefore known.
  std::set<RelayId> measured_hops_;
  bool is_bottleneck_shared_ = true;
  std::vector<RelayId> black_holes_;
  std::multimap<Instant, PathProbeResult> answers_;
  std::array<RelayId, kFlowCount> next_hops_{};
  std::array<RelayId, kFlowCount> video_next_hops_{};
  Duration probe_round_trip_ = 100ms;
  // By first hop.
  std::map<RelayId, Duration> extra_round_trips_;
  std::array<int, kFlowCount> move_counts_{};
  std::optional<PathChoice> last_choice_;
  size_t probe_count_ = 0;
  size_t video_size_ = 850;
};

TEST_F(PathSelectorTest, PauseDuringAVideoRampGivesNoEmptyRoute) {
  run_for(3s);
  cut_link(kIngress, kEgress);
  run_for(60ms);
  now_ += 6s;
  // The packets that waited in the socket are routed before the next poll.
  selector_->set_topology(builder_.build_topology(kIngress));
  for (size_t flow = 0; flow < kFlowCount; ++flow) {
    const PathChoice* choice =
        selector_->select_path(now_, kEgress, mix_bits(flow), make_priority(Layer::kVideo0, flow), 850);
    ASSERT_TRUE(choice != nullptr && !choice->route.empty());
  }
}

TEST_F(PathSelectorTest, EqualNoisyPathsCauseNoMoves) {
  cut_link(kIngress, kEgress);
  Random random(1);
  for (int step = 0; step < 120; ++step) {
    for (RelayId transit : {3, 4}) builder_.add_link(kIngress, transit, 26ms + random.draw_duration(0ms, 4ms));
    builder_.add_link(3, kEgress, 26ms);
    run_for(500ms);
  }
  EXPECT_EQ(get_max_move_count(), 0);
  EXPECT_TRUE(last_choice_->audio_copy_route.empty());
}

TEST_F(PathSelectorTest, DeadPathIsEvacuatedAtOnceOverAllBackupsAndReturnIsSlow) {
  run_for(1s);
  EXPECT_EQ(count_flows(kEgress), kFlowCount);
  selector_->set_neighbour_usable(now_, kEgress, false);
  run_for(kStep);
  for (RelayId transit : {3, 4, 5}) EXPECT_NEAR(count_flows(transit), kFlowCount / 3.0, 30);
  run_for(1s);
  selector_->set_neighbour_usable(now_, kEgress, true);
  run_for(8s);
  EXPECT_EQ(count_flows(kEgress), 0);
  run_for(60s);
  EXPECT_GT(count_flows(kEgress), kFlowCount * 0.6);
  EXPECT_EQ(get_max_move_count(), 2);
}

TEST_F(PathSelectorTest, EvacuationIsSpreadAlthoughDetoursUseUpTheSearchBudget) {
  run_for(1s);
  selector_->set_neighbour_usable(now_, kEgress, false);
  for (RelayId source = 10; source < 60'000; ++source)
    selector_->find_detour(now_, {source, kIngress}, kEgress, kEgress);
  run_for(kStep);
  for (RelayId transit : {3, 4, 5}) EXPECT_NEAR(count_flows(transit), kFlowCount / 3.0, 30);
}

TEST_F(PathSelectorTest, FlowsFromACollapsedTrunkAreSpreadOverAllBackups) {
  // Relay 6 is in the egress's region. The collapse is not known to affect its trunk.
  std::vector<RelayContact> contacts = make_contacts({1, 1, 1, 1, 1, 1});
  contacts[5].region = contacts[kEgress - 1].region;
  builder_ = TopologyBuilder(contacts);
  add_links();
  builder_.add_link(kIngress, 6, 35ms);
  for (RelayId neighbour : {2, 6}) builder_.get_link(kIngress, neighbour).carries_media = true;
  run_for(1s);
  builder_.get_link(kIngress, kEgress).loss_percent = 40;
  capacities_ = {{kEgress, 20}};
  is_bottleneck_shared_ = false;
  run_for(kStep);
  for (RelayId transit : {3, 4, 5}) EXPECT_NEAR(count_flows(transit), kFlowCount / 3.0, 30);
}

TEST_F(PathSelectorTest, MoveSoonAfterAFalseAlarmIsNotLimitedToTheFirstPathThatAnswers) {
  probe_round_trip_ = 80ms;
  extra_round_trips_ = {{kEgress, 60ms}, {4, 60ms}, {5, 60ms}};
  run_for(1s);
  selector_->set_neighbour_usable(now_, kEgress, false);
  run_for(kStep);
  selector_->set_neighbour_usable(now_, kEgress, true);
  run_for(4 * kStep);
  ASSERT_EQ(count_flows(kEgress), kFlowCount);
  capacities_ = {{kEgress, 10}};
  run_for(kStep);
  for (RelayId transit : {3, 4, 5}) EXPECT_NEAR(count_flows(transit), kFlowCount / 3.0, 30);
}

TEST_F(PathSelectorTest, VideoFollowsAudioGraduallyOntoUntriedPaths) {
  probe_round_trip_ = 80ms;
  run_for(1s);
  selector_->set_neighbour_usable(now_, kEgress, false);
  run_for(kStep);
  EXPECT_EQ(count_flows(kEgress), 0);
  EXPECT_GT(count_video_flows(kEgress), kFlowCount * 0.95);
  run_for(400ms);
  EXPECT_GT(count_moved_video_flows(), kFlowCount * 0.1);
  EXPECT_LT(count_moved_video_flows(), kFlowCount * 0.8);
  EXPECT_EQ(count_video_flows(kEgress), 0);
  run_for(600ms);
  EXPECT_EQ(count_moved_video_flows(), kFlowCount);
}

TEST_F(PathSelectorTest, VideoFollowsSlowlyWhileProbesMeetAQueue) {
  run_for(1s);
  selector_->set_neighbour_usable(now_, kEgress, false);
  probe_round_trip_ = 180ms;
  run_for(1s);
  EXPECT_LT(count_moved_video_flows(), kFlowCount * 0.2);
  run_for(6s);
  EXPECT_EQ(count_moved_video_flows(), kFlowCount);
}

TEST_F(PathSelectorTest, VideoTakesNoDetourOverUntriedRegionPairs) {
  run_for(1s);
  EXPECT_TRUE(selector_->find_detour(now_, {kIngress}, kEgress, kEgress));
  EXPECT_FALSE(selector_->find_video_detour(now_, {kIngress, kEgress}, 0, kEgress, 0));
}

TEST_F(PathSelectorTest, TransitRelayDoesNotTakeItsOwnLoadForThatOfDetouredVideo) {
  builder_.add_link(5, 4, 10ms);
  run_for(1s);
  selector_->set_neighbour_usable(now_, kEgress, false);
  selector_->set_neighbour_usable(now_, 4, false);
  selector_->set_neighbour_usable(now_, 5, false);
  run_for(3s);
  ASSERT_EQ(count_video_flows(3), kFlowCount);
  EXPECT_TRUE(selector_->find_video_detour(now_, {kIngress, kEgress}, 0, kEgress, 0));
  EXPECT_FALSE(selector_->find_video_detour(now_, {5, kIngress, kEgress}, 1, kEgress, 0));
}

TEST_F(PathSelectorTest, FirstAudioThroughATransitRelayIsCopiedUntilAProbeIsAnswered) {
  cut_link(kIngress, kEgress);
  run_for(kStep);
  EXPECT_EQ(last_choice_->audio_copy_route, (Route{kIngress, 4, kEgress}));
  run_for(300ms);
  EXPECT_TRUE(last_choice_->audio_copy_route.empty());
}

TEST_F(PathSelectorTest, AudioStaysOnItsWorkingPathDuringATrialAndReturnsIfThatFails) {
  run_for(1s);
  builder_.add_link(kIngress, kEgress, 200ms);
  for (int step = 0; step < 200 && last_choice_->route[1] == kEgress; ++step) run_for(kStep);
  ASSERT_NE(last_choice_->route[1], kEgress);
  EXPECT_EQ(last_choice_->audio_copy_route, (Route{kIngress, kEgress}));
  black_holes_ = {3, 4, 5};
  const Route direct_route{kIngress, kEgress};
  for (int step = 0; step < 150; ++step) {
    run_for(kStep);
    ASSERT_TRUE(last_choice_->route == direct_route || last_choice_->audio_copy_route == direct_route) << step;
  }
  EXPECT_EQ(last_choice_->route, direct_route);
}

TEST_F(PathSelectorTest, TrialEndsWhenTheNewPathHasCarriedTheAudio) {
  run_for(1s);
  builder_.add_link(kIngress, kEgress, 200ms);
  run_for(6s);
  EXPECT_NE(last_choice_->route[1], kEgress);
  EXPECT_TRUE(last_choice_->audio_copy_route.empty());
}

TEST_F(PathSelectorTest, SecondFailureMovesFlowsOnlyToAPathThatHasAnsweredSinceTheFirst) {
  run_for(1s);
  black_holes_ = {3, 4};
  selector_->set_neighbour_usable(now_, kEgress, false);
  run_for(160ms);
  selector_->set_neighbour_usable(now_, 3, false);
  const double earlier_count = count_flows(4);
  run_for(kStep);
  EXPECT_EQ(count_flows(3), 0);
  EXPECT_EQ(count_flows(4), earlier_count);
}

TEST_F(PathSelectorTest, ProbesAcrossFullRegionPairsAreBounded) {
  for (RelayId next_hop : {2, 3, 4, 5}) {
    LinkAdvert& link = builder_.get_link(kIngress, next_hop);
    link.carries_media = true;
    link.limit_code = kAllAudioLimit / kPriorityLimitStep;
  }
  run_for(5s);
  probe_count_ = 0;
  run_for(10s);
  // Five a second on the path in use, and one for all backups.
  EXPECT_NEAR(static_cast<double>(probe_count_), 60, 8);
}

TEST_F(PathSelectorTest, PathWithOnlyReportsIsProbedAsABackup) {
  selector_->set_topology(builder_.build_topology(kIngress));
  for (int step = 0; step < 500; ++step, now_ += kStep) {
    if (step % 12 == 0) selector_->select_path(now_, kEgress, 1, make_priority(Layer::kAudio, 0), 80);
    exchange_probes();
  }
  EXPECT_NEAR(static_cast<double>(probe_count_), 20, 4);
}

TEST_F(PathSelectorTest, FalseAlarmLeavesEveryFlowWhereItWas) {
  run_for(1s);
  selector_->set_neighbour_usable(now_, kEgress, false);
  run_for(60ms);
  selector_->set_neighbour_usable(now_, kEgress, true);
  run_for(kStep);
  EXPECT_EQ(count_flows(kEgress), kFlowCount);
}

TEST_F(PathSelectorTest, AudioReturnsAfterAFalseAlarmOnlyIfAProbeIsAnsweredInTime) {
  video_size_ = 0;
  for (const Duration queue_delay : {0ms, 150ms}) {
    run_for(2s);
    extra_round_trips_[kEgress] = queue_delay;
    selector_->set_neighbour_usable(now_, kEgress, false);
    run_for(60ms);
    selector_->set_neighbour_usable(now_, kEgress, true);
    run_for(300ms);
    EXPECT_EQ(count_flows(kEgress), queue_delay == 0ms ? kFlowCount : 0);
  }
}

TEST_F(PathSelectorTest, RepeatedShortFailuresDoNotExtendAFalseAlarm) {
  video_size_ = 0;
  run_for(2s);
  extra_round_trips_[kEgress] = 100ms;
  for (int failure_index = 0; failure_index < 5; ++failure_index) {
    selector_->set_neighbour_usable(now_, kEgress, false);
    run_for(60ms);
    selector_->set_neighbour_usable(now_, kEgress, true);
    if (failure_index == 4) extra_round_trips_.clear();
    run_for(300ms);
  }
  EXPECT_EQ(count_flows(kEgress), 0);
}

TEST_F(PathSelectorTest, ReplayedAudioMovesNoFlowsOffADetourButLastingOverloadDoes) {
  run_for(1s);
  selector_->set_neighbour_usable(now_, kEgress, false);
  run_for(200ms);
  const double flow_count = count_flows(3);
  const auto report_overload = [&] {
    selector_->record_bottleneck(
        now_, kIngress, 3, {.capacity = kFlowRate * 30, .audio_rate = kFlowRate * 36, .media_rate = kFlowRate * 36});
    run_for(100ms);
  };
  report_overload();
  EXPECT_EQ(count_flows(3), flow_count);
  run_for(400ms);
  report_overload();
  EXPECT_LT(count_flows(3), flow_count);
}

TEST_F(PathSelectorTest, OffloadAvoidsAPathWithALongQueueOfUnknownCapacity) {
  extra_round_trips_[3] = 220ms;
  run_for(2500ms);
  capacities_ = {{kEgress, 10}};
  run_for(kStep);
  EXPECT_EQ(count_flows(kEgress), 0);
  EXPECT_EQ(count_flows(3), 0);
}

// K887. A vacated bottleneck sheds nothing.
TEST_F(PathSelectorTest, NewFlowAvoidsABottleneckWithoutCapacityForItsAudio) {
  selector_->set_topology(builder_.build_topology(kIngress));
  const auto select_next_hop = [this](uint64_t flow_hash) {
    return selector_->select_path(now_, kEgress, flow_hash, make_priority(Layer::kAudio, 0), 150)->route[1];
  };
  ASSERT_EQ(select_next_hop(0), kEgress);
  selector_->record_bottleneck(now_, kIngress, kEgress, {.capacity = DataRate::from_kbit_s(100)});
  exchange_probes();
  now_ += 60ms;
  exchange_probes();
  EXPECT_EQ(select_next_hop(1), 3);
}

TEST_F(PathSelectorTest, AudioMovesToANarrowLossyPathOnlyIfItDoesNotFit) {
  cut_link(kIngress, 4);
  cut_link(kIngress, 5);
  builder_.get_link(kIngress, 3).loss_percent = 15;
  run_for(2s);
  const auto report_audio_rate = [&](DataRate rate) {
    selector_->record_bottleneck(now_, kIngress, 3, {.capacity = kFlowRate * 20});
    selector_->record_bottleneck(now_, kIngress, kEgress,
                                 {.capacity = kFlowRate * 100, .audio_rate = rate, .media_rate = rate});
    run_for(500ms);
  };
  report_audio_rate(kFlowRate * 80);
  EXPECT_EQ(count_flows(3), 0);
  report_audio_rate(kFlowRate * 100);
  EXPECT_GT(count_flows(3), 0);
}

TEST_F(PathSelectorTest, LongQueueOfARegionPairThatHoldsItsLoadMovesNoFlows) {
  capacities_ = {{kEgress, 2 * kFlowCount}};
  measured_hops_ = {kEgress};
  for (Duration queue_delay = 0ms; queue_delay <= 240ms; queue_delay += 40ms) {
    extra_round_trips_[kEgress] = queue_delay;
    run_for(2s);
  }
  EXPECT_EQ(get_max_move_count(), 0);
}

TEST_F(PathSelectorTest, BlackHoleGetsAudioCopiesAndIsThenAvoided) {
  cut_link(kIngress, kEgress);
  run_for(1s);
  ASSERT_EQ(count_flows(3), kFlowCount);
  black_holes_ = {3};
  run_for(400ms);
  ASSERT_FALSE(last_choice_->audio_copy_route.empty());
  EXPECT_FALSE(last_choice_->audio_copy_route.contains(3));
  run_for(300ms);
  EXPECT_EQ(count_flows(3), 0);
  run_for(30s);
  EXPECT_EQ(count_flows(3), 0);
  EXPECT_FALSE(last_choice_->is_egress_suspect);
}

TEST_F(PathSelectorTest, DuplicatesOfASuspectPathAreSpreadOverAllBackups) {
  run_for(1s);
  extra_round_trips_[kEgress] = 10s;
  run_for(400ms);
  ASSERT_EQ(count_flows(kEgress), kFlowCount);
  std::map<RelayId, double> copy_counts;
  for (size_t flow = 0; flow < kFlowCount; ++flow) {
    const PathChoice* choice = selector_->select_path(now_, kEgress, mix_bits(flow), 0, 150);
    ASSERT_FALSE(choice->audio_copy_route.empty());
    ++copy_counts[choice->audio_copy_route[1]];
  }
  for (RelayId transit : {3, 4, 5}) EXPECT_NEAR(copy_counts[transit], kFlowCount / 3.0, 30);
}

TEST_F(PathSelectorTest, BlackHolesOnThePathAndItsBackupAreBothAvoided) {
  cut_link(kIngress, kEgress);
  run_for(1s);
  black_holes_ = {3, 4};
  run_for(800ms);
  EXPECT_EQ(count_flows(5), kFlowCount);
}

TEST_F(PathSelectorTest, SilentEgressIsSuspectButKeepsItsRoute) {
  run_for(1s);
  black_holes_ = {kEgress};
  run_for(3s);
  EXPECT_TRUE(last_choice_->is_egress_suspect);
  EXPECT_EQ(get_max_move_count(), 0);
}

TEST_F(PathSelectorTest, EgressThatAllNeighboursReportDeadIsUnreachableUntilItReturns) {
  run_for(1s);
  for (RelayId neighbour : {1, 3, 4, 5}) cut_link(neighbour, kEgress);
  run_for(200ms);
  EXPECT_TRUE(last_choice_->is_egress_suspect);
  run_for(200ms);
  EXPECT_FALSE(last_choice_);
  builder_.add_link(5, kEgress, 33ms);
  run_for(kStep);
  EXPECT_EQ(count_flows(5), kFlowCount);
}

TEST_F(PathSelectorTest, UnrepairablePathCopiesAudioAndLosesItsFlows) {
  run_for(1s);
  builder_.get_link(kIngress, kEgress).loss_percent = 45;
  run_for(kStep);
  EXPECT_EQ(last_choice_->audio_copy_route, (Route{kIngress, 3, kEgress}));
  run_for(3s);
  EXPECT_LT(count_flows(kEgress), kFlowCount * 0.05);
}

TEST_F(PathSelectorTest, TwoPathCopyModeOverridesTheNeedForCopies) {
  selector_.emplace(PathSelectorConfig{.two_path_copies = TwoPathCopyMode::kAlways}, kIngress, 1);
  run_for(1s);
  EXPECT_FALSE(last_choice_->audio_copy_route.empty());
  selector_.emplace(PathSelectorConfig{.two_path_copies = TwoPathCopyMode::kOff}, kIngress, 1);
  run_for(1s);
  builder_.get_link(kIngress, kEgress).loss_percent = 45;
  run_for(kStep);
  EXPECT_TRUE(last_choice_->audio_copy_route.empty());
}

TEST_F(PathSelectorTest, DrainingTransitRelayLosesItsFlowsAtOnce) {
  cut_link(kIngress, kEgress);
  run_for(1s);
  builder_.set_draining(3);
  run_for(kStep);
  EXPECT_EQ(count_flows(3), 0);
}

TEST_F(PathSelectorTest, UnevenUnknownCapacitiesAreFoundWithinFiveSeconds) {
  run_for(1s);
  capacities_ = {{kEgress, 40}, {3, 80}, {4, 420}, {5, 260}};
  run_for(5s);
  for (const auto& [next_hop, capacity] : capacities_) EXPECT_LE(count_flows(next_hop), capacity) << next_hop;
  const auto settled_next_hops = next_hops_;
  run_for(8s);
  EXPECT_EQ(next_hops_, settled_next_hops);
  EXPECT_LE(get_max_move_count(), 3);
}

TEST_F(PathSelectorTest, OverloadOfEveryPathDoesNotOscillate) {
  run_for(1s);
  capacities_ = {{kEgress, 100}, {3, 100}, {4, 100}, {5, 100}};
  run_for(30s);
  EXPECT_LE(get_max_move_count(), 3);
  for (const auto& [next_hop, capacity] : capacities_) EXPECT_GT(count_flows(next_hop), capacity * 0.7) << next_hop;
}

TEST_F(PathSelectorTest, AlwaysBestPathOscillates) {
  selector_.emplace(PathSelectorConfig{.always_best_path = true}, kIngress, 1);
  run_for(1s);
  capacities_ = {{kEgress, 40}, {3, 260}, {4, 300}, {5, 300}};
  run_for(5s);
  EXPECT_GT(get_max_move_count(), 20);
}

TEST_F(PathSelectorTest, CachedDetourIsReplacedAtOnceWhenItFails) {
  cut_link(kIngress, 4);
  cut_link(kIngress, 5);
  selector_->set_topology(builder_.build_topology(kIngress));
  EXPECT_EQ(selector_->find_detour(now_, {kIngress}, kEgress, kEgress)->route[1], 3);
  builder_.add_link(kIngress, 5, 33ms);
  cut_link(3, kEgress);
  selector_->set_topology(builder_.build_topology(kIngress));
  EXPECT_EQ(selector_->find_detour(now_, {kIngress}, kEgress, kEgress)->route[1], 5);
}

TEST_F(PathSelectorTest, DetourRepeatsNoRelayAndRespectsTheHopLimit) {
  selector_->set_topology(builder_.build_topology(kIngress));
  const auto detour = selector_->find_detour(now_, {3, kIngress}, kEgress, kEgress);
  ASSERT_TRUE(detour);
  EXPECT_EQ(detour->route, (Route{3, kIngress, 4, kEgress}));
  EXPECT_EQ(detour->delay, 52ms);
  EXPECT_FALSE(selector_->find_detour(now_, {10, 11, 12, 13, kIngress}, kEgress, kEgress));
  EXPECT_TRUE(selector_->find_detour(now_, {10, 11, 12, 13, kIngress}, kEgress, kNoRelay));
}

}  // namespace
}  // namespace wovenline
