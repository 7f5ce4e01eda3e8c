# K192: A ticket lacked the only relay of an address family

A lead from a model-run test of the control fixes, reproduced in a unit test and not on real processes. While the only
dual-stack relay restarted, tickets omitted it, so an IPv6-only caller could never attach with them.

## Cause

Placement looked for a missing family only among the live relays of the caller's region and its direct neighbours.

## Fix

It also searches all other regions, and then the relays that are down.

## Test

The two `PlacementTest.TicketHasTheOnlyRelayOfAnAddressFamily*` tests.

## Cost

While no relay of a family is live, each admission scans all relays, and each ticket's last spare is a relay that is
down.
