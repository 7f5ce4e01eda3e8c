// Decides from positive reports alone whether a call is abandoned. Silence, a partition or an election frees nothing
// while the relay is in the directory; see RelayMembership.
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
//  - Either its callers can know only the relays in its tickets, or all relays, including those that are out of
//    contact, have reported it absent at one time. Callers that have attached may know any relay.
class IdleEvidence {
 public:
  // Only reports since observation_start were matched against calls. The references outlive this object.
  // See released_calls.h for are_releases_restorable.
  IdleEvidence(Instant now, Instant observation_start, Duration idle_timeout, const RelayDirectory& directory,
               const RelayRegistry& registry, bool are_releases_restorable);

  bool is_abandoned(const CallEntry& entry) const;
  // Whether the call was closed or never joined, and no caller can have attached since.
  bool is_vacant(const CallRecord& record, const CallActivity& activity) const;

 private:
  // Whether the relay was draining when it stopped. It may have started again behind a partition.
  bool has_drained(RelayId relay) const;
  // The latest last activity of a call that the relay's reports prove idle; kDistantPast if they prove nothing.
  Instant get_relay_cutoff(RelayId relay) const;

  Instant now_;
  Instant observation_start_;
  Duration idle_timeout_;
  const RelayDirectory& directory_;
  const RelayRegistry& registry_;
  // Like get_relay_cutoff: of the relays that are in contact, and of all relays.
  Instant contact_cutoff_;
  Instant mesh_cutoff_;
  std::map<std::string, Instant> region_cutoffs_;
};

}  // namespace wovenline
