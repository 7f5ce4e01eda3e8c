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

## Calls that start after the cut

They got no audio if no other call crossed the cut, because no packet reaches the transit relay. Now a relay whose planned peer is
unreachable tries the other unreachable relays of that region without waiting for a call. A request that travels to the cut was
rejected: it needs a new record, and each first call would wait for the search.

Several trunks across one cut were also released together once idle, since none of them is a bridge. A relay now keeps one for each
region to which its planned trunks are down.

`new_call_finds_trunk_between_transit_regions.toml` had no audio before. Its first audio now takes 0.76 to 1.0 s (4 simulated seeds), and 8 of 8 seeds keep
every promise. That chain needs a route of exactly six relays, so the ingress needs a trial trunk too. It now starts with the relays
that bring the route within the limit; without that, 1 of the 8 seeds lost audio after its first second.
`RouterTest.PartitionedMeshReconnectsWithoutARequestAndReturnsToThePlan` covers keeping and releasing the trunks.

The cost: every relay dials each relay of a dead region once, and then one every 10 s or more. At two trials a second per relay, 320
simulated routers needed 4.3 s to converge after a region's restart, against 2.2 s before. A rate that falls with the number of
regions that a relay reaches gave 3.2 s, and one that falls with its square (chosen) 2.0 s. If only one pair of two regions of n relays works, the first pass
takes up to n/2 s in a chain, and about 400 times that among 40 regions. A call from or to either region still searches at once.

## Dense meshes

The slow rate exists because a dead region looks like a partition to everyone else. But one side of any partition is no majority, and a
dead region dials nobody. So the relays of that side now try all that they have lost, at up to 32 a second each.

With 12 regions of 4 split in half and one open transit pair, the longest gap on 8 simulated seeds fell from over 21 s (the end of the run) to 3.5 s.
Three runs on real processes had 1.8, 2.0 and 3.5 s. The storm tests of 320 routers gave the same figures as before. `DensePartitionTest` fails without the fix for two of its three splits.

The cost is hellos from the minority: about seven for each lost relay, and then 14 a second until the partition ends. Calls within the sides, and the
recovery after a partition of 4 s, did not change (96 relays, 8 seeds).

## What remains

- The search takes over a second (`dense_partition_with_one_transit_pair.toml`, an expected failure). Idle trunks alone need over a second
  to notice the cut.
- A trunk on demand over long links (`trunk_on_demand_over_long_links.toml`). With a link delay of d, a trace fits 10 d + 160 ms: suspicion of the trunk with
  media, suspicion of the idle ones, the handshake, the advert, and the audio's two hops. On 12 seeds the longest gap is 1.07 s at 70 ms
  and 1.28 s at 110 ms. Dialling at the first suspicion would save 2 d + 80 ms. It was not built: each region crash would then dial nearly all
  relay pairs, which is the probe storm that the plan avoids, and links over 115 ms would still fail.
- Priorities do not hold between region pairs on one bottleneck. Each pair has its own controller, and nothing tells them that
  their queues are one. In `SharedBottleneckTest`, an expected
  failure, one call keeps all of video1 while another gets 6% of video0. Both keep their audio.
  An attempt failed. Detection looks possible: the pairs' queue delays correlated at 0.96 to 0.98, against at most 0.42 on separate bottlenecks.
  But even with perfect detection, capping a pair at the layer that the other sheds oscillated. The starved video0 rose from 5 to 56% over
  35 s, with whole seconds at 0%, and the other call's video0 fell to 81% in one window. A capped pair keeps its old capacity
  estimate, and takes the link back when the cap ends. A fix needs one estimate for both pairs, whose controllers run on different relays.
- A caller that reaches no relay it knows, and queues that downloads keep on both access links, were not investigated.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- In one run on 102 real relays, audio resumed after the cut between transit regions, with a gap of 1,001 ms. The rest
  was read only.
- The search between transit regions was read only; nothing was found.
- Simulated only: no flood with 16 of 96 relays cut off. Bytes rose by 8 to 23%, and audio was unchanged.
