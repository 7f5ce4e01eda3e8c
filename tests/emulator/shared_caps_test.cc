// Several machines' shares of one cap, on virtual time.
#include "lab/emulator/shared_caps.h"

#include <gmock/gmock.h>

#include <deque>

#include "lab/network/network_model.h"

namespace wovenline {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

constexpr size_t kDatagramSize = 1250;

struct Outcome {
  std::vector<double> passed_mbit_s;
  Duration max_delay{};
};

// Each machine offers a constant rate to a cap of 100 Mbit/s for 1.5 s. The last second is measured.
Outcome offer_rates(const std::vector<int>& offered_mbit_s) {
  const DataRate capacity = DataRate::from_mbit_s(100);
  std::deque<SharedCaps> machines;
  for (size_t index = 0; index < offered_mbit_s.size(); ++index) machines.emplace_back(1, Instant{});
  std::vector<RateLimiter> limiters(machines.size());
  Outcome outcome{std::vector<double>(machines.size())};
  for (Duration time = 10us; time <= 1500ms; time += 10us) {
    for (MachineIndex index = 0; index < machines.size(); ++index) {
      if (time % kRateReportInterval == 0us) {
        const ByteVector report = machines[index].update_rates(Instant{time});
        if (index != 0)
          machines[index].receive_report(Instant{time}, 0, machines[0].receive_report(Instant{time}, index, report));
      }
      if (time % (Duration{8 * kDatagramSize} / offered_mbit_s[index]) != 0us) continue;
      const double fraction = machines[index].offer_datagram(0, kDatagramSize, capacity);
      const std::optional<Duration> delay =
          limiters[index].admit_packet(time, kDatagramSize, {LinkConditions{}, capacity * fraction});
      if (!delay || time <= 500ms) continue;
      outcome.passed_mbit_s[index] += 8 * kDatagramSize / 1e6;
      outcome.max_delay = std::max(outcome.max_delay, *delay);
    }
  }
  return outcome;
}

TEST(SharedCaps, DividesAFullLinkInProportionToTheOfferedRates) {
  const Outcome outcome = offer_rates({200, 40, 10});
  EXPECT_THAT(outcome.passed_mbit_s, Pointwise(DoubleNear(0.2), std::vector<double>{80, 16, 4}));
  EXPECT_NEAR(to_milliseconds(outcome.max_delay), 50, 1);
}

TEST(SharedCaps, PassesUnevenRatesThatFitTheLink) {
  const Outcome outcome = offer_rates({50, 40, 5});
  EXPECT_THAT(outcome.passed_mbit_s, Pointwise(DoubleNear(0.02), std::vector<double>{50, 40, 5}));
  EXPECT_LT(outcome.max_delay, 2ms);
}

TEST(SharedCaps, ForgetsTheRateOfALostMachine) {
  SharedCaps local(1, Instant{});
  SharedCaps remote(1, Instant{});
  const DataRate capacity = DataRate::from_mbit_s(100);
  remote.offer_datagram(0, 1'000'000, capacity);
  local.receive_report(Instant{20ms}, 1, remote.update_rates(Instant{20ms}));
  local.update_rates(Instant{20ms});
  EXPECT_LT(local.offer_datagram(0, kDatagramSize, capacity), 0.01);
  local.update_rates(Instant{1s});
  EXPECT_EQ(local.offer_datagram(0, kDatagramSize, capacity), 1);
}

}  // namespace
}  // namespace wovenline
