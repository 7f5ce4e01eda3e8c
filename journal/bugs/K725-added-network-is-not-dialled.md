# K725: a network that was added during an outage was not dialled

Found by a model-run test of the SDK.

## How it showed

With dual-stack relays, the first datagram left the new network 12.8 s after `wovenline_add_network`.

## Cause

The search on the dead network took all 32 access paths, and got each free one first. It also took the dial tokens, which all networks shared.

## Fix

A dial evicts a path that is down from a full set: one of a network with more than its share, or a second path to a relay for the first path to another. Each network has its own dial tokens.

## Test

`AddedNetworkTest`. The original case has a median gap of 123 ms.

## Cost

Each network may dial 4 new relays a second, which before was their sum.

## Independent test

No tester has tried this fix.
