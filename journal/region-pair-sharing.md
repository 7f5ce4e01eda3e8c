# Sharing knowledge between the trunks of a region pair

The mechanism described here was later replaced; see [region-pair-controller.md](region-pair-controller.md).

All figures are simulated. The *stress set* (`bench/stress/stress.py`) is generated scenarios of 2 to 4 regions and 3 to 110 calls, in
which a link falls to 1.4 to 5 times its audio and a second fault follows. The audio always fits, so no window needs to be bad.

**Problem.** 141 of 300 stress scenarios had bad windows, although the fault search failed only 3 seeds in 1,000: its
scenarios have at most nine calls. Traces showed trunks of one region pair working against each other. A trunk that had
just received a crashed relay's calls took a policer's 35% loss for random and sent eight times its media. Its sibling
measured the remainder, paced itself to 0.28 Mbit/s and could not repair its audio. On 4% of the seeds of
`crash_behind_bottleneck.toml` such a trunk shed all audio for the rest of the run while a sibling carried video2.

## Options

- **One controller per region pair**, on an elected relay. Not built: a cap between two relays would still need a controller
  per trunk, and the state would be lost with the relay.
- **Link state.** It is paced per origin and takes hundreds of milliseconds.
- **Summaries within the region** (chosen). The relays of a region are a millisecond apart. They send nothing while no trunk
  has a bottleneck.

## Uses of the summary

Missed audio on 164 stress scenarios, each change alone, with the backoff of commit 809b38e:

| Change | Missed audio |
|---|---|
| None | 0.302% |
| A sibling's bottleneck is a prior for the backoff | 0.330% |
| A trunk that gains media starts in hold, at 1.5 times its audio | 0.488% |
| Trunks with video yield 20% per 100 ms while a sibling's audio is congested | 0.319% |
| No probe meanwhile | 0.316% |
| Audio may use twice its rate while a sibling carries video | 0.225% |
| No audio is shed while a sibling carries video | 0.297% |
| No loss is accepted as random while a sibling carries video | 0.301% |
| All together | 0.203% |

The wrong guess was that coordination alone would be enough. Only more room for audio repair helped by itself, and the
large gain came from the new backoff ([congestion-control.md](congestion-control.md)). The prior and the rule that no audio is
shed beside video stayed, since they exclude the lasting outage.

## Shedding audio by sums

[audio-shedding.md](audio-shedding.md) replaced this design. When audio alone exceeded the link, each trunk waited 1.5 s and then judged by its own share. Bad windows of
`extra/audio_overload.toml`, seed 1 unless stated; about 52% are unavoidable, since the link holds 60% of the calls:

| Change, cumulative | Bad windows |
|---|---|
| None (4 seeds) | 74.6% |
| Decide from the pair's sums after 350 ms; stop advertising the collapse's peak loss once it is over | 71.0% |
| A shed flow gains no rank; the remembered rate of shed flows moves to the ranks of new flows | 68.2% |
| Ranks change at 3, 9, 27 s and so on, not 12 times per doubling of age | 68.1% (8 seeds: 65.0% against 72.5%) |
| Only a probe, never a backoff, restores audio | 58.9% |
| Require evidence of congestion, not only a known bottleneck (6 other seeds) | 68.1% against 70.6% before all this |

The last step gave most of the gain back, and is needed: without it, 30 to 45% random loss on a link with a false capacity
shed audio for 5 to 9 s. Accepting instead that 1.6 times the audio is sent and under 85% arrives gave 65.7%, and still shed
falsely for 4.8 s. What remains is a policer with equal datagrams, which looks like random loss for about 2 s, and
flows that move to a sibling trunk meanwhile.

Continuous rank drift defeated any limit in a young call: a link chooses the limit from rates averaged over 700 ms, in which
all flows had moved two ranks.

A burst of new calls cannot wait for the sums. Seeds of `overload_burst.toml` that miss the target for established calls:

| A burst is shed | Seeds |
|---|---|
| At the first congestion signal, which a stalled host also raises | 3 of 12 |
| After 450 ms, and paced until then | 5 of 6 |
| At the first 100 ms update with loss | 11 of 12 |
| At the first acknowledgement with loss (chosen) | 3 of 12 |

## A crash behind a bottleneck

A congested link was suspected 200 ms late, because a full queue also stops acknowledgements. But a full queue lets some of
the peer's datagrams through, and a crash none. With the delay applied only while the peer is heard, stress scenarios with a
crash or a pause that have bad windows fell from 67 to 43 of 124, and overload and overload_burst were unchanged on 18 seeds.

## The mesh's own traffic on a narrow link

Between two regions of 8 relays, a link of 1.2 Mbit/s never recovered although three calls' audio needs a fifth of it. Loss
made paths suspect, so every backup path was probed 11 times a second (990 probes a second in all), and each of the 64 trunks
repeated its own probes (2,000 small datagrams a second). Audio on time on 4 seeds, behind a policer and behind a queue with
15% loss:

| Change | Policer | Queue and loss |
|---|---|---|
| None | 45% | 26% |
| A: a lossy idle trunk waits a round trip between probes | 62% | 34% |
| B: an egress's backups get 4 extra probes a second, in bursts of 24 | 57% | 29% |
| A and B | 81% | 49% |
| A, B, and a region's trunks are probed at most once a second after a failure (dropped) | 87% | 54% |
| A, B, and idle trunks probe every 700 ms while the pair has a bottleneck (dropped) | 88% | 56% |
| A, B, and an idle trunk's first timeout allows for a queue (chosen) | 97% | 79% |
| All of them | 88% | 64% |

The chosen set also lowers `probe_storm.toml` from 986 to 786 kbit/s, leaves the gap of `failover.toml` at 216 ms, and raises
missed audio in the stress set from 0.059% to 0.067%. It is no cure: 64 trunks cost about 400 kbit/s when calm, and more
with every link-state update. `tests/independent/reproductions/` keeps both scenarios.

## The stress set after all changes

With the changes of this file and of [congestion-control.md](congestion-control.md), [failover-load.md](failover-load.md) and
[relay-search.md](relay-search.md), seeds 1 to 300 went from 0.816% to 0.086% missed audio, from 6.99% to 1.55% bad windows, and
from 14 scenarios with a gap over 1 s to none. Seeds 601 to 900, which were not used for tuning, have 0.070% and 1.06%.
