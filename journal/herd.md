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

## Targets that the first implementation missed

On new seeds, `herd` has no breach in 100 and 0.05% bad windows. The scaled cut with 60,000 flows had 6.5% bad windows in a first
run, and 0.17% after several changes, of which the access delay in detours and the rules for standby copies are the likely cause.

| Target | Measured | Limit |
|---|---|---|
| `herding_cut`: queue drop 30% | 42 to 43% | The replay doubles the load to 640 Mbit/s before any capacity is known. An even third overflows the 140 Mbit/s policer by 34%, before repair. Without replay, a fifth of the windows are bad. The prototype had 21 to 26%, with 0.5 to 0.7% bad windows. |
| `herding_cut`: 70 Mbit/s on one relay | 63 to 74; 99 on one further seed | An even split gives each of the smallest region's four relays 53, and the replay adds to it. |
| `herding_cut`: 0.2% bad windows | 0.23% on one seed of three | Not isolated. |
| `world_brownouts`: 0.1% bad windows | 0.10 to 0.17% | Not isolated. With duplicates of duplicates it was 0.06%, at nearly four times the peak. |
| `probe_storm`: 1,000 kbit/s | 979 to 1,075 | Not isolated. Protection routes have no part in it. |

## The overflow at the onset

Traces of each region pair, by 50 ms and kind of traffic, showed five causes. *Collapse* is `extra/herding_audio` at 1/64, and its
figure is the share of flows whose one window around the fault is bad. Each row adds its change to those above it.

| Cause | Change | Gain |
|---|---|---|
| All duplicates of a suspect path took one backup. | Spread them | Collapse, 3 seeds: 12.2 to 4.3% |
| An overflowing transit lane duplicated onto the other detours. | Not during its own surge of audio | 4.3 to 1.6%; but 5.4% on 12 seeds |
| The replay overflowed a policer by a quarter, and link copies then offered twice its rate. | No copies during a surge | Cut at 1/16: queue drop 38 and 48% to 17 and 26%, but bad windows 0.1 to 0.5% |
| That loss was advertised, and caused moves whose trials put 70 Mbit/s of duplicates on the policer. | Advertise no loss of a surge | Full cut, first 5 s: moves per flow 1.4 and 1.8 to between 1.05 and 1.3 |
| Replayed audio has no time for repair, and a third of the flows bore all its loss. | Spread detours by packet | `extra/herd_onto_policer`: 4.2 to 0.4% bad windows, gap 350 to 234 ms |
| The replay doubles the load. | A third of the rate, around a collapsed hop only | Collapse, 8 hard seeds: 7.7 to 1.3% |

What failed:

- A replay at half the rate after a cut too raised `cut_onto_policed_detour` from 4.8 to 8.6%.
- I guessed that offloads to sibling trunks of the collapsed pair caused the hard seeds. Excluding them changed nothing.
- Giving the detoured packet the original's priority, and the staying one that of a duplicate: 7.7 to 11.2%.

| Full `herding_cut`, seeds 6101 to 6103 | Measured | Target |
|---|---|---|
| Bad windows | 0% | 0.2 |
| Queue drop | 29 to 34% | 30 |
| Peak of one relay | 72 to 74 Mbit/s | 70 |

The limit is the even split before any capacity is known. A third of the doubled audio is 213 Mbit/s on a policer of 140, and 53 Mbit/s
plus the replay for each of its four relays. Weights by a region's relay count would meet both targets here. They were not built,
because the scorecard's capacities are independent of that count.

## A regression that only the large cut showed

After the [ablation](routing-ablation.md), `extra/herding_cut_320` had 22% bad windows. The replay after the cut searches detours to about 80
standbys, which uses up the search budget. The ingress then knew one backup, and all flows took it. A deleted rule had happened to run the
ingress's own search first. A failed trunk now does that explicitly.

With a fifth of the calls and 1.5 s of audio, 1.08% was missed before the ablation, 2.1 to 4.2% after it, and 0.86% with the fix. A fiftieth of the calls
did not reproduce it, and led me to suspect the trunks' controller. A higher work limit per search did not help, nor did restoring single rules.

Two costs are not isolated. With that fix, the settled queue drop of `herding_cut` rose from between 4 and 10% to between 21 and 30% (target 10).
And the recovered video of the `herd` family is 88.8%, against 97.0% at ed7ac4f. The ablation cannot have shown that: its `herd` cases were
cut short before the fault ended. The trunks' controller changed in the same period.
