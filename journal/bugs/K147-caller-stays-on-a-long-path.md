# K147: after a region's loss, callers stayed on a standby whose path was too slow

**Found by** a model-run test of operations (`record/region_loss_leaves_callers_on_slow_standby.py`): 80 to 84% of audio for the rest of the call.

**Cause.** No fault covered a link and a route that miss the deadline only together.

**Fix.** The fault "long path" does, for a remote primary of a degraded call. The peer's relay, or a confirmed standby with a shorter path, disproves it. It counts 600 ms
after either caller's move, and later for participant 1, so that the two do not swap.

**Test.** `caller_leaves_an_outside_standby_whose_route_is_too_slow.toml` failed on 10 of 10 seeds before, and on 0 of 20 after. The original case has 100% from 5 s on.

**The first gap.** In that case 3 of 20 flows still had a first gap over 1 s, at most 1.42 s. The only timely relay has a round trip of 260 ms, and must be dialled first.
The search waited 100 ms for a failover that takes a whole round trip to such a standby. It now starts at once if the primary is silent and every standby is over 200 ms away.
`region_crash_with_a_too_slow_outside_standby_takes_under_a_second.toml` failed on 15 of 16 seeds before, and on 0 of 32 after.

**Limit.** The gap is 200 ms of silence and two round trips to the new relay, one for the hello and one for the attachment, plus about 100 ms. That exceeds 1 s from a round trip of about 350 ms.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix, and compared simulated region crashes with ec7ab6e. Nothing found.
- Cuts and crashes of the primary gave the gaps of the earlier SDKs. The latest change's own case was read only.
