// A random search over the runbook's operations, each under ordinary conditions of the links. Every mesh has a timely
// path with room for the audio throughout, on relays that its callers may first have to learn of.
// WOVENLINE_OPERATION_SEED sets the first seed.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

enum class Operation : uint8_t { kReplacement, kScaleIn, kRestart, kPolicy, kKeyRotation, kLaneMove, kLateNetwork };
constexpr std::array kOperationNames{"replacement",  "scale_in",  "restart",     "policy",
                                     "key_rotation", "lane_move", "late_network"};
constexpr int kSeedsPerOperation = 6;
constexpr int kCallCount = 10;
// The calls start at 4 s, when the relays that start later have left the link state.
constexpr int kFirstOperationSecond = 14;
constexpr int kStepSeconds = 5;

// Calls run from region a to b. Region c has one relay, and is near enough for a detour only under a policy.
class OperationRun {
 public:
  OperationRun(Operation operation, uint64_t seed)
      : operation_(operation), random_(combine_hashes(seed, static_cast<uint64_t>(operation))) {
    relay_count_ = operation == Operation::kReplacement ? 6 : operation == Operation::kScaleIn ? 10 : 2;
    const bool has_many_workers = random_.draw_chance(0.3) || operation == Operation::kLaneMove;
    worker_count_ = has_many_workers ? 8 : 1;
    const std::string links = draw_links();
    draw_events();
    text_ = fmt::format(R"(duration_s = {0}
seed = {1}
mesh = {{ relay_workers = {2} }}
regions = [{{ name = "a", relays = {3} }}, {{ name = "b", relays = {3} }}, {{ name = "c", relays = 1 }}]
links = [{4}]
events = [{5}]
windows = [{{ name = "operation", from_s = {6}, until_s = {0} }}]
[[calls]]
name = "main"
count = {7}
start_s = 4
ramp_s = 2
from = "a"
to = "b"
video_kbit_s = [150, 400]
key_frames_on_demand = true
access = {{ delay_ms = {9} }}
{8})",
                        end_second_ + 2 * kStepSeconds, seed, worker_count_, relay_count_, links,
                        fmt::join(events_, ",\n"), kFirstOperationSecond, kCallCount,
                        operation == Operation::kLateNetwork ? "tls = true\nsecond_access = { delay_ms = 20 }" : "",
                        access_delay_ms_);
  }

  const std::string& get_text() const { return text_; }

  bool is_video_lossless() const { return is_video_lossless_; }

  Json play_operation() {
    Simulation simulation(parse_scenario(text_, "operation.toml"), 1);
    simulation.run_until(kFirstOperationSecond * 1s);
    if (operation_ == Operation::kPolicy) change_policy(simulation);
    if (operation_ == Operation::kKeyRotation) rotate_key(simulation);
    if (operation_ == Operation::kLaneMove) move_lanes(simulation);
    if (operation_ == Operation::kLateNetwork) add_network_late(simulation);
    return simulation.finish_run();
  }

 private:
  // A full link is short and clean, since loss and delay need room for their repair.
  std::string draw_links() {
    const bool is_full = random_.draw_chance(0.4);
    const bool is_long = !is_full && random_.draw_chance(0.5);
    std::string conditions = fmt::format("delay_ms = {}", is_long ? 130 : 35);
    if (is_full)
      conditions += fmt::format(", capacity_mbit_s = {}", 1.4 + 0.5 * static_cast<double>(random_.draw_below(4)));
    const bool is_lossy = !is_full && random_.draw_chance(0.4);
    if (is_lossy) conditions += ", loss_percent = 10";
    access_delay_ms_ = is_long ? 20 : 50;
    is_video_lossless_ =
        !is_full && !is_lossy && (operation_ == Operation::kKeyRotation || operation_ == Operation::kLaneMove);
    if (random_.draw_chance(0.7)) conditions += ", mtu = 1400";
    const uint64_t detour_hop_ms = 40 + 50 * random_.draw_below(4);
    return fmt::format(R"({{ between = ["a", "b"], {0} }}, {{ between = ["a", "c"], delay_ms = {1} }},
{{ between = ["b", "c"], delay_ms = {1} }})",
                       conditions, operation_ == Operation::kPolicy ? detour_hop_ms : 300);
  }

  void add_event(std::string_view action, int relay_index, int start_second, std::optional<int> end_second = {}) {
    for (const char region : {'a', 'b'}) {
      // The second region follows at once, or in the middle of the step.
      const int delay_seconds = region == 'b' && start_second > 0 ? 2 * static_cast<int>(random_.draw_below(2)) : 0;
      events_.push_back(fmt::format(R"({{ action = "{}", target = "{}-{}", at_s = {}{} }})", action, region,
                                    relay_index, start_second + delay_seconds,
                                    end_second ? fmt::format(", until_s = {}", *end_second + delay_seconds) : ""));
    }
  }

  void draw_events() {
    int& second = end_second_;
    if (operation_ == Operation::kReplacement) {
      for (int index = 2; index < relay_count_; ++index, second += 2 * kStepSeconds) {
        add_event("kill", index, 0, second);
        add_event("drain", index - 2, second + kStepSeconds);
      }
    } else if (operation_ == Operation::kScaleIn) {
      const auto remaining_index = static_cast<int>(random_.draw_below(relay_count_));
      for (int index = 0; index < relay_count_; ++index) {
        if (index != remaining_index) add_event("drain", index, second);
      }
      second += kStepSeconds;
    } else if (operation_ == Operation::kRestart) {
      for (int index = 0; index < relay_count_; ++index, second += 3 * kStepSeconds)
        add_event("drain", index, second, second + kStepSeconds);
    } else {
      if (operation_ == Operation::kLateNetwork) {
        events_.push_back(fmt::format(R"({{ action = "set_access", group = "main", loss_percent = 100, at_s = {} }})",
                                      second + kStepSeconds));
      }
      second += 3 * kStepSeconds;
    }
  }

  void change_policy(Simulation& simulation) {
    const std::array<PolicyTarget, 3> targets{
        {{PolicyScope::kRelay, "a-0"}, {PolicyScope::kRegion, "a"}, {PolicyScope::kLink, "a", "b"}}};
    const PolicyTarget& target = targets[random_.draw_below(targets.size())];
    text_ += fmt::format("# The policy drains {} {}\n", target.name, target.other_name);
    for (const bool is_drained : {true, false}) {
      bool is_stored = false;
      simulation.get_control().change_policy({{.target = target, .is_drained = is_drained}}, [&](const auto& reply) {
        is_stored = std::holds_alternative<TrafficPolicy>(reply);
      });
      simulation.run_until(simulation.get_time() + (is_drained ? 3 : 1) * kStepSeconds * 1s);
      EXPECT_TRUE(is_stored);
    }
  }

  void rotate_key(Simulation& simulation) {
    const MeshKey old_key = simulation.get_control().get_keys().get_active_key();
    const MeshKey new_key{.id = 2, .secret = {42}};
    for (const MeshKeys& keys : {MeshKeys{{old_key, new_key}}, MeshKeys{{new_key, old_key}}, MeshKeys{{new_key}}}) {
      simulation.get_control().set_keys(keys);
      for (RelayIndex relay = 0; relay < simulation.get_scenario().relays.size(); ++relay) {
        simulation.schedule_relay_action(relay, simulation.get_time() + random_.draw_duration(0s, 1s),
                                         [keys](SimulatedRelay& node) { node.get_relay()->set_keys(keys); });
      }
      simulation.run_until(simulation.get_time() + kStepSeconds * 1s);
    }
  }

  // Half of the workers are busy, and then the other half.
  void move_lanes(Simulation& simulation) const {
    static constexpr Duration kInterval = 100ms;
    for (int step = 0; step < 150; ++step) {
      const auto record_loads = [this, step](SimulatedRelay& node) {
        for (int worker = 0; worker < worker_count_; ++worker) {
          const int percent = worker % 2 == step / 75 ? 50 : 5;
          node.get_relay()->record_load(worker,
                                        {.interval = kInterval, .cpu_time = percent * 1ms, .load = percent / 100.0});
        }
      };
      for (RelayIndex relay = 0; relay < simulation.get_scenario().relays.size(); ++relay)
        simulation.schedule_relay_action(relay, simulation.get_time() + step * kInterval, record_loads);
    }
  }

  // The first network fails a step later, and the second comes up just before or after that.
  void add_network_late(Simulation& simulation) {
    const Duration now = simulation.get_time();
    for (CallerIndex caller = 0; caller < 2 * kCallCount; ++caller) {
      simulation.schedule_caller_action(caller, now, [](SimulatedCaller& node) { node.set_second_network_up(false); });
      simulation.schedule_caller_action(caller, now + kStepSeconds * 1s + random_.draw_duration(0ms, 300ms) - 200ms,
                                        [](SimulatedCaller& node) { node.set_second_network_up(true); });
    }
  }

  const Operation operation_;
  Random random_;
  int relay_count_ = 0;
  int worker_count_ = 0;
  int access_delay_ms_ = 0;
  bool is_video_lossless_ = false;
  int end_second_ = kFirstOperationSecond;
  std::vector<std::string> events_;
  std::string text_;
};

using OperationSearch = testing::TestWithParam<size_t>;

TEST_P(OperationSearch, NoGapExceedsASecondAndEveryFlowKeepsItsAudio) {
  const char* seed_text = std::getenv("WOVENLINE_OPERATION_SEED");
  const uint64_t first_seed = seed_text != nullptr ? std::stoull(seed_text) : 1;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedsPerOperation; ++seed) {
    OperationRun run(static_cast<Operation>(GetParam()), seed);
    const Json report = run.play_operation();
    const Json& audio = report["windows"]["operation"]["audio"];
    EXPECT_TRUE(report["exit_status"] == 0 && audio["max_gap_ms"] < 1000 && audio["min_flow_on_time_percent"] >= 98)
        << fmt::format("seed {}: a gap of {} ms, a flow at {}%, violations {}\n{}", seed, audio["max_gap_ms"].dump(),
                       audio["min_flow_on_time_percent"].dump(), report["violations"].dump(), run.get_text());
    const double video_percent = report["windows"]["operation"]["video0"]["on_time_percent"];
    EXPECT_TRUE(!run.is_video_lossless() || video_percent >= 99.95)
        << "seed " << seed << ": video0 at " << video_percent << "%\n"
        << run.get_text();
  }
}

INSTANTIATE_TEST_SUITE_P(Runbook, OperationSearch, testing::Range<size_t>(0, kOperationNames.size()),
                         [](const auto& info) { return kOperationNames[info.param]; });

}  // namespace
}  // namespace wovenline
