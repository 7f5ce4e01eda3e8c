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
Simulated `cpu_overload` has 99.0 to 99.7% of its audio on three seeds, against 99.6 to 99.9% before. Real runs of 324548d on a contended host kept
12.5, 35 and 30% of calls whole, and the two valid ones of ec7ab6e 38 and 51%. So it is not shown to be level with that release.
[K110](K110-cpu-shortage-hits-too-many-calls.md) has a later fix of the simulated loss, and the cause of the lead about a pause.

## Tests

`CpuShortage.CallsStayWholeThroughAFurtherLossOfCpu`, and in
`CpuBudgetTest`: `ShedsAFurtherExcessDuringAShortageBeforeTheQueuePasses100Milliseconds`,
`ShedsForAFullSocketThatDropsInEverySecondSample` and `RepeatsACutOnlyAfterThePeersOfItsCallersHaveStopped`.

## Report of its tester

A model-run test compared the fix with 3febfcc, and found that transient queues shed more calls:

- A relay's crash at a load of 90 to 100%, on real processes, left under 90% of the calls whole in 10 of 19 runs, against 2 of 14 (valid
  runs: 4 of 6 against 0 of 4). The last 5 runs passed, and so did 4 of 4 without the crash.
- A simulated overload of 350% for 0.5 s left 0 to 46% whole, against 57 to 65%. Valid real runs at 400% showed no difference.
- Open lead, on both builds: after a simulated pause of 0.3 s at 200%, calls stay shed for 9 to 18 s.
- Not run: real stalls, noisy neighbours, bursts and cgroup quotas.

## Repair of that regression

The cause was the cut of a rising queue during a shortage's first second ([K110](K110-cpu-shortage-hits-too-many-calls.md)). There it now
needs a worker that has lost CPU, and a queue that will not reach 150 ms within 100 ms. Mean whole calls, simulated, 8 seeds:

| Case | 3febfcc | The fix | Repaired |
|---|---|---|---|
| 350% for 0.5 s | 65% | 35% | 65% |
| A sibling's crash at 200% | 73% | 62% | 76% |
| A lasting 300%, with its onset | 13% | 55% | 53% |
| Step | 24% | 47% | 47% |

Without any such cut in the first second, the third row had 1% (6 seeds).

On real processes, on a busy machine:

- A sibling's crash at 110 to 120% left under 90% whole in 2 of 8 runs of a prototype of the repair, against 3 of 8 on 3febfcc. Earlier
  pairs had 3 of 6, against 2 of 6 without the repair. So real runs show no difference between the three. 9 of the 28 were invalid.
- Two pinned relays with 900 calls at 180% kept 31 to 60% whole after the onset in 9 valid runs (4 of the prototype), against 29 to 67% in
  5 without the repair.

The repair has a cost, because a brief and a lasting loss of CPU begin alike. With the onset counted, 3 of those 9 runs kept at most 1%
whole, against none of the 5. At a simulated 300%, 3 of 24 seeds keep no call whole, against none, while audio on time rises from 69.5 to 72.3%.

Its tests are `MostCallsStayWholeThroughAnOverloadOfHalfASecond` and `MostCallsStayWholeThroughTheCrashOfABusySibling` of `CpuShortage`.
The first cut in `RepeatsACutOnlyAfterThePeersOfItsCallersHaveStopped` now deepens for longer, so that test expects the second 0.3 s later.
