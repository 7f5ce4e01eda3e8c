# K229: a slow join just after the peer's is degraded

Found by a model-run test of the clients. A caller that joined over TLS 0.15 to 0.5 s after its peer made the call `degraded`, although nothing was lost after its first second. On real processes with access round trips of 60 and 100 ms, that was 20 of 30 such joins. 0.2.0 has it too.

## Cause

A peer gets a set-up time of its own only if it starts over `kMaxStartSkew` later. Otherwise its handshakes had to fit into the rest of the earlier caller's first second.

## Fix

The shared set-up time is extended to one deadline after the first contact, but never beyond the peer's first second. It excuses only losses that were detected by then, and the peer's start is a lower bound, so wide clock bounds cannot excuse a later loss (K227).

## Rejected

A whole second for every later peer would also hide loss in a call that is already connected, which `PeerThatStartsSlightlyLaterSharesTheSetUpTime` forbids.

## Test

`SkewedJoinTest` fails without the fix. On real processes, none of those 30 joins is degraded.

## Cost

None known. A join that takes over about 1.1 s is degraded, as it is without a skew.

## Report of its tester

- In one real run, clean joins were not `degraded`, and real loss after the first second still was.
