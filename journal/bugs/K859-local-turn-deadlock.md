# K859: TURN participants at one relay kept sending to a relay that had restarted

A model-run test of the fixes found three ways to it: a relay that was restarted within 0.3 s of its crash, a rolling upgrade, and a rolling restart with Firefox. Calls within one region stayed silent for good, with healthy statuses. The first
was in 0.3.0 too, and the relays that [K853](K853-shared-relay-drain.md) passes on in a notice made the others likely.

Both new instances were at one relay, and each knew the peer at the other. That relay was reachable and had no session, and it cannot return a packet to its ingress.

- While the peer is silent, an instance whose own relay is one of the peer's sends each report there too.
- A standby takes a change of the incarnation in its sibling's advert for a failure, so it no longer depends on missed probes.
- An instance that has taken over is degraded if it never hears the peer. It had counted as ringing.

On real processes, a restart without a pause now gave gaps of 103 to 400 ms in four calls. Tests: `TurnSharedRelayTest.ClientsFindEachOtherAfterARestartWithoutAPause` and `ClientWhosePeerDoesNotFollowIsDegraded`.

The same runs showed that a drained relay often waited for its timeout, because it took the standbys' notices for media. Test: `TurnFailoverTest.NoticesOfTheStandbyDoNotProlongADrain`.

No independent test of this fix has been made.
