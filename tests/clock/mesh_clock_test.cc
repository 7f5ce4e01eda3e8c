#include "link/clock/mesh_clock.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "common/random.h"
#include "link/clock/clock_probe.h"

namespace wovenline {
namespace {

constexpr Duration kEpoch = 500'000h;

// Relays in regions along a line. By default, eastward probes take 120 ms per region and westward ones 40 ms.
class MeshClockTest : public testing::Test {
 protected:
  struct Node {
    int region = 0;
    Duration wall_error{};
    Duration origin{};
    int64_t drift_ppm = 0;
    std::optional<Duration> ntp_error_bound;
    // Without NTP, the wall clock drifts with the monotonic clock.
    bool has_drifting_wall_clock = false;
    std::unique_ptr<MeshClock> clock;
  };

  // wall_errors holds one list per region.
  void start_mesh(const std::vector<std::vector<Duration>>& wall_errors) {
    for (size_t region = 0; region < wall_errors.size(); ++region) {
      for (Duration error : wall_errors[region]) nodes_.push_back({static_cast<int>(region), error});
    }
    for (size_t index = 0; index < nodes_.size(); ++index) reboot_node(index);
  }

  void reboot_node(size_t index) {
    Node& node = nodes_[index];
    node.origin = random_.draw_duration(0s, 100h);
    node.drift_ppm = random_.draw_chance(0.5) ? 100 : -100;
    restart_node(index, {});
  }

  ByteVector save_state(size_t index) const { return nodes_[index].clock->save_state(get_local_time(nodes_[index])); }

  void restart_node(size_t index, const ByteVector& state) {
    Node& node = nodes_[index];
    node.clock =
        std::make_unique<MeshClock>(MeshClockConfig{.saved_state = state}, get_local_time(node), get_wall_time(node));
    // As when the trunks are established anew.
    std::erase_if(probes_,
                  [&](const auto& entry) { return entry.second.sender == index || entry.second.receiver == index; });
    for (size_t peer = 0; peer < nodes_.size(); ++peer) {
      if (!nodes_[peer].clock) continue;
      nodes_[peer].clock->remove_neighbour(index + 1);
      send_probe(index, peer);
      send_probe(peer, index);
    }
  }

  // Calls check every 10 ms.
  void run_for(
      Duration duration, const std::function<void()>& check = [] {}) {
    for (const Duration end = time_ + duration; time_ < end && !HasFailure();) {
      const Duration step_end = time_ + 10ms;
      while (!probes_.empty() && probes_.begin()->first <= step_end) deliver_probe();
      time_ = step_end;
      for (size_t index = 0; index < nodes_.size(); ++index) {
        Node& node = nodes_[index];
        if (node.has_drifting_wall_clock) node.wall_error += Duration{10ms} * node.drift_ppm / 1'000'000;
        if (time_ % 250ms == 0s) {
          node.clock->observe_wall_clock(get_local_time(node), get_wall_time(node), node.ntp_error_bound);
        }
        for (size_t peer = 0; (time_ + index * 70ms) % 1s == 0s && peer < nodes_.size(); ++peer)
          send_probe(index, peer);
      }
      check();
    }
  }

  // The bounds of a relay, relative to true time.
  std::optional<OffsetInterval> get_error(const Node& node) const {
    const std::optional<MeshClockReading> reading = node.clock->get_reading(get_local_time(node));
    if (!reading) return std::nullopt;
    const TimeBounds bounds = reading->get_bounds(get_local_time(node));
    return OffsetInterval{bounds.earliest - MeshTime{kEpoch + time_}, bounds.latest - MeshTime{kEpoch + time_}};
  }

  // Checks that each relay is ready, with bounds that contain true time plus error.
  void expect_bounds(Duration max_width, Duration error = 0s) const {
    for (const Node& node : nodes_) {
      const std::optional<OffsetInterval> interval = get_error(node);
      ASSERT_TRUE(interval);
      EXPECT_TRUE(interval->contains(error) && interval->get_width() <= max_width)
          << "relay " << &node - nodes_.data() << " at " << to_seconds(time_)
          << " s: " << to_milliseconds(interval->min) << " to " << to_milliseconds(interval->max) << " ms";
    }
  }

  // Checks that the bounds of each relay that is ready contain true time.
  void expect_true_time() const {
    for (const Node& node : nodes_) {
      const OffsetInterval interval = get_error(node).value_or(OffsetInterval{});
      ASSERT_TRUE(interval.contains(0s)) << "relay " << &node - nodes_.data() << " at " << to_seconds(time_)
                                         << " s: " << to_milliseconds(interval.min) << " to "
                                         << to_milliseconds(interval.max) << " ms";
    }
  }

  void expect_common_time() const {
    for (const Node& first : nodes_) {
      for (const Node& second : nodes_) {
        if (get_error(first) && get_error(second)) {
          ASSERT_TRUE(get_error(first)->overlaps(*get_error(second))) << "at " << to_seconds(time_) << " s";
        }
      }
    }
  }

  std::vector<Node> nodes_;
  double loss_fraction_ = 0;
  Duration eastward_delay_ = 120ms;
  Duration westward_delay_ = 40ms;
  bool are_regions_connected_ = true;

 private:
  struct Probe {
    size_t sender = 0;
    size_t receiver = 0;
    std::array<uint8_t, kMaxClockProbeSize> bytes{};
    size_t size = 0;
  };

  Instant get_local_time(const Node& node) const {
    return Instant{node.origin + time_ + time_ * node.drift_ppm / 1'000'000};
  }
  MeshTime get_wall_time(const Node& node) const { return MeshTime{kEpoch + time_ + node.wall_error}; }

  void send_probe(size_t sender, size_t receiver) {
    const int distance = nodes_[receiver].region - nodes_[sender].region;
    if (sender == receiver || std::abs(distance) > (are_regions_connected_ ? 1 : 0)) return;
    Probe probe{sender, receiver};
    ByteWriter writer(probe.bytes);
    nodes_[sender].clock->write_probe(get_local_time(nodes_[sender]), receiver + 1, writer);
    ASSERT_TRUE(writer.is_valid());
    probe.size = writer.get_size();
    const Duration delay =
        distance == 0 ? 250us : (distance > 0 ? eastward_delay_ : westward_delay_) + random_.draw_duration(0ms, 5ms);
    if (!random_.draw_chance(loss_fraction_)) probes_.emplace(time_ + delay, probe);
  }

  void deliver_probe() {
    const auto entry = probes_.extract(probes_.begin());
    const Probe& probe = entry.mapped();
    time_ = entry.key();
    const Node& node = nodes_[probe.receiver];
    if (node.clock->receive_probe(get_local_time(node), probe.sender + 1, Bytes(probe.bytes).first(probe.size))) {
      send_probe(probe.receiver, probe.sender);
    }
  }

  Random random_{1};
  Duration time_{};
  std::multimap<Duration, Probe> probes_;
};

TEST_F(MeshClockTest, HealthyMeshIsTightAndMeasuresAsymmetry) {
  start_mesh({{0ms, 1ms}, {-1ms, 0ms}});
  run_for(1s);
  loss_fraction_ = 0.3;
  run_for(60s, [&] { expect_bounds(11ms); });
  EXPECT_NEAR(nodes_[0].clock->get_forward_delay_share(4), 0.75, 0.03);
  EXPECT_NEAR(nodes_[3].clock->get_forward_delay_share(1), 0.25, 0.03);
}

TEST_F(MeshClockTest, WallClocksAtTheirErrorLimitStayCorrect) {
  start_mesh({{5ms, -5ms, 5ms}, {-5ms, 5ms}});
  run_for(1s);
  run_for(200s, [&] { expect_bounds(25ms); });
}

TEST_F(MeshClockTest, IgnoresStepsOfOneRelayOneRegionOrAll) {
  start_mesh({{0ms, 0ms}, {0ms, 0ms}});
  run_for(1s);
  for (size_t stepped_count : {1, 2, 4}) {
    for (Duration step : std::initializer_list<Duration>{1h, -1h, 80ms, -80ms, 8ms}) {
      for (size_t index = 0; index < stepped_count; ++index) nodes_[index].wall_error = step;
      run_for(30s, [&] { expect_bounds(18ms); });
      for (Node& node : nodes_) node.wall_error = 0s;
      run_for(40s, [&] { expect_bounds(18ms); });
      expect_bounds(11ms);
    }
  }
}

TEST_F(MeshClockTest, NeverAcceptsLastingStepThatDistantNeighbourCannotSee) {
  start_mesh({{0ms}, {0ms}});
  run_for(1s);
  nodes_[0].wall_error = 30ms;
  run_for(1h, [&] { expect_bounds(185ms); });
}

TEST_F(MeshClockTest, OutvotesDriftingWallClock) {
  start_mesh({{0ms, 0ms, 0ms}});
  run_for(1s);
  for (Duration error_per_step : {1us, 10us}) {
    run_for(300s, [&] {
      nodes_[0].wall_error += error_per_step;
      expect_common_time();
    });
    expect_bounds(13ms);
  }
}

TEST_F(MeshClockTest, OutvotesWallClockThatIsWrongAtStartup) {
  start_mesh({{1h, 0ms}, {0ms, 0ms}});
  run_for(1s, [&] { expect_common_time(); });
  run_for(2s);
  run_for(200s, [&] { expect_bounds(13ms); });
}

TEST_F(MeshClockTest, RestartedRelayWithWrongWallClockIsReadyAfterOneRoundTrip) {
  start_mesh({{0ms, 0ms}});
  for (Duration error : std::initializer_list<Duration>{80ms, -1h, -kEpoch}) {
    run_for(5s);
    nodes_[1].wall_error = error;
    reboot_node(1);
    EXPECT_FALSE(get_error(nodes_[1]));
    run_for(10s, [&] { expect_bounds(13ms); });
  }
}

TEST_F(MeshClockTest, TieWidensThenResolves) {
  start_mesh({{0ms, 80ms}});
  run_for(1010ms);
  expect_bounds(95ms);
  run_for(60s, [&] { expect_common_time(); });
  expect_bounds(13ms);
}

TEST_F(MeshClockTest, OpposingLocalMajoritiesConverge) {
  start_mesh({{0h, 0h}, {0h, 0h}, {1h, 1h}, {1h, 1h}});
  run_for(15s);
  run_for(100s, [&] { expect_common_time(); });
}

TEST_F(MeshClockTest, FollowsCorrectionOfAllWallClocksWithoutDisagreement) {
  start_mesh({{0ms, 0ms}, {0ms, 0ms}, {0ms}});
  run_for(5s);
  for (Node& node : nodes_) node.wall_error = -80ms;
  run_for(170s, [&] { expect_common_time(); });
  expect_bounds(11ms, -80ms);
}

TEST_F(MeshClockTest, RelayWithoutAnswersIsReadyAfterTimeoutAndFollowsCorrection) {
  start_mesh({{0ms}});
  run_for(500ms);
  EXPECT_FALSE(get_error(nodes_[0]));
  run_for(510ms);
  nodes_[0].wall_error = 1h;
  run_for(100s, [&] { expect_bounds(32ms); });
  run_for(30s);
  expect_bounds(11ms, 1h);
}

constexpr std::array<Duration, 10> kWallClockErrors{8ms, -8ms, 30ms, -30ms, 120ms, -120ms, 300ms, -300ms, 1h, -1h};

TEST_F(MeshClockTest, AllRelaysRestartWithWrongWallClocksAndOtherRoutes) {
  start_mesh({{0ms}, {0ms, 0ms}});
  for (Duration error : kWallClockErrors) {
    run_for(10s, [&] { expect_true_time(); });
    const std::array states{save_state(0), save_state(1), save_state(2)};
    run_for(kClockStateInterval);
    std::swap(eastward_delay_, westward_delay_);
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].wall_error = index == 0 ? error : -error;
      restart_node(index, states[index]);
    }
    run_for(500ms, [&] { expect_true_time(); });
    run_for(10s, [&] { expect_bounds(15ms); });
    for (Node& node : nodes_) node.wall_error = 0s;
  }
}

TEST_F(MeshClockTest, RegionRebootsWithWrongWallClocks) {
  start_mesh({{0ms}, {0ms, 0ms}});
  for (Duration error : kWallClockErrors) {
    run_for(30s, [&] { expect_true_time(); });
    expect_bounds(11ms);
    for (size_t index : {1, 2}) nodes_[index].wall_error = error;
    for (size_t index : {1, 2}) reboot_node(index);
    run_for(3s, [&] { expect_true_time(); });
    // The round trip with its jitter, and the neighbour's own width.
    run_for(150s, [&] { expect_bounds(std::min<Duration>(182ms, 4 * std::chrono::abs(error) + 30ms)); });
    for (Node& node : nodes_) node.wall_error = 0s;
  }
}

TEST_F(MeshClockTest, RebootDuringRouteChangeKeepsTrueTime) {
  start_mesh({{0ms}, {0ms}});
  for (const auto& [eastward, westward] : {std::pair{330ms, 3ms}, {3ms, 330ms}, {40ms, 120ms}, {330ms, 330ms}}) {
    for (Duration error : std::initializer_list<Duration>{0ms, 25ms, -25ms, 300ms, -300ms}) {
      run_for(60s, [&] { expect_true_time(); });
      expect_bounds(11ms);
      eastward_delay_ = eastward;
      westward_delay_ = westward;
      nodes_[1].wall_error = error;
      reboot_node(1);
      run_for(30s, [&] { expect_true_time(); });
      eastward_delay_ = 120ms;
      westward_delay_ = 40ms;
      nodes_[1].wall_error = 0s;
    }
  }
}

TEST_F(MeshClockTest, RouteChangeShortlyBeforeRebootCostsLittlePrecision) {
  start_mesh({{0ms}, {0ms}});
  run_for(12s);
  eastward_delay_ = 300ms;
  run_for(5s);
  reboot_node(1);
  run_for(10s, [&] { expect_true_time(); });
  // Four probes leave up to the 5 ms of jitter in the baseline, which counts four times.
  expect_bounds(31ms);
}

TEST_F(MeshClockTest, OneProbeThatMatchesTheBaselineByChanceConfirmsNothing) {
  start_mesh({{0ms}, {0ms}});
  run_for(10s);
  nodes_[1].wall_error = -35ms;
  westward_delay_ = 5ms;
  eastward_delay_ = 330ms;
  reboot_node(1);
  for (Duration delay : {330ms, 330ms, 155ms, 120ms, 120ms}) {
    eastward_delay_ = delay;
    run_for(1s, [&] { expect_true_time(); });
  }
}

TEST_F(MeshClockTest, WidthsDoNotAddUpOverRebootsOfDistantRelays) {
  start_mesh({{0ms}, {0ms}});
  for (size_t count = 0; count < 10; ++count) {
    run_for(6s, [&] { expect_true_time(); });
    expect_bounds(16ms);
    reboot_node(count % 2);
  }
}

TEST_F(MeshClockTest, CorrectRelayRebootsBesideImpreciseNeighbour) {
  start_mesh({{0ms}, {0ms}});
  run_for(10s);
  nodes_[1].wall_error = 100ms;
  reboot_node(1);
  run_for(10s);
  reboot_node(0);
  run_for(30s, [&] { expect_true_time(); });
  EXPECT_LT(get_error(nodes_[0]).value().get_width(), 20ms);
}

TEST_F(MeshClockTest, TwoWrongRebootsEndWithOnePreciseRelay) {
  start_mesh({{0ms}, {0ms}});
  for (size_t index : {1, 0}) {
    run_for(10s, [&] { expect_true_time(); });
    nodes_[index].wall_error = index == 0 ? 60ms : -60ms;
    reboot_node(index);
  }
  run_for(300s, [&] { expect_common_time(); });
  EXPECT_LT(get_error(nodes_[0]).value().get_width() + get_error(nodes_[1]).value().get_width(), 195ms);
}

TEST_F(MeshClockTest, RegionThatRebootedInIsolationJoinsTheOlderScale) {
  start_mesh({{0ms}, {0ms, 0ms}});
  run_for(10s);
  are_regions_connected_ = false;
  for (size_t index : {1, 2}) nodes_[index].wall_error = -30ms;
  for (size_t index : {1, 2}) reboot_node(index);
  run_for(30s);
  are_regions_connected_ = true;
  run_for(2s);
  run_for(200s, [&] { expect_true_time(); });
}

TEST_F(MeshClockTest, PartitionThatFollowedItsWrongWallClocksIsNotMistakenForTheOldScale) {
  start_mesh({{0ms}, {0ms, 0ms}});
  run_for(10s);
  are_regions_connected_ = false;
  for (size_t index : {1, 2}) nodes_[index].wall_error = -30ms;
  run_for(200s);
  are_regions_connected_ = true;
  run_for(2s);
  run_for(300s, [&] { expect_common_time(); });
}

TEST_F(MeshClockTest, SecondStepIntoAWideIntervalIsNotTrusted) {
  start_mesh({{0ms}, {0ms}});
  run_for(5s);
  nodes_[0].wall_error = 1h;
  run_for(600s);
  nodes_[0].wall_error = 20ms;
  run_for(60s, [&] { expect_true_time(); });
  nodes_[0].wall_error = 0ms;
  run_for(30s, [&] { expect_true_time(); });
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, NewRelayInANewRegionTrustsItsWallClock) {
  start_mesh({{0ms, 0ms}});
  run_for(10s);
  nodes_.push_back({.region = 1});
  reboot_node(2);
  run_for(1250ms, [&] { expect_true_time(); });
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, NewRelayWaitsForNtpBesideSynchronizedNeighbours) {
  start_mesh({{0ms}});
  nodes_[0].ntp_error_bound = 2ms;
  nodes_.push_back({.region = 0, .ntp_error_bound = 2ms});
  reboot_node(1);
  run_for(10s);
  nodes_.push_back({.region = 1, .wall_error = 30ms});
  reboot_node(2);
  run_for(300s, [&] { expect_true_time(); });
  nodes_[2].wall_error = 0ms;
  nodes_[2].ntp_error_bound = 2ms;
  run_for(2s);
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, DistantRelayThatLosesNtpCoversItsDrift) {
  start_mesh({{0ms}, {0ms}});
  for (Node& node : nodes_) node.ntp_error_bound = 2ms;
  run_for(10s);
  nodes_[1].ntp_error_bound.reset();
  nodes_[1].has_drifting_wall_clock = true;
  run_for(1h, [&] { expect_bounds(185ms); });
  nodes_[1].ntp_error_bound = 2ms;
  nodes_[1].has_drifting_wall_clock = false;
  nodes_[1].wall_error = 0ms;
  run_for(3s, [&] { expect_true_time(); });
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, NtpConfirmsWallClockAfterRouteChangeButNotAgainstUnchangedRoutes) {
  start_mesh({{0ms}, {0ms}});
  for (Node& node : nodes_) node.ntp_error_bound = 2ms;
  run_for(10s);
  eastward_delay_ = 330ms;
  reboot_node(1);
  run_for(30s);
  expect_bounds(11ms);
  nodes_[1].wall_error = 30ms;
  reboot_node(1);
  run_for(300s, [&] { expect_true_time(); });
}

TEST(MeshClockInputTest, IgnoresTruncatedExpiredAndFutureStates) {
  const Instant save_time{1h};
  const ByteVector state = MeshClock({.expects_neighbours = false}, save_time, MeshTime{kEpoch}).save_state(save_time);
  const auto is_restored = [&](const ByteVector& saved_state, Instant now) {
    const MeshClock clock({.expects_neighbours = false, .saved_state = saved_state}, now, MeshTime{});
    return clock.get_reading(now).value().offset == kEpoch - 1h;
  };
  EXPECT_TRUE(is_restored(state, save_time + 9min));
  EXPECT_FALSE(is_restored(state, save_time + 11min));
  EXPECT_FALSE(is_restored(state, save_time - 1s));
  for (size_t size = 0; size < state.size(); ++size) {
    EXPECT_FALSE(is_restored({state.begin(), state.begin() + size}, save_time)) << size;
  }
}

TEST(MeshClockInputTest, SingleRelayIsReadyAtOnceAndIgnoresRandomProbes) {
  MeshClock clock({.expects_neighbours = false}, Instant{}, MeshTime{kEpoch});
  SeededEntropy entropy(1);
  for (size_t index = 0; index < 10'000; ++index) {
    ByteVector probe(index % 50);
    entropy.fill_bytes(probe);
    clock.receive_probe(Instant{}, 1, probe);
    ASSERT_EQ(clock.get_reading(Instant{}).value().offset, kEpoch);
  }
}

}  // namespace
}  // namespace wovenline
