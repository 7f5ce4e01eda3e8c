#include "lab/emulator/caller_tcp_path.h"

#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"

namespace wovenline {
namespace {

// Uploads size random bytes on virtual time, checks them, and returns when the FIN arrived.
Duration measure_upload_time(const std::string& access_keys, size_t size, uint64_t seed = 1) {
  const Scenario scenario = parse_scenario(R"(duration_s = 1000
regions = [{ name = "a" }]
calls = [{ name = "main", count = 1, from = "a", to = "a", access = { delay_ms = 25, )" +
                                               access_keys + " } }]",
                                           "test.toml", seed);
  NetworkModel model(scenario, {});
  NetworkShard network(model);
  AccessLink link(Endpoint::for_caller(0, 0, 0));
  CallerTcpPath path(network, link, Endpoint::for_relay(scenario, 0), seed);
  ByteVector bytes(size);
  SeededEntropy(seed).fill_bytes(bytes);
  path.get_sender(StreamDirection::kToServer).write_bytes(bytes);
  path.get_sender(StreamDirection::kToServer).close_output();
  TcpEndpoint& receiver = path.get_receiver(StreamDirection::kToServer);
  Duration now{};
  for (Duration next_time{}; !receiver.has_received_fin() && next_time < scenario.duration;) {
    now = next_time;
    next_time = path.exchange_segments(now, now);
  }
  EXPECT_TRUE(receiver.has_received_fin());
  EXPECT_TRUE(receiver.read_bytes() == bytes);
  return now;
}

TEST(CallerTcpPath, DataFollowsAHandshakeOfOneRoundTrip) {
  EXPECT_EQ(measure_upload_time("udp_capacity_mbit_s = 0", 1000), 75ms);
}

TEST(CallerTcpPath, BulkTransferFillsACap) {
  const double seconds = to_seconds(measure_upload_time("capacity_mbit_s = 1, queue_ms = 100", 1'200'000));
  EXPECT_GT(seconds, 10);
  EXPECT_LT(seconds, 11);
}

// The formula of Mathis et al. gives 1.22 / sqrt(0.02) = 8.6 segments per round trip, or 95 s. Slow start dominates a
// short upload.
TEST(CallerTcpPath, RandomLossBoundsTheRate) {
  EXPECT_NEAR(to_seconds(measure_upload_time("loss_percent = 2", 20'000'000)), 95, 25);
}

TEST(CallerTcpPath, BytesArriveIntactUnderEveryCondition) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    measure_upload_time(R"(trace_model = "weak", outages_per_minute = 10, queue_bytes = 9000, loss_percent = 20, )"
                        "reorder_percent = 20, reorder_ms = 60, corrupt_percent = 5",
                        200'000, seed);
  }
}

}  // namespace
}  // namespace wovenline
