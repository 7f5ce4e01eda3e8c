#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

// Each caller has a primary and a standby. Each relay has another delay, so that no two arrivals share a wake-up.
struct MutedCall {
  MutedCall() {
    mesh.filter = [this](MemoryMesh::Datagram& datagram) {
      for (RelayId id = 1; id <= 4; ++id) {
        if (datagram.source == mesh.get_address(id)) datagram.arrival_time += 7ms * id;
      }
      return !is_dropped(datagram);
    };
    mesh.run_for(2s);
    first.payload_sizes = second.payload_sizes = {};
    mesh.run_for(5s);
    first.events.clear();
    second.events.clear();
  }

  double measure_wake_ups_per_second(Duration duration) {
    first.wake_up_count = second.wake_up_count = 0;
    mesh.run_for(duration);
    return std::max(first.wake_up_count, second.wake_up_count) / to_seconds(duration);
  }

  // Only the first caller unmutes.
  size_t count_losses_at_unmute() {
    const size_t earlier_loss_count = first.offered_counts[0] - second.deliveries[0].size();
    first.payload_sizes = {120};
    mesh.run_for(1500ms);
    first.payload_sizes = {};
    mesh.run_for(kDeliveryDeadline);
    return first.offered_counts[0] - second.deliveries[0].size() - earlier_loss_count;
  }

  std::function<bool(const MemoryMesh::Datagram&)> is_dropped = [](const auto&) { return false; };
  MemoryMesh mesh{{{}, {}, {}, {}}};
  MemoryMesh::Caller& first = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 2}, {3, 4}));
  MemoryMesh::Caller& second = mesh.add_caller(mesh.issue_ticket(5, 1, {3, 4}, {1, 2}));
};

TEST(IdleCallTest, MutedCallWakesAtMostTenTimesASecondAndUnmutesWithoutLoss) {
  MutedCall call;
  EXPECT_LE(call.measure_wake_ups_per_second(30s), 10);
  EXPECT_THAT(call.first.events, testing::IsEmpty());
  EXPECT_EQ(call.count_losses_at_unmute(), 0);
}

TEST(IdleCallTest, AudioResumesWithinASecondOfAFailureAroundTheUnmute) {
  // A pair of equal IDs is a crash, and another one the cut of a trunk.
  for (const std::pair<RelayId, RelayId> relays : {std::pair(1, 1), std::pair(3, 3), std::pair(1, 3)}) {
    for (const Duration phase : {0ms, 130ms, 260ms}) {
      for (const Duration failure_age : {0ms, 300ms, 1500ms}) {
        MutedCall call;
        call.mesh.run_for(phase);
        call.is_dropped = [&](const MemoryMesh::Datagram& datagram) {
          const std::set endpoints{datagram.source, datagram.destination};
          return endpoints.contains(call.mesh.get_address(relays.first)) &&
                 endpoints.contains(call.mesh.get_address(relays.second));
        };
        call.mesh.run_for(failure_age);
        // A packet that is not lost arrives within the deadline.
        const size_t max_loss_count = std::max(1s - kDeliveryDeadline - failure_age, 0us) / 20ms;
        EXPECT_LE(call.count_losses_at_unmute(), max_loss_count)
            << "relays " << relays.first << " and " << relays.second << ", phase " << phase / 1ms << " ms, failure_age "
            << failure_age / 1ms << " ms";
      }
    }
  }
}

TEST(IdleCallTest, HangUpIsReportedWithoutWaitingForTheTick) {
  for (const Duration phase : {0ms, 180ms}) {
    MutedCall call;
    call.mesh.run_for(phase);
    call.mesh.begin_close(call.first);
    call.mesh.run_for(120ms);
    EXPECT_EQ(call.second.client->get_status(), CallStatus::kUnreachable);
  }
}

}  // namespace
}  // namespace wovenline
