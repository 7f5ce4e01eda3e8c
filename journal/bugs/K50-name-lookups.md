# K50: A slow name lookup, or a silent first address, cut nodes off

## Found by

A model-run test of bad input and limits, and one of field faults.

## How it showed

A stalled lookup of the dead leader's name kept a follower from the new leader for 60 s; with lookups of 5 s a node
never rejoined; a name whose IPv6 address drops packets was never reached
(`input/stalled_name_lookup_blocks_other_nodes.py`, `input/slow_name_lookup_prevents_rejoin.py`,
`field/control_name_with_dead_first_address.py`).

## Cause

Asio runs all lookups in turn on one thread. A result was discarded with the request that had timed out. The next
address was tried only after an error.

## Fix

`HostConnector` runs at most one lookup per host, on a thread of its own, and keeps the last answer. A connection waits
250 ms for a fresh answer before it uses that one, and starts on the next address every 250 ms.

## Tests

The three `HttpHostName` tests fail without the fix. The original cases pass: 1.0 s without an admission, a rejoin in
5.5 s, and an admission in 0.1 s.

## Cost

A short-lived thread per lookup. IP addresses need none.

## What failed

Nothing.

## Limits

A command such as `status` starts without an earlier answer, so it still reports a timeout if every lookup takes over 5
s.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case of slow lookups passes; the other two were not run.
