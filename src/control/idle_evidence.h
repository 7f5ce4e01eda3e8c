// Decides from positive reports alone whether a call is abandoned. Silence, a partition or an election frees nothing.
#pragma once

#include "control/call_reply.h"
#include "control/call_table.h"
#include "control/relay_registry.h"

namespace wovenline {

// A call is abandoned when all of these hold:
//  - Every relay that its callers are likely to use has reported it absent, without a gap, for the idle timeout. Those
//    are the relays in its tickets, those that last reported it, and all relays of the callers' regions.
//  - Every other relay that reports, or that the mesh can reach, has reported it absent after that timeout, because
//    callers may have moved anywhere.
//  - Unless the call is vacant, its callers cannot have moved to a relay that is now out of contact.
class IdleEvidence {
 public:
  // Only reports since observation_start were matched against calls. The references outlive this object.
  IdleEvidence(Instant now, Instant observation_start, Duration idle_timeout, const RelayDirectory& directory,
               const RelayRegistry& registry);

  bool is_abandoned(const CallEntry& entry) const;

 private:
  // A relay that neither reports nor is reachable. It may be dead, or carry calls behind a partition.
  struct LostRelay {
    Instant coverage_time;
    // Callers of a call that was admitted later do not know the relay.
    Instant last_offer_time;
  };

  // Whether the relay was draining when it stopped. It may have started again behind a partition.
  bool has_drained(RelayId relay) const;
  bool may_be_on_lost_relay(Instant admission_time, Instant last_active_time) const;
  // The latest last activity of a call that the relay's reports prove idle; kDistantPast if they prove nothing.
  Instant get_relay_cutoff(RelayId relay) const;

  Instant now_;
  Instant observation_start_;
  Duration idle_timeout_;
  const RelayDirectory& directory_;
  const RelayRegistry& registry_;
  Instant mesh_cutoff_;
  std::map<std::string, Instant> region_cutoffs_;
  std::vector<LostRelay> lost_relays_;
};

}  // namespace wovenline
