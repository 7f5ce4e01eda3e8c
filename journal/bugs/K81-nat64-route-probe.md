# K81: NAT64 detection stopped calls at the descriptor limit, or with bind_ip

## Found by

A model-run test of the clients.

## How it showed

8 and 0 of 300 audio packets arrived (`clients/nat64_descriptor_limit.py`, `clients/bound_ipv4_is_sent_to_nat64.py`).

## Cause

The route probe took `EMFILE` for a missing route, and ignored `bind_ip`.

## Fix

A probe that cannot be opened changes nothing. It is bound to an IPv6 `bind_ip`, and a socket that is bound to IPv4 is
never translated.

## Tests

`Nat64.KeepsItsDestinationWithoutAFreeFileDescriptor` and `Nat64.SocketThatIsBoundToIpv4IsNeverTranslated` fail without
the fix. Both original cases deliver 300 of 300.

## Cost

None.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated both original cases, which pass.
