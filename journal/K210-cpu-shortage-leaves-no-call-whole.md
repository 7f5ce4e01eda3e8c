# K210: a lasting CPU shortage leaves no call whole

Fixed, except on hosts that also steal much time.

## How it showed

Model-run measurements of what the fixes cost. On an idle machine of 32 cores, real `cpu_overload` kept 0 to 0.1% of the calls whole in
6 of 6 runs, although 51 to 60% of the audio was on time. ec7ab6e kept 0 to 54%.

## Cause

It reproduces once each relay is pinned to a core of its own. Two such relays with 900 calls at a load of 180% kept 0.1, 0.9 and 59%
whole, and with 1,000 calls at 170%, 1.2% (two of these runs had a late emulator). Traces of the workers' samples showed two faults:

1. **Later cuts were too small.** After its first second, a shortage ignored the queue's growth up to a delay of 300 ms, and cut a tenth
   of the calls per 100 ms of delay. Restored calls or a slower host gave an excess of 30%, which got a cut of 6% at 108 ms. The queue then
   stood at 150 to 280 ms for up to 1.7 s. A 4 MiB socket overflowed from 147 ms on, and two such queues missed the deadline. Either hits the
   oldest calls like all others. The rule for drops needed three consecutive samples with drops, which come in bursts.
2. **Cuts at the onset compounded.** The second came before the peers of the shed callers had stopped, so two cuts of 75% left 1 to 8%
   of the calls where 20 to 40% fitted.

ec7ab6e has both, and also has runs without a whole call. Why later builds met the first more often is not isolated.

## Fix

1. A rising queue gets a cut of its growth, its drops, and what drains it to 60 ms in 250 ms.
2. A cut of calls is pending for two queue delays after it last deepened, and a further one takes at most half.

Whole calls in the overload, on real processes. The first, second and last rows alternate the builds.

| Setting | Before, % | After, % |
|---|---|---|
| `cpu_overload`, idle machine of 32 cores | 24, 0, 28 (ec7ab6e) | 38, 41, 21 |
| The same on a host that stole 76 to 352 CPU seconds per run; the first pair is invalid | 0, 2, 26 (ec7ab6e) | 0, 0, 12 |
| Two pinned relays, 900 calls at 180%, on a busy machine | Under 1 in 4 of 7 runs (3 of them invalid), else 51 to 59 | 16 to 66 in 14 runs (3 invalid) |
| `cpu_overload` on six cores that the relays share with the lab, 7 runs | 6 to 50, mean 33 | 19 to 40, mean 30 |

In the first row, audio on time was 51 to 65% against 57 to 72%, and its latency p99 278 to 328 ms against 357 to 365 ms. In the last, the
cores stay saturated after the limit ends, and 2 of 7 runs met the bound of the recovery, against 4 of 7.

## What failed

Whole calls, simulated, 8 seeds. "Step" is the test's second loss of CPU. "Stalls" is a load of 240% with a tenth of the time stolen in
stalls of 100 ms.

| Variant | Step | Stalls, mean |
|---|---|---|
| Before | 0 to 52%, with 4 seeds at 0 | 57% |
| A cut by the delay alone, draining to 50 ms in 250 ms | 11 to 50% | 43% |
| Growth too, draining to 80 ms | 8 to 52% | 44% |
| Growth too, draining to 60 ms, only while the queue rises | 34 to 52% | 40% |
| The same, but not just after a stall of 100 ms (chosen) | 36 to 52% | 58% |

Counting the cost of shed calls in a cut, and pausing restores for 2 s after a queue, gained nothing.

## Cost

A slow moment of the host of 0.2 s now sheds calls for a second or two, where the queue might have drained by itself.

## Tests

`CpuShortage.CallsStayWholeThroughAFurtherLossOfCpu`, and in
`CpuBudgetTest`: `ShedsAFurtherExcessDuringAShortageBeforeTheQueuePasses100Milliseconds`,
`ShedsForAFullSocketThatDropsInEverySecondSample` and `RepeatsACutOnlyAfterThePeersOfItsCallersHaveStopped`.
