// Measures the CPU time of what a control node does under its service's lock, with 1.5 million calls on 320 relays.
// Link it with tests/control_support/synthetic_mesh.cc and the static libraries. See journal/admission-throughput.md.
#include <cstdio>
#include <ctime>

#include "control/admission_service.h"
#include "control_support/synthetic_mesh.h"

using namespace wovenline;

namespace {

constexpr size_t kCallCount = 1'500'000;
constexpr size_t kRegionCount = 40;
constexpr size_t kCallsPerBatch = 250;

std::string get_region_name(size_t index) { return "region-" + std::to_string(index % kRegionCount); }

template <typename Action>
double measure_cpu_s(Action action) {
  const std::clock_t start = std::clock();
  action();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

}  // namespace

int main() {
  SyntheticMesh mesh;
  for (size_t index = 0; index < kRegionCount; ++index) {
    mesh.add_region(get_region_name(index), 8, 20'000);
    for (size_t other = 0; other < index; ++other)
      mesh.link_regions(get_region_name(index), get_region_name(other), 4ms * static_cast<int>(index - other), true);
  }
  SeededEntropy entropy(1);
  Instant now{1h};
  const AdmissionConfig config{.keys = {{MeshKey{1}}}};
  AdmissionService leader(config, now, entropy);
  leader.become_leader(now);
  now += 3s;
  for (RelayId relay = 1; relay <= mesh.get_relay_count(); ++relay)
    leader.receive_load_report(now, mesh.get_report(relay));

  std::vector<ByteVector> log;
  double admission_s = 0;
  for (size_t number = 0; number < kCallCount;) {
    std::vector<CallRequest> requests;
    for (; requests.size() < kCallsPerBatch; ++number) {
      const uint64_t hash = mix_bits(number);
      requests.push_back(
          {CallMethod::kPut,
           "00000000-0000-4000-8000-" + std::to_string(number),
           {{{"p1", get_region_name(hash)}, {"p2", get_region_name(number % 2 == 0 ? hash : hash >> 16)}}}});
    }
    std::vector<ConfirmationCallback> waiters;
    admission_s += measure_cpu_s([&] {
      for (const CallRequest& request : requests) {
        leader.submit_request(now, MeshTime{1'800'000'000s}, request, [&](const CallReply& reply) {
          for (const RelayList& relays : reply.record.placement)
            mesh.get_report(relays.front()).active_calls.push_back({reply.record.call_id});
        });
      }
      log.push_back(leader.take_batch()->bytes);
      waiters = leader.confirm_batch_and_take_waiters();
    });
    for (const ConfirmationCallback& waiter : waiters) waiter(true);
  }
  const double report_s = measure_cpu_s([&] {
    for (RelayId relay = 1; relay <= mesh.get_relay_count(); ++relay)
      leader.receive_load_report(now, mesh.get_report(relay));
  });
  AdmissionService follower(config, now, entropy);
  const double replay_s = measure_cpu_s([&] {
    for (const ByteVector& batch : log) std::ignore = follower.apply_batch(batch);
  });
  std::printf("%zu calls: %.2f us per admission, %.2f s per listing of all calls, %.2f s per replay\n",
              follower.get_call_count(), 1e6 * admission_s / kCallCount, report_s, replay_s);
  std::fflush(stdout);
  std::_Exit(0);
}
