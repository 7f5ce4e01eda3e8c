# Moving a herd

All figures are simulated. *Small cut* is `herding_cut` with an eighth of its calls and capacities.

**Problem.** A cut under 8,000 audio flows gave 14% bad windows. Under 53,000 flows it gave 18% and gaps of 4.4 s, and the relays
probed 30,370 of 30,457 pairs. Traces showed five causes:

1. All slots moved at once on a binary signal, so one detour emptied while the next overflowed.
2. The spread depended on one ingress's rate, although dozens moved together.
3. Trunks under 2 Mbit/s ignored a collapse.
4. Copies to standbys left before the evidence that the egress was alive: 204,000 in the first second, against 74,000 detoured packets.
5. All ingresses broke ties alike, so one relay sent 197 Mbit/s.

In `world_brownouts`, duplicates of duplicates, each with link copies, raised one relay to 497 Mbit/s.

## Gains in the prototype

41 `herd` scenarios, in which differences of up to 3 breaches are noise.

| Variant | Breaches | Bad windows, % | Worst flow, % |
|---|---|---|---|
| Before | 11 | 9.82 | 40.0 |
| All changes | 3 | 1.58 | 96.3 |
| Without the notices and fractional moves | 9 | 3.97 | 63.7 |
| Without collapse detection on thin trunks | 0 | 6.12 | 99.0 |
| Without the spread by the region's rate | 2 | 3.37 | 96.3 |
| Without a limit on moves for video or cost | 2 | 2.09 | 95.1 |
| With configured capacities | 4 | 1.42 | 94.1 |

The hash of transit relays needs mean delays and no cross-plane cost: the peak was 16.4 Mbit/s with the hash alone, 18.5 with
the other two, and 12.3 with all three. A duplicate bit lowered the peak in scaled brownouts from 79 to 50 Mbit/s, no link copies
of duplicates to 44, and both to 35. Telling callers of a queue raised the worst flow of 13 hard `trunk_fall` seeds from 78 to 89%.

No padding, faster restoration of audio and forced batching gained nothing. Collapse detection from the pooled estimate was
weaker than per trunk (7.3% against 1.7% bad windows).

## The implementation

The splitter has one score and three kinds of move. Its rules for leaving a bottleneck, trying a sibling trunk, relieving a path
and comparing queues are gone. Forwarding became a pure function, which alone changed little (`herd`: 6 breaches in 60, not 7).

| Small cut, early in the work | Bad windows, % |
|---|---|
| Everything on | 2.17 |
| No replay of unacknowledged audio | 19.75 |
| No copies to standbys; this costs `region_loss` 12.5% | 0.22 |
| Those copies wait until 25 ms are left; at 15 ms, `region_loss` has 9.5% | 0.86 |
| Any advert of the egress's region cancels them | 2.01 |
| **The egress's own path probes cancel them** | 0.02 to 0.05 |

Each remaining rule was then removed in turn, on 120 `trunk_fall` seeds, 20 of `herd`, 200 fault seeds and 2 seeds of 37 scenarios.

| Without | Largest effect | |
|---|---|---|
| Duplicates around a collapsed hop | `herd` bad windows 0.5 to 7.4%; `herding_small` fails | Kept |
| Undoing a false alarm | `trunk_fall` bad windows 0.50 to 0.73% | Kept |
| The duration of trials | `herd` video after the fault 95.5 to 92.8% | Kept |
| A duplicate over the suspect hop | None beyond the spread of seeds | Deleted |
| The region's adverts as evidence of a live egress | None | Deleted |

## Targets that remain missed

On new seeds, `herd` has no breach in 100 and 0.05% bad windows. The scaled cut with 60,000 flows had 6.5% bad windows in a first
run, and 0.17% after several changes, of which the access delay in detours and the rules for standby copies are the likely cause.

| Target | Measured | Limit |
|---|---|---|
| `herding_cut`: queue drop 30% | 42 to 43% | The replay doubles the load to 640 Mbit/s before any capacity is known. An even third overflows the 140 Mbit/s policer by 34%, before repair. Without replay, a fifth of the windows are bad. The prototype had 21 to 26%, with 0.5 to 0.7% bad windows. |
| `herding_cut`: 70 Mbit/s on one relay | 63 to 74; 99 on one further seed | An even split gives each of the smallest region's four relays 53, and the replay adds to it. |
| `herding_cut`: 0.2% bad windows | 0.23% on one seed of three | Not isolated. |
| `world_brownouts`: 0.1% bad windows | 0.10 to 0.17% | Not isolated. With duplicates of duplicates it was 0.06%, at nearly four times the peak. |
| `probe_storm`: 1,000 kbit/s | 979 to 1,075 | Not isolated. Protection routes have no part in it. |
