# One relay selector in place of the caller's recovery rules

All figures are simulated unless marked.

**Problem.** Three classes each decided to copy, search or move, with no common budget. They took a queue on the caller's own link, or an
overloaded relay, for a failure, and answered with more traffic. `world_mobile.toml` had 10.3% bad audio windows.

| Option | Verdict |
|---|---|
| Keep the rules, and add a congestion guard to each | Prototyped in `experiments/`. It cured the measured cases, but left no bound on the total. |
| A weighted sum of delay and loss | Not built. A black hole has perfect delay and loss. |
| An ordered set of faults, which a standby shares until it disproves them | **Chosen.** A move needs evidence in favour of the new relay, so a fault that all relays share moves nobody. |

## Steps

Bad audio windows in `world_mobile.toml`, together with the [new controller](access-rate-control.md):

| Version | Bad windows |
|---|---|
| Before | 10.3% |
| First selector and controller | 0.9 to 1.6%, with gaps of 10 s |
| Audio-only calls measure their link at the start; a narrow link copies to one standby | 0.37 to 0.65% |
| With the changes below | 0.26 to 0.43% |
| With the new packet path and trunk controller, on seeds 5001 to 5008 | 0.17 to 0.33% |


On narrow links, in smaller scenarios:

| Change | Own gain |
|---|---|
| Measuring the link first, and one standby | Audio on time after a region's death 49% to 96–98.5% |
| That standby is a near one outside the region | Bad windows 100% to 12% when the region dies, but 0% to 3% when one relay dies |
| The copy starts after 78 ms of silence | 11.7% to 8.3%, and 3.3% to 1.1% |
| Audio with under 25 ms of slack is not replayed | 18% to 12% |

## What failed

- Charging dials three times as much while no relay answers, to protect narrow links, broke promise 3 in the fault search.
- Early detection does harm on a link that does not hold the audio twice: false alarms cost more than they save. It is off there.
- The first selector broke a promise in 10 of 5,120 random fault scenarios, against 3 for the old rules. The final one breaks 3, and 1 of 5,120 new seeds.
- Callers above their admitted rate took the policer's drops for a lossy route, and on real processes moved to the peer's region, where their
  excess crossed a capped link. The relay now tells a caller that it polices its audio.


## Causes of the remaining gaps

`search-faults` had 7 gaps over 1 s in 10,000 seeds, and 54 in 10,080 with `--clock-faults`. Each failing scenario was replayed on several
seeds with `--scenario`, and those that recurred were traced. The scenarios of the last column are in `tests/simulated_system/failover_scenarios/`.

| Seeds | Cause | Fix | Scenario, and its failing seeds of 10 before and after |
|---|---|---|---|
| 9204514, 9206092, 9306946 | Any long queue on the route counted as an overload, and stopped all recovery, although no audio was shed | Only the shedding of audio stops it | `narrow_later_hop...`: 10, 0 |
| 9300592, 9302701, 9305501 and 6 more | Once the access link had shown any limit, every queue or loss on the way to a remote primary counted as the caller's own | A queue is the caller's own until a standby lacks it. Loss alone is not congestion. | `home_standby_disproves...`: 4, 0 |
| 11101708, 9304630, 9307042 | Relays dropped audio by an [inflated estimate](kernel-clock-bound.md#the-split-of-a-round-trip) of the trunks ahead | Audio expires by its age, and by an estimate only before the access link | `audio_does_not_expire...`: 10, 0 |
| 9200291 | The only useful standby was left because it drained. Hellos came every 80 ms, in phase with the audio, and a policer dropped them all. | It is kept during a recovery, and hellos have jitter | `draining_standby...`: 10, 0 |
| 11095023 | Tickets and relay lists named only relays that a trunk reached | Lists also name regions without a reachable relay | `relay_list_names...`: 10, 0 |
| 8103348 | Both callers moved to the other's relay | Participant 1 waits | |
| 15281035, 15305671 | A move that helped one direction, or avoided a drain, went to a relay too distant for the deadline | Such a standby disproves nothing | |
| 20 of 58 with clock faults | No protocol could have proven the deadline | The oracle knows that | `ProofOracle` test |

The oracle's argument: a receiver's clock could be behind by the shortest chain of messages from it back to the sender, or through two kernels' error bounds, with
every timestamp unchanged. If that sum plus the packet's delay exceeds 400 ms, a run exists in which the packet is late, and promise 1 forbids delivering it. The oracle
assumes no jitter, no drift, and that every node has exchanged timestamps with all that it ever reached, so it excuses less than the product misses. It still reports:

- Calls whose proof needs a rebooted kernel after all routes changed. The relay cannot tell that from a false report, and keeps promise 1.
- Calls that a chain of unsynchronized clocks could prove from exchanges made before the routes lengthened. Relays hold over only UTC.

## Removing each rule

88 conditions were switched off or changed in turn. The sets: 102 scenarios that had failed or nearly failed, on 3 seeds (*hard*); the 24 worst of 120 `mobile_failover`
cases; 24 cases of the access families; 5 overload scenarios; 4 mixed meshes. Differences of under about 5 failing hard runs are noise.

| Change, by itself | Failing hard runs, of 306 | Other effect | Kept |
|---|---|---|---|
| None | 63 | Overload sets: 27.1% bad windows. Mixed: 1.59% missed. | |
| Only a shed call stops recovery | 52 | Overload 26.5% | In part: see below |
| No overload of a route stops it | 52 | Overload 32.1% | No |
| Audio expires by its age | 56 | `mobile_failover` 2.06% to 1.87% bad windows | Yes, on trunks. At the egress too, it doubled the bad windows of 0.21 Mbit/s links. |
| Loss on a limited link is not congestion | 59 | Mixed 1.13% | Yes |
| A bypassed primary overrides access congestion | 61 | Mixed 1.00% | Yes |
| "Not carrying" counts under congestion too | 60 | Mixed 1.29% | Yes |
| Audio is copied on uncongested loss, not only on silence | 65 | 5% less missed audio in the hard set | Yes |
| Without the slow-link fault | 70 | | No |
| Without the bypass of a lossy route | 72 | | No |
| Without targeting the peer's delivering relay | 71 | | No |
| Without removing a shared, failed primary from the targets | 64 | 0.21 Mbit/s links: 2% to 30% bad windows | No |
| Without treating a suspect narrow link as congested | 63 | The same links: 2% to 11% | No |
| Without routing around a black hole | 64 | A black hole behind a full link: 4.7% to 14.3% | No |
| Without the replay to a newly chosen standby | 63 | A quarter more missed audio in 92 other near-failures | No |

About 25 conditions changed nothing and went, among them the fault "distant", the memory of a shared bottleneck, two search delays, the primary as its own standby, two ways
to choose a copy's target, the second outside standby, and a field on the wire.

**What failed.** The hard set was selected with all rules on, so it cannot show the cases that a rule cures. Five deleted rules came back when the named scenarios or
new seeds failed: the early relay list, the bypass of a suspect narrow trunk, and the searches on an impaired primary, on a suspect route and without a healthy relay. The mean of the overload sets also hid a collapse. When only a shed call stopped its recovery, the calls that
were kept recovered across the full link, and `oldest_calls_stay_whole` failed on 4 of 8 seeds. Probing one standby at a time and pausing searches after shedding did not cure that. Stopping
recovery while the route sheds any call's audio did (0 of 12), and all three are back. One deleted null check
crashed the search within 1,000 seeds, and no test. Speculative copies for new calls raised the missed audio of new calls on narrow links from 2.8% to 4.9%. Spares from
never-linked regions in the ticket kept abandoned calls from being released.

## Moves

| Problem | Cause | Result |
|---|---|---|
| `world_mobile.toml` had over 1 move per flow | Callers made 0.25 moves each. The rest were long calls with up to 100: the outside standby was in another plane, had no trunk to the egress, and so delivered each protection copy itself, in a race with the original. | Placement prefers a standby with a trunk to the primary: 1.65 to 0.88 on seed 11 |
| At 15% loss, 27 of 400 idle callers left a healthy relay within 30 s | The promotion waited for two more probes whatever the loss | It also waits for the link's repair time: 1 of 400 |

## A collapse that callers sustained

On seed 5 of `changing_audio_bottleneck.toml` the trunks took a policer for random loss, so no relay reported an overload. All 200 callers then searched, probed and moved across the
policer for 16 s. About 49% of the audio fits.

| Change, cumulative | Audio on time |
|---|---|
| None | 9.4% |
| No audio copies under congestion while the peer confirms the primary, and no move to a congested remote standby | 11.1% |
| No probes through an impaired, congested standby while the primary is healthy | 33.1% |
| No locations through an impaired standby | 41.4% |

## Results

On new seeds, before the change of the last section.

| Search | Seeds | Violation | Gap over 1 s | Window under 98% |
|---|---|---|---|---|
| `--first-seed 21000001` | 10,002 | 0 | 3 (21000824, 21003248, 21007211) | 5 |
| `--clock-faults --first-seed 22000001` | 10,002 | 0 | 43, up to 12.4 s | 9 |
| `--unreported-clock-faults --first-seed 20000751` | 1,500 | 0 | 4 | 1 |

With clock faults that is no clear gain over the earlier 54, since the oracle now excuses about a third of those. Of ten gaps over 4 s, eight also occur on the earlier code. In the
other two (22004871, 22005349) the callers have no precise clock and do not use each other's; that was not traced further.

What remains without clock faults: a failover onto a link of 0.1 Mbit/s, whose queue counts as the caller's own because no standby is left to disprove it (18007048; searching at
once shortened the gaps but cured none), three simultaneous faults (18004591), and policers of 0.4 Mbit/s. `caller_bypasses_a_narrow_trunk...` fails on 5 of 30 other seeds, and on 4 before.

`world_mobile.toml`, seeds 6101 to 6103: 0.95, 0.98 and 0.90 moves per flow, and 0.03, 0.07 and 0.08% bad windows. `mobile_failover`, 200 cases from 840001: no breach and 0.58% bad
windows, which misses the goal of 0.5%. Its worst cases lose a region behind access links of 40 ms, where the replay comes too late.
