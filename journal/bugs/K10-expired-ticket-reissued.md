# K10: Fetching a call again returned the same expired ticket

Found by a model-run test of admission. A caller restarted in a call older than `ticket_lifetime_s`. GET, a repeated PUT
and a PATCH with equal rates all gave its first ticket.

## Cause

Only an admission or a change of rates set the expiry. The mesh key had the same fault: a ticket fetched after `keys
activate` had the old key, and stopped working at `keys retire`.

## Fix

GET and a repeated PUT advance the reply's expiry in steps of half a lifetime, and seal with the active key. That needs
no write, so it works on a full disk, and every leader gives the same ticket. A PATCH with equal rates stores a new
expiry.

## Test

`TicketExpiryTest` in tests/control. The original case is `admission/expired_ticket_is_never_reissued.py`.

## Cost and limits

A fetched ticket has between half and all of its lifetime left.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Fetched a call again after several ticket lifetimes, and after a key rotation. The tickets connected.
