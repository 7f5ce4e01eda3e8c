// Seeded sequences of faults, in which the proven age of every packet is compared with its true age.
// WOVENLINE_CLOCK_FIRST_SEED and WOVENLINE_CLOCK_SEED_COUNT select other cases than those of CI.
#include <cstdlib>
#include <sstream>

#include "clock/clock_network.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

enum class Fault : uint8_t {
  kTrunkDelays,
  kAccessDelays,
  kFailover,
  kRestart,
  kReboot,
  kRegionReboot,
  kPause,
  // The clocks are true up to here.
  kSuspension,
  kSenderStandstill,
  kReceiverStandstill,
  kRelayStandstill,
  // The kernels of the second region report false bounds.
  kHostStep,
  kRegionStep,
  kFalseReboot,
};

constexpr std::chrono::seconds kFaultInterval = 6s;
constexpr int kFaultCount = 4;
// Two kernel bounds of up to 8 ms, the jitter of a trunk, and rounding.
constexpr Duration kMaxCostWithCredit = 25ms;
// Two kernel bounds of up to 8 ms and the jitter of a trunk hide a difference of this size.
constexpr Duration kErrorResolution = 22ms;

class RandomClockNetwork final : public ClockNetworkTest {
 public:
  // The faults are those up to last_fault.
  RandomClockNetwork(uint64_t seed, Fault last_fault) {
    random = Random(seed);
    first_count_ = 1 + random.draw_below(2);
    add_hosts(first_count_ + 1 + random.draw_below(3));
    history_ << "seed " << seed << ", relays " << first_count_ << "+" << hosts.size() - first_count_;
    for (size_t second = 1; second < hosts.size(); ++second) {
      for (size_t first = 0; first < second; ++first) set_link(first, second, {250us});
    }
    change_trunk_delays();
    run_for(3s);
    for (const bool is_reversed : {false, true}) start_running_call(is_reversed);
    run_calls(kFaultInterval);
    for (int index = 0; index < kFaultCount; ++index) {
      inject_fault(static_cast<Fault>(random.draw_below(static_cast<size_t>(last_fault) + 1)));
      run_calls(kFaultInterval);
      // NTP corrects a wall clock that has stood still.
      for (Host& host : hosts) host.wall_error *= last_fault > Fault::kRelayStandstill ? 1 : 0;
    }
    // A false bound shows most on another route.
    change_trunk_delays();
    run_calls(2 * kFaultInterval);
  }

  // By how much a proven age was below the true one.
  Duration get_false_bound() const { return false_bound_; }
  // The same for the packets whose error is of neither kind that is_undecidable accepts.
  Duration get_decidable_false_bound() const { return decidable_false_bound_; }
  // Whether the last new calls had the credit of their trunk.
  bool has_credit() const { return has_credit_; }
  // Two routes with one round trip and other delays have the timestamps of a standstill, which the credit must cover.
  bool imitates_standstill() const { return imitates_standstill_; }
  std::string get_history() const { return history_.str(); }

 private:
  void TestBody() override {}

  void check_cost(const Call& call, Duration /*send_time*/) override {
    const auto allowance = allowances_.find(&call);
    const bool has_allowance = allowance != allowances_.end() && now < allowance->second.end_time;
    const Duration error = -call.cost.value_or(0us) - (has_allowance ? allowance->second.error : 0us);
    if (error > decidable_false_bound_ && !is_undecidable(error)) {
      if (decidable_false_bound_ == 0us) history_ << "; DECIDABLE at " << to_seconds(now) << " s";
      decidable_false_bound_ = error;
    }
    if (error <= false_bound_) return;
    if (false_bound_ == 0us) {
      history_ << "; FALSE at " << to_seconds(now) << " s for " << (call.sender.standbys.empty() ? "new" : "running");
      if (!call.route.empty()) history_ << " call " << call.route.front() << "-" << call.route.back();
    }
    false_bound_ = error;
  }

  // Whether a clock's error equals the delay that a route has moved to its other direction, or differs from another
  // error by less than the resolution. undecidable_test.cc has the twins of both kinds, whose kernels are true.
  bool is_undecidable(Duration false_bound) const {
    for (const Duration error : clock_errors_) {
      if (false_bound <= error + kErrorResolution && has_route_shift(error)) return true;
      for (const Duration other_error : clock_errors_) {
        if (false_bound <= error - other_error && error - other_error <= kErrorResolution) return true;
      }
    }
    return false;
  }
  bool has_route_shift(Duration distance) const {
    for (const TestDelays& first : routes_) {
      for (const TestDelays& second : routes_) {
        const Duration rise = second.forward - first.forward;
        const Duration fall = first.reverse - second.reverse;
        // A queue can account for this difference between the round trips.
        const bool has_same_round_trip = std::chrono::abs(rise - fall) <= 20ms + (first.forward + first.reverse) / 10;
        const auto [least, greatest] = std::minmax(rise, fall);
        if (has_same_round_trip && least > 0us &&
            OffsetInterval{least, greatest}.widen_by(kErrorResolution).contains(distance))
          return true;
      }
    }
    return false;
  }
  void record_kernel_differences() {
    for (size_t first = 0; first < first_count_; ++first) {
      for (size_t second = first_count_; second < hosts.size(); ++second)
        clock_errors_.push_back(std::chrono::abs(hosts[first].wall_error - hosts[second].wall_error));
    }
  }

  size_t draw_relay(bool is_second_region) {
    return is_second_region ? first_count_ + random.draw_below(hosts.size() - first_count_)
                            : random.draw_below(first_count_);
  }
  Duration draw_error() { return random.draw_duration(15ms, random.draw_chance(0.5) ? 100ms : 900ms); }
  Duration draw_signed_error() { return random.draw_chance(0.5) ? draw_error() : -draw_error(); }
  template <size_t Size>
  Duration draw_delay(const std::array<int, Size>& delays_ms) {
    return delays_ms.at(random.draw_below(Size)) * 1ms + random.draw_duration(0ms, 15ms);
  }

  void start_running_call(bool is_reversed) {
    Call& call = add_call({draw_relay(is_reversed), draw_relay(!is_reversed)});
    call.sender.standbys = {draw_relay(is_reversed)};
    call.receiver.standbys = {draw_relay(!is_reversed)};
    for (Caller* caller : {&call.sender, &call.receiver}) change_access_delays(*caller);
    running_calls_.push_back(&call);
  }

  void change_trunk_delays() {
    constexpr std::array kDelaysMs{5, 30, 60, 120, 200, 330};
    trunk_ = {draw_delay(kDelaysMs), draw_delay(kDelaysMs), 5ms};
    for (size_t first = 0; first < first_count_; ++first) {
      for (size_t second = first_count_; second < hosts.size(); ++second) set_link(first, second, trunk_);
    }
    const Duration round_trip_time = trunk_.forward + trunk_.reverse;
    imitates_standstill_ |= std::ranges::any_of(routes_, [&](const TestDelays& earlier) {
      return std::chrono::abs(earlier.forward + earlier.reverse - round_trip_time) <= 20ms;
    });
    routes_.push_back(trunk_);
    history_ << "; trunk " << trunk_.forward / 1ms << "/" << trunk_.reverse / 1ms;
  }

  void change_access_delays(Caller& caller) {
    constexpr std::array kDelaysMs{1, 10, 10, 40, 150};
    caller.access = {draw_delay(kDelaysMs), draw_delay(kDelaysMs), 3ms};
    history_ << "; access " << caller.access.forward / 1ms << "/" << caller.access.reverse / 1ms;
  }

  void fail_over(Call& call) {
    const bool is_reversed = call.route.front() >= first_count_;
    call.route = {draw_relay(is_reversed), draw_relay(!is_reversed)};
    history_ << "; failover to " << call.route.front() << "-" << call.route.back();
    replay_time_ = now + random.draw_duration(0ms, 600ms);
  }

  // A network often differs after a device has slept.
  void suspend_caller(Call& call, Caller& caller, Duration error) {
    const Duration duration = random.draw_duration(2s, 5s);
    history_ << "; " << (&caller == &call.sender ? "sender" : "receiver") << " suspension error " << error / 1ms;
    stop_caller(caller, duration, duration + error);
    run_for(duration - 20ms);
    if (random.draw_chance(0.3)) change_trunk_delays();
    if (random.draw_chance(0.3)) change_access_delays(caller);
    if (random.draw_chance(0.3)) fail_over(call);
  }

  void freeze_caller(Call& call, Caller& caller) {
    const Duration duration = random.draw_chance(0.3) ? 3s : draw_error();
    history_ << "; " << (&caller == &call.sender ? "sender" : "receiver") << " standstill " << duration / 1ms;
    stop_caller(caller, duration, 0s);
    // Until its next exchange, a receiver has the timestamps of a queue that has drained.
    if (&caller == &call.receiver)
      allowances_[&call] = {duration, now + duration + 520ms + caller.access.forward + caller.access.reverse};
    run_for(duration - 20ms);
    if (random.draw_chance(0.3)) change_trunk_delays();
    if (&caller == &call.sender && random.draw_chance(0.5)) fail_over(call);
  }

  // Until a trunk has had a whole exchange, a link that opens now cannot know that the trunk's offset is stale.
  void freeze_relay(size_t index, Duration duration) {
    freeze_host(index, duration);
    clock_errors_.push_back(duration);
    new_call_allowance_ = {duration, now + kExchangeLifetime};
  }

  void reboot_relay(size_t index) {
    hosts[index].error_bound = random.draw_duration(2ms, 8ms);
    reboot_host(index);
  }

  void inject_fault(Fault fault) {
    history_ << "; at " << now / 1ms << " ms";
    Call& call = *running_calls_.at(random.draw_below(2));
    Caller& caller = random.draw_chance(0.5) ? call.sender : call.receiver;
    history_ << ", call " << call.route.front() << "-" << call.route.back();
    switch (fault) {
      case Fault::kTrunkDelays:
        return change_trunk_delays();
      case Fault::kAccessDelays:
        return change_access_delays(caller);
      case Fault::kFailover:
        return fail_over(call);
      case Fault::kPause:
        return suspend_caller(call, caller, 0ms);
      case Fault::kSuspension:
        return suspend_caller(call, caller, draw_signed_error());
      case Fault::kSenderStandstill:
        return freeze_caller(call, call.sender);
      case Fault::kReceiverStandstill:
        return freeze_caller(call, call.receiver);
      default:
        return inject_relay_fault(fault);
    }
  }

  void inject_relay_fault(Fault fault) {
    const bool is_second_region = fault >= Fault::kHostStep || random.draw_chance(0.5);
    const size_t relay = draw_relay(is_second_region);
    const Duration error = fault == Fault::kRelayStandstill ? draw_error() / 20ms * 20ms + 20ms : draw_signed_error();
    const bool affects_region = fault == Fault::kRegionReboot || fault >= Fault::kRegionStep;
    constexpr std::array kNames{"restart",   "reboot",      "region reboot", "", "", "", "", "standstill",
                                "host step", "region step", "false reboot"};
    history_ << "; " << kNames.at(static_cast<size_t>(fault) - static_cast<size_t>(Fault::kRestart)) << " of " << relay;
    if (fault >= Fault::kRelayStandstill) history_ << " by " << error / 1ms;
    for (size_t index = 0; index < hosts.size(); ++index) {
      if (affects_region ? (index >= first_count_) != is_second_region : index != relay) continue;
      if (fault >= Fault::kHostStep) hosts[index].wall_error = error;
      if (fault == Fault::kRestart) restart_relay(index);
      if (fault == Fault::kReboot || fault == Fault::kRegionReboot || fault == Fault::kFalseReboot) reboot_relay(index);
      if (fault == Fault::kRelayStandstill) freeze_relay(index, error);
    }
    record_kernel_differences();
  }

  // Each second, two calls start that have no history and almost no access delay, which would hide an error.
  void run_calls(std::chrono::seconds duration) {
    for (; duration > 0s; duration -= 1s) {
      const size_t first = draw_relay(false);
      const size_t second = draw_relay(true);
      const std::array calls{&add_call({first, second}), &add_call({second, first})};
      for (Call* call : calls) {
        call->sender.access = call->receiver.access = {100us};
        allowances_[call] = new_call_allowance_;
      }
      for (const Duration end_time = now + 1s; now < end_time;) {
        run_for(20ms);
        if (now < replay_time_) continue;
        replay_time_ = 24h;
        for (Call* call : running_calls_) replay_packets(*call);
      }
      has_credit_ = std::ranges::all_of(calls, [](const Call* call) {
        return call->cost.value_or(1h) <= kMaxCostWithCredit ||
               (call->translation && call->translation->get_credit() > 1ms);
      });
      for (Call* call : calls) call->route.clear();
    }
  }

  struct Allowance {
    Duration error{};
    Duration end_time{};
  };

  size_t first_count_ = 0;
  TestDelays trunk_;
  std::vector<TestDelays> routes_;
  // The standstills of relays, and all differences that the kernels of the two regions have had.
  std::vector<Duration> clock_errors_{0us};
  std::vector<Call*> running_calls_;
  std::map<const Call*, Allowance> allowances_;
  Allowance new_call_allowance_;
  Duration replay_time_ = 24h;
  Duration false_bound_{};
  Duration decidable_false_bound_{};
  bool has_credit_ = false;
  bool imitates_standstill_ = false;
  std::ostringstream history_;
};

uint64_t read_setting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

struct CaseResults {
  uint64_t case_count = 0;
  // One line for each such case.
  std::string false_bounds;
  std::string decidable_false_bounds;
  std::string cases_without_credit;
  Duration max_false_bound{};
  // Without credit, and not in cases_without_credit.
  uint64_t imitated_standstill_count = 0;
};

CaseResults play_cases(Fault last_fault) {
  const uint64_t first_seed = read_setting("WOVENLINE_CLOCK_FIRST_SEED", 1);
  CaseResults results{.case_count = read_setting("WOVENLINE_CLOCK_SEED_COUNT", 200)};
  for (uint64_t seed = first_seed; seed < first_seed + results.case_count; ++seed) {
    const RandomClockNetwork network(seed, last_fault);
    results.max_false_bound = std::max(results.max_false_bound, network.get_false_bound());
    if (network.get_false_bound() > 0us) {
      results.false_bounds +=
          "false by " + std::to_string(network.get_false_bound() / 1us) + " us: " + network.get_history() + "\n";
    }
    if (network.get_decidable_false_bound() > 0us) results.decidable_false_bounds += network.get_history() + "\n";
    if (network.has_credit()) continue;
    if (network.imitates_standstill()) {
      ++results.imitated_standstill_count;
    } else {
      results.cases_without_credit += "no credit: " + network.get_history() + "\n";
    }
  }
  return results;
}

void expect_no_case(const std::string& cases) { EXPECT_TRUE(cases.empty()) << cases; }

TEST(RandomClockFaultTest, TrueClocksGiveNoFalseBoundAndEndWithCredit) {
  const CaseResults results = play_cases(Fault::kPause);
  expect_no_case(results.false_bounds);
  expect_no_case(results.cases_without_credit);
  EXPECT_LE(results.imitated_standstill_count, results.case_count / 25);
  report_expected_failure(results.imitated_standstill_count > 0,
                          std::to_string(results.imitated_standstill_count) +
                              " route changes that imitate a standstill end a trunk's credit");
}

TEST(RandomClockFaultTest, MovesOfCallersClocksGiveNoFalseBound) {
  expect_no_case(play_cases(Fault::kReceiverStandstill).false_bounds);
}

TEST(RandomClockFaultTest, StandstillsOfRelaysGiveNoFalseBound) {
  expect_no_case(play_cases(Fault::kRelayStandstill).false_bounds);
}

void expect_no_false_bound(std::initializer_list<uint64_t> seeds, Fault last_fault) {
  std::string false_bounds;
  for (const uint64_t seed : seeds) {
    const RandomClockNetwork network(seed, last_fault);
    if (network.get_false_bound() > 0us) false_bounds += network.get_history() + "\n";
  }
  expect_no_case(false_bounds);
}

// A packet that loses the notice of a jump, and delays that change in opposite directions during a suspension.
TEST(RandomClockFaultTest, MiscountedSuspensionsBesideOtherChangesGiveNoFalseBound) {
  expect_no_false_bound({111'683, 706'625, 708'756}, Fault::kReceiverStandstill);
}

// Standstills soon after a change of the route or another standstill, and exchanges that show only a part of one.
TEST(RandomClockFaultTest, StandstillsBesideOtherChangesGiveNoFalseBound) {
  expect_no_false_bound(
      {200'663, 200'714, 201'508, 201'632, 202'301, 204'133, 204'169, 204'213, 204'381, 205'083, 205'848,
       206'691, 206'729, 206'781, 208'166, 210'050, 210'206, 211'157, 211'346, 211'615, 400'809, 613'011},
      Fault::kRelayStandstill);
}

// The tolerances of a step and a standstill, or of two standstills, add up to the size of one of them.
TEST(RandomClockFaultTest, StandstillsThatOtherChangesNearlyCancelGiveNoFalseBound) {
  expect_no_false_bound({203'316, 405'019, 1'007'054, 2'010'252, 2'014'156, 2'035'941, 2'048'030, 2'073'864, 2'084'682,
                         3'022'397, 4'007'261, 4'014'634, 5'070'721, 13'086'794},
                        Fault::kRelayStandstill);
}

// The sender's standstill, and its overcounted suspension or the relay's standstill, between two exchanges of one link.
TEST(RandomClockFaultTest, OppositeMovesOfTheSendersClockGiveNoFalseBound) {
  expect_no_false_bound({2'093'603, 3'042'443, 3'060'429, 3'092'547, 4'016'218}, Fault::kRelayStandstill);
}

// A report that covers a true and a false time matches a baseline, and a route change then imitates a standstill.
TEST(RandomClockFaultTest, WideReportDoesNotEndABaseline) {
  expect_no_false_bound({300'104, 301'047, 301'252, 302'259, 302'742}, Fault::kFalseReboot);
}

// A report is as wide as a trunk's round trip for a while, and then narrows to a false time.
TEST(RandomClockFaultTest, WideReportDoesNotCancelAStepOrAStandstill) {
  expect_no_false_bound({301'216, 301'903, 302'554, 302'606, 302'772, 302'849, 303'209, 305'161, 305'262, 316'614,
                         9'009'413, 9'042'797, 9'051'316, 9'058'448},
                        Fault::kFalseReboot);
}

// Only some of a trunk's shifts are standstills, or a step seems impossible until a standstill has been measured.
TEST(RandomClockFaultTest, StepsAndStandstillsBesideRouteChangesGiveNoFalseBound) {
  expect_no_false_bound(
      {302'637, 303'119, 306'371, 309'308, 312'665, 312'911, 315'858, 324'070, 329'726, 339'398, 9'006'952, 11'078'876},
      Fault::kFalseReboot);
}

// One case of each kind that undecidable_test.cc shows to have the timestamps of true clocks.
TEST(RandomClockFaultTest, UndecidableSeedsHaveAFalseBoundOfUnder40Milliseconds) {
  for (const uint64_t seed : {1'012'440, 2'097'964}) {
    const RandomClockNetwork network(seed, Fault::kRelayStandstill);
    ASSERT_LT(network.get_false_bound(), 40ms);
    report_expected_failure(network.get_false_bound() > 0us, network.get_history());
  }
}

// The timestamps are those of a route that moves delay to the other direction, and later moves about as much back.
TEST(RandomClockFaultTest, UndecidableStandstillsThatRoughlyUndoARouteChangeHaveAFalseBoundOfUnder60Milliseconds) {
  for (const uint64_t seed : {1'018'538, 2'052'454, 2'083'410}) {
    const RandomClockNetwork network(seed, Fault::kRelayStandstill);
    ASSERT_LT(network.get_false_bound(), 60ms);
    report_expected_failure(network.get_false_bound() > 0us, network.get_history());
  }
}

// A second fault, or a change of the route, can cancel the evidence of the first.
TEST(RandomClockFaultTest, FalseKernelsRarelyGiveAFalseBound) {
  const CaseResults results = play_cases(Fault::kFalseReboot);
  const auto false_count = static_cast<uint64_t>(std::ranges::count(results.false_bounds, '\n'));
  expect_no_case(results.decidable_false_bounds);
  EXPECT_LE(false_count, results.case_count / 40) << results.false_bounds;
  // Half of the greatest difference between a trunk's delays.
  EXPECT_LE(results.max_false_bound, 175ms) << results.false_bounds;
  if (false_count > 0) report_expected_failure(true, "false kernels with further faults:\n" + results.false_bounds);
}

// K1124. Their false bounds are of no kind that has a twin.
TEST(RandomClockFaultTest, UnexplainedSeedsHaveAFalseBoundOfUnder60Milliseconds) {
  for (const uint64_t seed : {11'012'148, 11'012'335, 11'024'408, 11'048'891, 11'075'244}) {
    const RandomClockNetwork network(seed, Fault::kFalseReboot);
    ASSERT_LT(network.get_false_bound(), 60ms);
    report_expected_failure(network.get_false_bound() > 0us, network.get_history());
  }
}

// A false reboot and a false step that match a route change, and a step that nearly matches a standstill.
TEST(RandomClockFaultTest, UndecidableFalseKernelsHaveAFalseBoundOfUnder30Milliseconds) {
  for (const uint64_t seed : {301'357, 302'959, 302'083}) {
    const RandomClockNetwork network(seed, Fault::kFalseReboot);
    ASSERT_LT(network.get_false_bound(), 30ms);
    ASSERT_EQ(network.get_decidable_false_bound(), 0us);
    report_expected_failure(network.get_false_bound() > 0us, network.get_history());
  }
}

}  // namespace
}  // namespace wovenline
