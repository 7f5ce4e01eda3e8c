# K7: a short outage loses a PATCH or a key rotation

## How it showed

Model-run tests of admission, the operator's tools and media each found it. With a caller offline for 1.3 to 1.5 s
during a PATCH, 12 to 26 of 60 calls never got their video. During `keys activate`, such callers could not attach after
`retire` (`admission/patch_is_lost_in_short_outage.py`, `admission/renewed_grant_is_lost_in_short_outage.py`).

## Cause

A relay sent a new grant once and took it as delivered. A control message is repaired for 1 s, but a session survives
1.5 s.

## Fix

Each heartbeat has the revision and a hash of the caller's grant. A relay that has another revision sends its grant, and
the caller answers every update with the newer of the two, to all its relays. That one exchange repairs both directions.
The hash covers the key and the expiry time, so a lost renewal is repaired too.

Only the primary compares the hash. During a rotation, relays have different active keys, and would otherwise overwrite
each other's grant once a second.

A session that replaces another keeps its newer rates; the test showed that a redial lost them too.

## Test

`GrantOutageTest` in tests/mesh/grant_delivery_test.cc: 9 of its 10 cases fail without the fix.

## Cost

A heartbeat is 8 bytes longer. The fields are optional and trailing, so an SDK of ec7ab6e works as before, and keeps the
bug.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Sent PATCHes throughout one-way outages of 0.6 to 2.5 s, a key rotation and node faults. All 48 calls of three runs
  ended with the right layers. A PATCH also arrives with old and new SDKs and relays in any mix.
