# K80: A handover to NAT64 cost over 2 s

## Found by

A model-run test of the clients.

## How it showed

Gaps of 2.2 to 2.7 s after the new network was up (`clients/nat64_handover_gap.py`). One lost query cost 5.3 s, and a
network without DNS64 never got the well-known prefix back.

## Cause

The lookup that failed while no network was up blocked the next for 2 s, a pending lookup blocked all others, and an
answer without a prefix kept the old one.

## Fix

A change of the host's source address toward the translated relay restarts the lookups, at 200 ms doubling to 2 s,
whether or not one is pending. The newest answer applies at the next send, and a negative one selects `64:ff9b::/96`.

## Tests

`Nat64.LooksUpThePrefixAsSoonAsANetworkComesUp` and `Nat64.ReturnsToTheWellKnownPrefixOnANetworkWithoutDns64` fail
without the fix. The original case has gaps of 140 to 179 ms.

## Cost

About four more lookups after each change of network.

## What failed

The first version accepted every negative answer, so a backup resolver without DNS64 stopped a working call. Such an
answer now counts only if none has had a prefix since the source address changed.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Found a regression: a backup resolver without DNS64 replaced a working prefix and stopped the call. The case passes
  after its fix.
