# K965: a replaced device that came back online left its participant `degraded` in the event stream

**Found by** a model-run check of a recorded mesh, in 6 of 44 calls with 4 relays a region.

**Cause.** The old instance reached a relay that did not know its successor. That reported the `no_relay` of its first heartbeat, and nobody had a later change to report.

**Fix.** A session that begins with `no_relay` reports it, with its original time, once the peer hears the caller, or after 2 s. If it ends as replaced before that, it reports nothing.

Reporting a recovery at the replacement was rejected on paper, because the successor may be degraded.

**Test.** `ReplacedInstanceStatusTest`, which failed without the fix.

**Cost.** That event comes a round trip later, or 2 s if the peer is unreachable too.
