# Which routing rules are needed

**Problem.** `routing/` had 5,500 lines, and most of its rules had been added for one scenario each.

`experiments/routing_ablation.patch` has a switch for each of 90 rules. Each was removed alone, on up to 155 simulated scenarios:
small `herd` cases, stress seeds, reproductions, the failover regressions and scaled shared scenarios. The rules of start-up ran in the routers'
own storm test. Most changed nothing beyond the noise, which is about 0.2 points of bad windows. So 39 of them were removed together, on 558 other
scenarios and 3,000 fault seeds. Only that run showed the need for the route through the receiver's standby.

## Kept

| Without | Effect |
|---|---|
| The spread of detours | `herd` bad windows 0.5 to 2.8% |
| The spacing of a replay | Cuts onto narrow detours 0 to 1.9% |
| A standby ingress's route through the receiver's standby (attributed from the joint run) | Long paths 0.15 to 5.1%, where both callers' relays die |
| The relay that a caller asks to avoid | Falls with a second fault 0.08 to 0.71% |
| Abandoning a path that must give up most of its flows | `relay_pair_policer` fails on 2 of 4 seeds |
| Trials | `herd` 0.50 to 0.74% |
| Offloads for video | `herding_uneven` fails |
| The record of what a region pair has carried | Complete video frames in `failover` 98.1 to 94.0% |
| Early digests with a new neighbour | A region's restart converges in 4.3 s, not 2.0 |
| Either rule against overlapping trees at start-up | 320 relays converge in 3.9 or 5.0 s, not 2.0 |

Rules for rare fault seeds, flap damping and the delay that lets bystanders stay were kept too. This population is too small to judge them.

## Deleted

| Area | Rules |
|---|---|
| Link state | Advertised headroom, cumulative and small urgent deltas, second parents, pings after a remote failure, fetching by region, the escape from a minority |
| Cost | Inherited limits, regional loss, and the risks of a low delay, a sibling's limit and a failed relay |
| Moves | Rates per slot, the shed share, the spread of new flows, capacity weights in an evacuation, and four special cases |
| Duplicates | Three signs of a live or suspect egress, three exceptions for full paths, two filters of copy paths, the backup's real delay |
| Structures | `ProtectionRoutes` became requests to `DetourCache`, `CarriedLoad` a map in `SlotTable`, and `ProbeScheduler` two buckets in `CandidatePaths` |

No scenario exercised the escape from a minority; a relay with calls finds trunks on demand. Without pings, a dead relay leaves the link state later. On 81 faults in a mesh
of planes, missed audio was 0.050% with them and 0.053% without.

## Trials

The regression test of a move onto a narrow link broke promise 4 on 20 of 400 seeds. A trial of 1.2 s, not 0.6 s, gives 8. A still longer one, or moving
all flows together, gained nothing more.

## CPU

In one real run of a calm `world`, which was invalid because the machine was busy, routing took 20% of the workers' samples and the kernel 34%. Rebuilding the region graph for each
topology took 9%. Changes of metrics alone now cause a new topology a quarter as often. In `simulate`, the graph's samples fell from 860 to 241, and all
routing's from 2,893 to 1,937 of about 31,000.

That cannot give 1.5 times the calls per core. Of the 108,000 trunk datagrams a second, about 21,600 carry duplicates, 18,000 are on idle trunks and up to 8,300 carry path probes.
