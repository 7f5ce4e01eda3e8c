# K229: a slow join just after the peer's is degraded

Open, and not tried. Found by a model-run test of the clients. A caller that joins over TLS 0.15 to 0.5 s after its peer makes the call `degraded`, although nothing is lost after its first second. 0.2.0 has it too.

## Cause

By reading, a peer gets a set-up time of its own only if it starts over `kMaxStartSkew` later.

## Test

`SkewedJoinTest` is expected to fail.
