#include "link/clock/mesh_clock.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "common/random.h"
#include "link/clock/clock_probe.h"

namespace wovenline {
namespace {

constexpr Duration kEpoch = 500'000h;

// Relays in regions along a line. Eastward probes take 120 ms per region and westward ones 40 ms.
class MeshClockTest : public testing::Test {
 protected:
  struct Node {
    int region = 0;
    Duration wall_error{};
    Duration origin{};
    int64_t drift_ppm = 0;
    std::unique_ptr<MeshClock> clock;
  };

  // wall_errors holds one list per region.
  void start_mesh(const std::vector<std::vector<Duration>>& wall_errors) {
    for (size_t region = 0; region < wall_errors.size(); ++region) {
      for (Duration error : wall_errors[region]) nodes_.push_back({static_cast<int>(region), error});
    }
    for (size_t index = 0; index < nodes_.size(); ++index) restart_node(index);
  }

  void restart_node(size_t index) {
    Node& node = nodes_[index];
    node.origin = random_.draw_duration(0s, 100h);
    node.drift_ppm = random_.draw_chance(0.5) ? 100 : -100;
    node.clock = std::make_unique<MeshClock>(MeshClockConfig{}, get_local_time(node), get_wall_time(node));
    for (size_t peer = 0; peer < nodes_.size(); ++peer) send_probe(index, peer);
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
        if (time_ % 250ms == 0s) node.clock->observe_wall_clock(get_local_time(node), get_wall_time(node));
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

 private:
  struct Probe {
    size_t sender = 0;
    size_t receiver = 0;
    std::array<uint8_t, kClockProbeSize> bytes{};
  };

  Instant get_local_time(const Node& node) const {
    return Instant{node.origin + time_ + time_ * node.drift_ppm / 1'000'000};
  }
  MeshTime get_wall_time(const Node& node) const { return MeshTime{kEpoch + time_ + node.wall_error}; }

  void send_probe(size_t sender, size_t receiver) {
    const int distance = nodes_[receiver].region - nodes_[sender].region;
    if (sender == receiver || std::abs(distance) > 1) return;
    Probe probe{sender, receiver};
    ByteWriter writer(probe.bytes);
    nodes_[sender].clock->write_probe(get_local_time(nodes_[sender]), receiver + 1, writer);
    ASSERT_TRUE(writer.is_valid());
    const Duration delay = distance == 0 ? 250us : (distance > 0 ? 120ms : 40ms) + random_.draw_duration(0ms, 5ms);
    if (!random_.draw_chance(loss_fraction_)) probes_.emplace(time_ + delay, probe);
  }

  void deliver_probe() {
    const auto entry = probes_.extract(probes_.begin());
    const Probe& probe = entry.mapped();
    time_ = entry.key();
    const Node& node = nodes_[probe.receiver];
    if (node.clock->receive_probe(get_local_time(node), probe.sender + 1, probe.bytes)) {
      send_probe(probe.receiver, probe.sender);
    }
  }

  Random random_{1};
  Duration time_{};
  std::multimap<Duration, Probe> probes_;
};

TEST_F(MeshClockTest, HealthyMeshIsTightAndMeasuresAsymmetry) {
  start_mesh({{0ms, 1ms}, {-1ms, 0ms}});
  run_for(10ms);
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
    restart_node(1);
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
