# K36: Replies to listings had no memory bound

Found by a model-run test of input limits. 3,000 concurrent listings of 1,000 calls grew the leader by 1.7 GiB, and
another client's PUT took 9 s.

## Cause

Each request copied its page at once, and waited in the unbounded queue that also builds tickets. Diagnostics copied the
whole mesh in the same way. The server kept every unread response.

## Fix

`ReadBudget` bounds the listings and diagnostics in progress, and the excess gets 503 `overloaded`. They and `/v1/mesh`
are built on a separate thread. The HTTP server counts unread responses against its 128 MiB.

## Test

`LargeReadTest` in tests/control_process and `Http.BoundsTheResponsesThatClientsDoNotRead`. The original case is
`input/listing_replies_unbounded.py`.

## Cost and limits

One thread. At most 64 full pages are in progress.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
