# K162: Some IPv6-only callers never connected in a partly dual-stack mesh

Found by a model-run test of the SDK. With one dual-stack relay in six, 6 of 16 admitted calls had `no_relay`.

## Cause

Placement ignored address families, and a caller learns relays only from one that it has reached.

## Fix

If a ticket has no live relay of a family, its last spare becomes the nearest one that has it.

## Test

`PlacementTest.EachTicketHasARelayOfEachAddressFamily` in tests/control. The original case is
`sdk/ticket_has_no_ipv6_relay.py`.

## Cost and limits

Such a caller's reservation stays on a relay that it cannot reach.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case passes: all 16 IPv6 callers connect.
