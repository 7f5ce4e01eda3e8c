#include "runtime/control/lost_relay_prober.h"

namespace wovenline {
namespace {

// By default, Linux sends one ICMP error a second to each destination. The interval is random, because the periodic
// redials of a relay on this host could otherwise get every one.
constexpr Duration kMinProbeInterval = 500ms;
constexpr Duration kMaxProbeInterval = 1500ms;

}  // namespace

Duration LostRelayProber::run_round() {
  std::map<RelayId, ProbeResult> results;
  for (auto& [relay, probe] : std::exchange(probes_, {})) results[relay] = probe.read_result();
  std::vector<RelayContact> lost_relays;
  replicator_.modify_service([&](AdmissionService& service, Instant now) {
    for (const auto& [relay, result] : results) service.record_probe(probe_time_, relay, result);
    lost_relays = service.list_lost_relays(now);
    probe_time_ = now;
  });
  for (const RelayContact& contact : lost_relays) probes_.emplace_back(contact.id, contact);
  return random_.draw_duration(kMinProbeInterval, kMaxProbeInterval);
}

}  // namespace wovenline
