// Random closes, restarts and outages of both callers, checked against what each instance really sent.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

struct Instance {
  MemoryMesh::Caller* caller = nullptr;
  ParticipantIndex participant = 0;
  Instant start_time;
  Instant close_time = kNever;
  Instant offline_end_time = kDistantPast;
};

using HangUpModelTest = testing::TestWithParam<int>;

// Participant 0 ends each instance with a hang-up. Participant 1 observes, and restarts without one.
TEST_P(HangUpModelTest, PeerLearnsTheLastCloseAndCountsNoLossAfterIt) {
  Random random(GetParam());
  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  std::deque<Instance> instances;
  std::string history;
  const Instant start_time = mesh.get_time();
  const auto log_event = [&](const std::string& event) {
    history += std::to_string((mesh.get_time() - start_time) / 1ms) + " ms: " + event + "\n";
  };
  const auto open_call = [&](ParticipantIndex participant) {
    log_event("open " + std::to_string(participant));
    const Ticket ticket =
        participant == 0 ? mesh.issue_ticket(5, 0, {1, 3}, {2}) : mesh.issue_ticket(5, 1, {2}, {1, 3});
    return &instances.emplace_back(Instance{&mesh.add_caller(ticket), participant, mesh.get_time()});
  };
  const auto start_outage = [&](Instance& instance) {
    const Duration duration = random.draw_duration(0s, random.draw_chance(0.5) ? 9s : 25s);
    log_event("outage of " + std::to_string(instance.participant) + " for " + std::to_string(duration / 1ms));
    instance.offline_end_time = mesh.get_time() + duration;
  };
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return std::ranges::none_of(instances, [&](const Instance& instance) {
      const SocketAddress& address = instance.caller->address;
      return mesh.get_time() < instance.offline_end_time &&
             (datagram.source == address || datagram.destination == address);
    });
  };
  const auto run_for_up_to = [&](Duration duration) { mesh.run_for(random.draw_duration(0s, duration) / 1ms * 1ms); };
  mesh.run_for(2s);
  Instance* peer = open_call(1);
  Instance* sender = nullptr;
  for (int count = 1 + random() % 3; count > 0; --count) {
    sender = open_call(0);
    mesh.run_for(1500ms);
    run_for_up_to(4s);
    if (random.draw_chance(0.2)) start_outage(*peer);
    if (random.draw_chance(0.6)) start_outage(*sender);
    log_event("close");
    sender->close_time = mesh.get_time();
    mesh.begin_close(*sender->caller);
    run_for_up_to(4s);
    if (random.draw_chance(0.3)) {
      peer->caller->client.reset();
      peer = open_call(1);
    }
  }
  mesh.run_for(50s);
  SCOPED_TRACE(history);
  EXPECT_EQ(peer->caller->client->get_status_reason(), StatusReason::kCallEnded);
  const ClientStatistics statistics = peer->caller->client->get_statistics();
  // The time between a hang-up that was still under way and its successor counts as an outage.
  const Duration call_time = std::max(sender->close_time - peer->start_time, 0us);
  EXPECT_LE(statistics.expected_packets[0], call_time / 20ms + 25);
  EXPECT_LE(statistics.longest_audio_gap, call_time + 500ms);
  EXPECT_GE(statistics.expected_packets[0], statistics.delivered_packets[0]);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HangUpModelTest, testing::Range(0, 80));

}  // namespace
}  // namespace wovenline
