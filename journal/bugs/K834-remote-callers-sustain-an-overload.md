# K834: callers on remote relays keep their shared link overloaded (open)

Found by a model-run test of the core under faults.

## How it showed

A region without relays had 15 calls on two links that their audio filled to 80%. After one overflow, the links were offered 1.4 to 2.2 times their capacity for good, and all flows had 28 to 80% of their audio.

## Cause

Each access link answers the loss with copies and parity of its audio, on its own budget. No controller sees the sum. Simulated, with 20 callers on one link and a dip of one second, on four seeds:

| Variant | Audio on time over 30 s |
|---|---|
| As it is | 88 to 92% |
| No link to a second region, so no remote standby | 85 to 89% |
| One relay, so no trial or duplicate at all | 88 to 90% |
| `copies = false` and `parity = "off"` | 98.5 to 98.7% |

So the choice of paths, which was the first suspect, does not sustain it.

## Fix

None was tried. An access link would have to notice that its redundancy does not lower its loss, and stop it.

## Test

`SharedRemoteLink.OverloadEndsWithItsTrigger`, an expected failure.
