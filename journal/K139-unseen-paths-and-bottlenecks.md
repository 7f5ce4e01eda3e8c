# K139: some alternate paths and shared bottlenecks are not seen

Partly fixed.

## How it showed

Documented limits, which a model-run review listed as a breach of the brief. In a simulated chain of six regions of 17 relays, a cut of
the 17 planned trunks between the middle regions stopped all audio until the end, although 272 other relay pairs worked.

## Cause

Only the ingress and its region tried trunks outside the plan, and those relays cannot reach the far side.

## Fix

A transit relay starts the same search for its next hop, if it has no detour for a packet and the link state has no path to that relay.
The gap is 0.88 to 0.94 s with links of 10 ms, and 0.98 to 1.06 s with links of 20 ms (8 seeds each).

## Test

tests/simulated_system/failover_scenarios/transit_relay_replaces_a_cut_trunk.toml fails without the fix.

## Cost

After a partition, transit regions spend their budget of trial trunks too, while packets still reach them.

## What remains

- A call that starts after the cut gets no audio if no other call crossed it, because no packet reaches the transit relay.
  tests/known_issues/scenarios/new_call_misses_trunk_between_transit_regions.toml is expected to fail.
- Priorities do not hold between region pairs on one bottleneck. A scenario cannot express such a bottleneck, so this has no test.
- A caller that reaches no relay it knows, and queues that downloads keep on both access links, were not investigated.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- In one run on 102 real relays, audio resumed after the cut between transit regions, with a gap of 1,001 ms. The rest
  was read only.
