#include <gmock/gmock.h>

#include <cmath>

#include "common/input_error.h"
#include "lab/scenario/trace_generator.h"

namespace wovenline {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

std::vector<Duration> list_opportunity_times(const DeliveryTrace& trace) {
  std::vector<Duration> times;
  for (int64_t index = 0; trace.get_opportunity_time(index) <= trace.get_period(); ++index)
    times.push_back(trace.get_opportunity_time(index));
  return times;
}

double count_gaps_per_minute(const DeliveryTrace& trace, Duration min_length) {
  const std::vector<Duration> times = list_opportunity_times(trace);
  double gap_count = 0;
  for (size_t index = 1; index < times.size(); ++index)
    gap_count += times[index] - times[index - 1] > min_length ? 1 : 0;
  return gap_count * 60 / to_seconds(trace.get_period());
}

double measure_mbit_s(const DeliveryTrace& trace, Duration start_time, Duration length) {
  const int64_t count = trace.find_opportunity(start_time + length) - trace.find_opportunity(start_time);
  return DataRate::from_bytes(count * DeliveryTrace::kOpportunitySize, length).to_kbit_s() / 1000;
}

TEST(DeliveryTrace, ReadsTheFormsThatEditorsAndSpreadsheetsSave) {
  for (const char* text : {"5\n5\n20", "\uFEFF5\r\n5\r\n20\r\n", "5\r5\r20\r", "5.0\n5.000000e+00\n2E1\n",
                           "\n 5 \n\t5\n\n20\n\n", "# uplink\n5 # first\n5\n20\n", "\"5\",\n\"5\",\n,\n20;;\n"}) {
    EXPECT_THAT(list_opportunity_times(parse_delivery_trace(text, "a.up")), testing::ElementsAre(5ms, 5ms, 20ms))
        << text;
  }
}

TEST(DeliveryTrace, ErrorNamesTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"# only a comment\n", "a.up: the file has no timestamps"},
      {"0\n", "the last timestamp is the period"},
      {"5\r\n\r\n3\r\n", "a.up:3: timestamp 3 is less than the previous timestamp 5"},
      {"time_ms\n5\n", "but holds 'time_ms'"},
      {"1\n1.500\n", "a.up:2: a line must hold one integer"},
      {"1,500\n", "but holds '1,500'"},
      {",5\n", "but holds ',5'"},
      {"#REF!\n5\n", "but holds '#REF!'"},
      {"nan\n", "but holds 'nan'"},
      {"-1\n", "but holds '-1'"},
      {"4294967296\n", "from 0 to 4294967295"},
      {std::string("\xFF\xFE"
                   "5\0\n\0",
                   6),
       "save it as UTF-8"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_delivery_trace(test_case.first, "a.up"); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(test_case.second)));
  }
}

TEST(TraceGenerator, EachModelHasItsMeanRatesAndNoOutages) {
  for (const TraceModel& model : kTraceModels) {
    const auto [uplink, downlink] = generate_traces(model, 1);
    EXPECT_NEAR(measure_mbit_s(uplink, 0s, uplink.get_period()), model.uplink_mbit_s, 0.01) << model.name;
    EXPECT_NEAR(measure_mbit_s(downlink, 0s, uplink.get_period()), model.uplink_mbit_s * model.downlink_ratio, 0.01);
    EXPECT_EQ(count_gaps_per_minute(uplink, 500ms), 0) << model.name;
  }
}

TEST(TraceGenerator, SeedDeterminesTheTrace) {
  const auto generate_times = [](uint64_t seed) {
    return list_opportunity_times(generate_traces(kTraceModels[1], seed)[0]);
  };
  EXPECT_EQ(generate_times(1), generate_times(1));
  EXPECT_NE(generate_times(1), generate_times(2));
}

// The bounds are the ranges of eight LTE recordings (journal/generated-links.md).
TEST(TraceGenerator, LteHasTheVariationAndStallsOfRecordings) {
  const DeliveryTrace trace = generate_traces(kTraceModels[0], 2)[0];
  double variance = 0;
  for (Duration time{}; time < trace.get_period(); time += 1s)
    variance += std::pow(measure_mbit_s(trace, time, 1s) / kTraceModels[0].uplink_mbit_s - 1, 2) /
                to_seconds(trace.get_period());
  EXPECT_THAT(std::sqrt(variance), AllOf(Ge(0.18), Le(0.55)));
  EXPECT_THAT(count_gaps_per_minute(trace, 20ms), AllOf(Ge(26), Le(266)));
  EXPECT_THAT(count_gaps_per_minute(trace, 100ms), AllOf(Ge(1), Le(7)));
}

TEST(TraceGenerator, OutagesHaveTheRequestedRate) {
  TraceModel model = kTraceModels[0];
  model.outages_per_minute = 2;
  for (const DeliveryTrace& trace : generate_traces(model, 3)) EXPECT_NEAR(count_gaps_per_minute(trace, 550ms), 2, 0.7);
}

}  // namespace
}  // namespace wovenline
