#include "runtime/control/lost_relay_prober.h"

namespace wovenline {
namespace {

// By default, Linux sends one ICMP error a second to each destination.
constexpr Duration kProbeInterval = 1s;

}  // namespace

Duration LostRelayProber::run_round() {
  std::vector<RelayId> stopped_relays;
  for (auto& [relay, probe] : std::exchange(probes_, {})) {
    if (probe.read_is_closed()) stopped_relays.push_back(relay);
  }
  std::vector<RelayContact> lost_relays;
  replicator_.modify_service([&](AdmissionService& service, Instant now) {
    for (const RelayId relay : stopped_relays) service.record_closed_ports(probe_time_, relay);
    lost_relays = service.list_lost_relays(now);
    probe_time_ = now;
  });
  for (const RelayContact& contact : lost_relays) {
    for (const SocketAddress& address : contact.addresses) probes_.emplace_back(contact.id, address);
  }
  return kProbeInterval;
}

}  // namespace wovenline
