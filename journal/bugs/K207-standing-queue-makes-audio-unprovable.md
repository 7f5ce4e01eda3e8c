# K207: behind standing queues, timely audio became unprovable

Found by a model-run test of K161's fix. Video calls beside one download on each caller's link of 0.4 Mbit/s had 99.4% of their audio
for 11 s, and then 64 to 69%. The missing packets arrived in time and were discarded. Release 0.2.0 had 91%.

## Cause

A caller's clock samples expire after 10 to 20 s. Those taken behind a queue of 150 ms are as much wider, so the proof paid for each queue twice.
Before K161's fix, pulses made TCP back off now and then, which probably let a fast sample through.

## Fix

Earlier samples do not expire while the primary's round trip exceeds the known interval by 80 ms. They stay true, since drift widens them. For two minutes
after the notice of a step they expire as before, because a queue could hide that step.

## Test

`StandingQueue.TimelyAudioStaysProvableBesideLongDownloads` has 67% without the fix. Simulated, on 4 to 8 seeds:

| Seconds into the run | 0.2.0 | Now |
|---|---|---|
| 16 to 28 | 90.6% | 99.7% |
| 100 to 150 | 86.0% | 98.7% |
| 300 to 390 | 84.7% | 90.9% |

## Cost

If a relay's bound was false, a caller behind a queue keeps it for minutes in place of 20 s.

## What remains

Drift uses up the gain after a few minutes (`long_downloads_outlast_the_clock_samples.toml`).

## What failed

Pulses beside other traffic restored 90%, but lost up to 37% of the audio in K161's own test.

## Across an announced step

Held samples outlasted a step that the queue hid, so the notice first discarded them. That also removed the bounds by which the callers relate their clocks, and such a call lost up to 30 s.

They are now discarded at the primary's first precise sample after the notice, for every caller that has seen no contradiction. By then they have become a bound on the peer's clock, which no step affects.
The offers continue while that bound saves 40 ms. `shared_clock_step_behind_standing_queues.toml` has 99.7% of its audio in place of 73% (simulated, 8 seeds), and
`BoundsFromBeforeAQueueStayInUseAcrossAnAnnouncedStep` checks that stamps stay lower bounds. On real processes (`CALL_GROUPS=queue clock_fixes2/hidden_step.py`), the three windows around the step
had 95 to 99% in place of 0 to 63%, with no late packet; the script's delay spikes cost the rest.

A step of over 2 s has no wide intervals to mark the time before it, so it still ends the benefit of the held samples. The wider bounds also made the peer's clock seem affordable, which cost a long call 10 s
where 0.2.0 lost under 1 s. The reported cost now includes the queue (`LongCallBehindAQueueReturnsToMeshTimeAfterALargeStep`).

## A peer of 0.2.0 that steps first

**Cause.** Any relay's notice used to discard the held samples. Once only the primary's step did, a caller kept the old time until then, because the queue hid its standby's step.
A current peer covers both times in that period, but one of 0.2.0 does not.

**Fix.** If a standby takes an announced step within 20 s of a queued sample, and the peer's offers are those of 0.2.0, the caller uses its primary's wide interval until the primary steps.

**Test.** `CallerBehindAQueueCoversAStepThatAnOlderPeerTakesFirst` fails without the fix. On real processes
(`SDKS="new,released previous,released" STAGGER_S=15 OLD_RELAYS=a- last_fixes3/clocks/step_matrix.py`), no packet is late at +100 or -100 ms (one run each).
With only current relays, the audio is as before.

**Cost.** One direction of that call is silent for about 15 s, as with the SDK of 3febfcc. Calls between two current SDKs are unchanged.

## The same without a notice

**Cause.** Relays of 0.2.0 give no notice, so the caller kept the old time until its primary stepped. The SDK of 0.2.0 has only the queued samples, which are wide enough to contain the new time.

**Fix.** The caller also keeps the samples as 0.2.0 does. If the peer's offers are those of 0.2.0, it covers both sets until two minutes after any wide interval. A wide interval behind a queue requests one offer, to learn the peer's version.
The rule for announced steps stays, because it also covers a step that exceeds the queue.

**Test.** `CallerBehindAQueueAcceptsNoLatePacketIf...` fails without the fix. On real processes, with relays and a peer of 0.2.0, a queue of 120 ms, delay spikes, and steps of 100 ms 15 s apart (one run):

| The caller's SDK | Delivered | Late | Oldest |
|---|---|---|---|
| 0.2.0 | 6,411 | 0 | 337 ms |
| Before | 10,022 | 315 | 428 ms |
| Now | 8,504 | 0 | 336 ms |

**Cost.** Such a call has no benefit from the held samples while a relay is wide for any reason.

**What remains.** If the peer steps before any of the caller's relays is wide, which needs steps over 30 s apart, the held samples still decide. Packets can then be late, as they can without a queue on 0.2.0 (reasoned).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- Found late packets of up to 432 ms after an announced step of 100 ms, because the held samples outlasted the step. The
  notice then discarded them (`CallClockQueueTest`).

That case then had no late packet at +100 or -100 ms (one real run each). Such a call then lost almost all audio for the 20 to 30 s of
wide intervals, where 0.2.0 lost a part.
- With relays of 0.2.0, or one that never steps, a call behind a queue got 30 to 55 late packets. Steps over 2 s cost
  such calls about 10 s. Both were then addressed.
- A current SDK behind a queue of 120 ms, on relays of 0.2.0, got 20 packets up to 433 ms old from an SDK of 0.2.0 on current
  relays (2 of 2 real runs). All clocks stepped by 100 ms, those of the older relays 15 s later, and the late packets fell in
  those 15 s. The SDKs of 3febfcc and 0.2.0 lost audio there instead. The section above has the fix. In the same runs, a long call
  between two current SDKs lost one direction for 17 s, against 7 s with those of 0.2.0, which had 1 to 3 late packets. That remains (see K84).

## Under the proof from link to link

The sections above describe mesh time. The retained bounds now lose only the drift of 0.2 ms a second, and since [K821](K821-standing-queue-silences-downlink.md) the relays charge no queue twice. `long_downloads_outlast_the_clock_samples` has 97.8% of its audio in place of 97.4% (10 seeds).

The rest is undecidable while the queues stand. Let the two callers' clocks drift apart by 200 ppm, and let the least queue on the way forward grow, and the one on the way back shrink, by 0.2 ms a second. All timestamps equal those of equal clocks and unchanged queues,
until the way back has no queue left. Only an exchange through a shorter queue, or `read_utc_us`, excludes that, and pulses that empty the queue cost up to 37% of the audio.
`UndecidableDiscardTest.StandingQueues*` plays both networks for ten minutes. Packets of 290 and 410 ms then have the same proof.

## `shared_clock_step_behind_standing_queues`

It meets its `[expect]`, but has windows under 98% on every seed that was tried. The clocks are not the cause. Simulated, three seeds each:

| | Audio | Discarded in time | Bad windows |
|---|---|---|---|
| The scenario | 99.0 to 99.4% | 0.03 to 0.40% | 7.1 to 7.9% |
| Without the step | 99.4% | 0.06 to 0.10% | 5.6 to 7.9% |

The rest never arrives in time. Audio takes 250 ms through the two queues, so a packet that one of them drops cannot be resent, as in [K139](K139-unseen-paths-and-bottlenecks.md). No fix was tried. `SeedDependentScenario` has it as an expected failure.
