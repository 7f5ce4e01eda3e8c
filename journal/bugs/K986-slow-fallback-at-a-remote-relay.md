# K986, open: the fallback to TLS takes over 1 s at a relay of another region

**Found by** a model-run test of the core, on real processes. 0.3.0 has it too.

**How it shows.** A caller's region has no relay, its primary is 180 ms of round trip away, and its UDP is then blocked. Gaps were 1.15 to 1.19 s in 9 of 9 calls, against at most 0.9 s with a primary in its own region.

**Cause.** On a long link the caller dials TLS before it has redialled over UDP, but only to a relay of its own region. A remote relay is more often silent because the link between the regions is cut or full.

**What failed.** Dialling early if no other path of that network carries UDP changed nothing: the standbys become suspect only later.

**Not tried.** Dialling early in any case. Every caller behind a full link between regions would then add a TLS handshake to it, and such callers already sustain overloads ([K834](K834-remote-callers-sustain-an-overload.md)).

**Test.** `RelayDialTest.FallbackAtARemoteRelayIsExpectedToStartLate` is the expected failure.
