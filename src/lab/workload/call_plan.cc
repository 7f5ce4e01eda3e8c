#include "lab/workload/call_plan.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "common/input_error.h"
#include "common/random.h"

namespace wovenline {
namespace {

constexpr Duration kMaxClockOffset = 1h;
constexpr double kMaxClockDriftPpm = 100;
// Keeps a caller's clock positive during any warm-up, as that of a machine that booted a day earlier.
constexpr Duration kClockOrigin = 24h;

// About 30 MiB of plan. At 100 new calls a second it lasts 80 minutes.
constexpr double kEndlessPlanCallCount = 500'000;
constexpr Duration kMaxEndlessDuration = std::chrono::days{7};

// Region i has the weight 1 / (i + 1)^exponent.
class ZipfDistribution {
 public:
  ZipfDistribution(size_t region_count, double exponent) {
    double total_weight = 0;
    for (size_t rank = 1; rank <= region_count; ++rank) {
      cumulative_weights_.push_back(total_weight += std::pow(static_cast<double>(rank), -exponent));
    }
  }

  RegionIndex draw_region(Random& random) const {
    const double weight = random.draw_fraction() * cumulative_weights_.back();
    return std::upper_bound(cumulative_weights_.begin(), cumulative_weights_.end() - 1, weight) -
           cumulative_weights_.begin();
  }

 private:
  std::vector<double> cumulative_weights_;
};

std::array<PlannedCaller, 2> draw_callers(const CallGroup& group, const ZipfDistribution& zipf, Random& random) {
  std::array<PlannedCaller, 2> callers;
  for (size_t participant = 0; participant < callers.size(); ++participant) {
    const RegionChoice& choice = participant == 0 ? group.from : group.to;
    PlannedCaller& caller = callers[participant];
    caller.region_index = choice.kind == RegionChoice::Kind::kFixed  ? choice.region
                          : choice.kind == RegionChoice::Kind::kZipf ? zipf.draw_region(random)
                                                                     : callers[0].region_index;
    caller.clock.offset = random.draw_duration(0s, kMaxClockOffset);
    caller.clock.drift_ppm = (2 * random.draw_fraction() - 1) * kMaxClockDriftPpm;
  }
  return callers;
}

Duration draw_end_time(const CallGroup& group, Duration request_time, Duration run_end_time, Random& random) {
  if (!group.mean_duration) return run_end_time;
  const double seconds = -to_seconds(*group.mean_duration) * std::log1p(-random.draw_fraction());
  return std::min(request_time + from_seconds(seconds), run_end_time);
}

void add_group_calls(const Scenario& scenario, GroupIndex group_index, CallPlan& plan) {
  const CallGroup& group = scenario.groups[group_index];
  const ZipfDistribution zipf(scenario.regions.size(), group.zipf_exponent);
  const Duration start_time = group.start_time == 0s ? -scenario.warmup : group.start_time;
  Random random(combine_hashes(plan.seed, group_index));
  for (uint32_t slot = 0; slot < group.count; ++slot) {
    Duration request_time = start_time + group.ramp_duration * int64_t{slot} / int64_t{group.count};
    while (request_time < plan.duration) {
      if (plan.calls.size() == kMaxPlannedCalls) {
        throw InputError("group \"" + group.name + "\" takes the scenario past " + std::to_string(kMaxPlannedCalls) +
                         " calls; lower count or raise mean_duration_s");
      }
      const Duration end_time = draw_end_time(group, request_time, plan.duration, random);
      plan.calls.push_back({group_index, slot, draw_callers(group, zipf, random), request_time, end_time});
      request_time = end_time;
    }
  }
}

}  // namespace

Instant SkewedClock::to_local_time(Duration true_time) const {
  const auto drift = static_cast<int64_t>(std::floor(static_cast<double>(true_time.count()) * drift_ppm / 1e6));
  return Instant{kClockOrigin + offset + true_time + Duration{drift}};
}

Duration SkewedClock::to_true_time(Instant local_time) const {
  const Duration elapsed = local_time.time_since_epoch() - kClockOrigin - offset;
  const Duration true_time{
      static_cast<int64_t>(std::ceil(static_cast<double>(elapsed.count()) / (1 + drift_ppm / 1e6)))};
  return to_local_time(true_time) < local_time ? true_time + 1us : true_time;
}

CallPlan make_call_plan(const Scenario& scenario, uint64_t seed) {
  CallPlan plan{.seed = seed, .duration = scenario.duration};
  for (const Region& region : scenario.regions) plan.region_names.push_back(region.name);
  for (GroupIndex group_index = 0; group_index < scenario.groups.size(); ++group_index) {
    const CallGroup& group = scenario.groups[group_index];
    plan.profiles.push_back(group.media);
    add_group_calls(scenario, group_index, plan);
  }
  std::stable_sort(plan.calls.begin(), plan.calls.end(), [](const PlannedCall& first, const PlannedCall& second) {
    return first.request_time < second.request_time;
  });
  return plan;
}

CallPlan make_endless_call_plan(const Scenario& scenario) {
  double calls_per_second = 1 / to_seconds(kMaxEndlessDuration);
  for (const CallGroup& group : scenario.groups) {
    if (group.mean_duration) calls_per_second += group.count / to_seconds(*group.mean_duration);
  }
  Scenario extended = scenario;
  extended.duration = std::max(scenario.duration,
                               std::min(from_seconds(kEndlessPlanCallCount / calls_per_second), kMaxEndlessDuration));
  return make_call_plan(extended, scenario.seed);
}

Endpoint get_caller_endpoint(const CallPlan& plan, CallerIndex caller_index) {
  const PlannedCall& call = plan.get_call(caller_index);
  return Endpoint::for_caller(plan.get_caller(caller_index).region_index, call.group_index,
                              get_caller_index(call.slot, caller_index % 2));
}

std::string format_call_id(size_t call_index) { return "lab-" + std::to_string(call_index); }

std::string format_admission_request(const CallPlan& plan, size_t call_index) {
  const PlannedCall& call = plan.calls[call_index];
  std::vector<uint32_t> video_kbit_s;
  for (double rate : plan.profiles[call.group_index].video_kbit_s) video_kbit_s.push_back(std::ceil(rate));
  nlohmann::json participants = nlohmann::json::array();
  for (const PlannedCaller& caller : call.callers) {
    participants.push_back({{"id", "p" + std::to_string(participants.size())},
                            {"region", plan.region_names[caller.region_index]},
                            {"video_kbit_s", video_kbit_s}});
    if (const std::optional<Duration>& bound = plan.profiles[call.group_index].max_access_asymmetry) {
      participants.back()["max_access_asymmetry_ms"] = to_milliseconds(*bound);
    }
  }
  return nlohmann::json{{"participants", participants}}.dump();
}

Ticket make_caller_ticket(const CallPlan& plan, CallerIndex caller_index, Ticket ticket) {
  const double multiplier = plan.profiles[plan.get_call(caller_index).group_index].rate_multiplier;
  if (multiplier <= 1) return ticket;
  for (auto& rate_kbit_s : std::span(ticket.rates_kbit_s).subspan(1))
    rate_kbit_s = std::lround(rate_kbit_s * multiplier);
  return ticket;
}

}  // namespace wovenline
