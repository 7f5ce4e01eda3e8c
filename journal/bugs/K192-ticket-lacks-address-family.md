# K192: A ticket lacked the only relay of an address family

A lead from a model-run test of the control fixes, reproduced in a unit test and not on real processes. While the only
dual-stack relay restarted, tickets omitted it, so an IPv6-only caller could never attach with them.

## Cause

Placement looked for a missing family only among the live relays of the caller's region and its direct neighbours.

## Fix

It also searches all other regions, and then the relays that have been down for up to 15 s.

## Test

The two `PlacementTest.TicketHasTheOnlyRelayOfAnAddressFamily*` tests.

## Cost

In that time, each admission scans all relays, and each ticket's last spare is a relay that is down. If such a call is
abandoned, it stays until that relay returns or is removed.

## Test of the fix

A model-run test found that the first fix, which had no time limit, let a dead dual-stack relay hold back the release
of all later calls (`control_fixes2/dead_dual_stack_relay_blocks_releases.py`).
That case admits its calls 20 s after the crash, and still failed with a limit of a minute. 15 s, which routing also
allows for a restart, covers a restart of the process but not a reboot.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- A dead dual-stack relay blocked every release, which is repaired. No IPv6-only caller was run.
