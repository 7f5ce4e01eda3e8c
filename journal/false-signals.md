# Random loss and stalls that looked like congestion

## A single call on a lossy trunk

The ffmpeg test (one call, 15% random loss, no cap) failed once with 24 of 1,371 video packets missing. Traces of real runs
and simulations showed three causes:

1. The loss monitor selects the worst run of datagrams. In 25 to 90 datagrams, 15% often measured 26% to 28%, above the 25%
   that is accepted without a backoff. The run often began on the idle trunk, so its throughput was 3 to 130 kbit/s for a
   load of 900, and video was paced at that for 0.5 to 0.9 s.
2. After a pause, video resumed at the usual rate plus its backlog over 200 ms. The usual rate lags by 1 s, so the backlog
   stood at up to 200 ms for seconds. That left no time for retransmission, and the copies that replaced it kept the backlog up.
3. Size bias is tested at every acknowledgement, and reached 4.3 standard deviations by chance in about one of 1,000 runs. The
   false capacity then shed video0: 489 packets in one run.

Simulated, one call of 500 kbit/s, 300 seeds. Each cell is the runs that missed video / the most packets missed in one.

| Change | 10% loss | 15% | 20% | 15%, call starts after 8 s | 15%, relays pause for 20 to 100 ms each second |
|---|---|---|---|---|---|
| Before | 6 / 7 | 5 / 12 | 28 / 21 | 14 / 18 | 60 / 13 |
| Observe loss near 25% further; discard an outdated run | 1 / 3 | 1 / 6 | 4 / 9 | 1 / 6 | 34 / 22 |
| The resumption rate doubles every 200 ms | 0 | 0 | 3 / 4 | 0 | 10 / 2 |

Requiring size bias to repeat removed the run with 489 packets, and one with 167 on an access link. On real processes on a
loaded machine, 7 of 48 calls had a backoff before (the worst missed 14 packets) and none of 48 after.

A third of the real runs decode 585 of 600 frames with every packet delivered. ffmpeg drops a retransmitted packet of the first
key frame as too late, which costs one group of pictures.

Costs and limits:

- Audio behind a policer with 15% loss is recognised later (stress seed 180: 0.8% to 1.1% missed, 100 seeds). The means of
  600 stress seeds did not change beyond their noise.
- At 30% loss a backoff is still due. Accepting the loss of both its samples, not only the last, lowered missed video0 from
  0.67% to 0.43%; 2 of 300 runs still end with a false capacity.

## Severe loss that begins with jitter

Jitter keeps the order of datagrams, so on a busy trunk 40 ms of it is a nearly constant 13 to 30 ms of delay. Together with loss,
and before repair has raised the send rate, that met the audio limiter's tests for a full queue, and the limiter shed original audio.
In the 17 traced runs the first false decision was the limiter's in 10, and a trunk's backoff or `BusyPeriod` in the rest.

Changes:

- A deficit needs 35 ms of queue, and an overflow without a deficit needs 70 ms unless a trunk has a capacity.
- Inelastic delivery needs five samples, and a steady delivered rate.
- A backoff ignores changes of delay below 44 ms on a path with jitter, while over 20% loss remains.

Simulated. Each cell is missed audio / bad windows, in %. A row of the grid has 32 scenarios with 9 s of loss: independent or in
bursts of 20 ms, 0 or 40 ms of jitter, 30 or 100 ms of delay, 3 or 30 calls, with or without video. The changes were chosen on these sets.

| Set | Before the audio limiter | With it | With these changes |
|---|---|---|---|
| 20 `random` scenarios of `audio_overload.py`, from seed 107 | 0.44 / 5.6 | 1.78 / 8.3 | 0.66 / 4.2 |
| `extreme_loss.toml` at 45% loss, seeds 1 to 16 | 0.02 / 0.3 | 0.52 / 8.4 | 0.05 / 0.3 |
| Grid, 15% loss | 0.22 / 3.0 | 0.16 / 1.3 | 0.16 / 1.3 |
| Grid, 25% | 0.28 / 6.4 | 0.76 / 10.6 | 0.32 / 7.1 |
| Grid, 35% | 1.09 / 15.7 | 1.15 / 15.9 | 1.04 / 14.7 |
| Grid, 45% | 1.45 / 19.4 | 6.36 / 30.1 | 2.74 / 25.2 |

Over all 90 scenarios of `audio_overload.py --first-seed 101`, the old calls' bad windows went from 17.0% to 15.3% and their missed
audio from 2.08% to 2.14%. The latter rose for churn (1.2% to 1.6%) and for a fall with loss (2.1% to 2.8%).

`BusyPeriod` also requires significantly more than 45% loss for an overflow below 44 ms of delay. With 30 video calls, 100 ms, jitter and 45% loss,
missed audio fell from 9.0% to 2.8% on 4 seeds; at 35% it stayed at 1.7%. Bad windows went from 0.54% to 0.55% on stress seeds 1 to 150, and from
0.28% to 0.24% on seeds 151 to 450.

Not adopted:

- `BusyPeriod` ignores every overflow below 40 ms: the same gain, and 0.025% against 0.019% missed audio in falls with loss.
- Omitting the first sample from the test of elasticity: a deep policer is then missed, since repair saturates within that sample.
- Raising the delay thresholds when reordering begins: no result changed, since the emulated jitter does not reorder.

Three calls with 45% loss and 40 ms of jitter can still miss 8 to 10% of their audio, against 2% before the limiter.

After merging the cautious probes of trunks whose flows have moved, and the spreading of those flows, the first two rows measured
0.80 / 5.4 and 0.21 / 2.2, and the grid stayed within 0.3. `extreme_loss.toml` then fails on seed 9 of 1 to 16, which was not traced.
`severe_loss_with_jitter.toml` fails on seed 13.

## A stalled host

600 audio calls delivered 8% to 81% while a hypervisor withheld a third of the CPU.

The first guess was a loop of suspicion and copies. The simulator shows a bounded one: relays that are paused 30% of the time
send twice the bytes on trunks and 35% more datagrams on access links, and miss 0.01% of audio. It cannot stall callers, or
charge for CPU time.

Stopping every process of a real run (SIGSTOP for 20 to 140 ms, every 50 to 350 ms, for 6 s) reproduces the collapse. On waking,
each link finds its acknowledgements overdue, so it paces its audio behind the backlog, suspects its peer, and inflates its round
trip until all audio gets copies. A link can tell that it was the one stalled: its timeout is served late. Real processes, 250
calls, two pairs of runs, both versions at the same time:

| | Audio on time, % | Bytes per payload byte, trunk and access | Suspicions; audio that expired unsent (first pair) |
|---|---|---|---|
| Before | 99.10 and 99.94 | 2.38, 2.89 and 1.82, 2.42 | 6,009; 7,846 |
| Own stalls discounted | 99.27 and 99.996 | 2.02, 2.65 and 1.53, 2.15 | 1,866; 695 |

With 600 calls on one worker, which needs 55% of a core without stalls, on a machine with a load of 42, both versions collapsed:
40% and 46% before, 49% and 19% after. Offered bytes rose by about 40% there, so the likely cause is that the relay or the lab has
too little CPU left for the audio itself. Nothing sheds audio for lack of CPU.
