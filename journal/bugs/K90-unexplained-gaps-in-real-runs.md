# K90: unexplained gaps and losses in real runs

Open.

## How it showed

The model-run release measurements had a gap of 1.5 s in `herding_small`, and flows at 89.5 to 96.9% in `world_mobile`, in valid runs on
real processes. Invalid runs and older builds had gaps of up to 48 s. See [release measurements](../release-measurements.md).

## Cause

Only one of these is reproduced in the simulator: a `weak_signal` call whose region is killed. Ten such calls, simulated, as means of 20
seeds:

| Variant | Bad windows | Longest gap |
|---|---|---|
| The region crashes, with access links of 0.21 Mbit/s | 6.0% (ec7ab6e: 5.9%) | 364 ms |
| One relay crashes | 0.9% | 253 ms |
| The region crashes, with uncapped access links | 0% | 240 ms |

So the loss needs the cap. By reading, a caller on a narrow link sends through one standby at a time, and replays only what its spare
rate allows.

The other observations have no deterministic test. `herding_small` had passed in the simulator and on idle cores, and the real runs were
not repeated, because no idle machine was available. Their causes remain unknown.

One simulated seed of `world_mobile` had a worst flow of 97.7% on c2b4848, against 99.4% on ec7ab6e. Seeds 7001 to 7004 show no regression: the worst flows had 99.6, 99.4, 99.3 and 99.4%,
against 99.5, 99.6, 99.3 and 98.9%. The worst ones that were looked at miss 8 to 14 packets at one crash or pause, so the share depends on the length of the call.

## Fix

A herd with stalls of all relays (15% of the time, 60 ms each) gave a gap of 1.24 s with the reason `congestion` on one of two simulated
seeds, as in the real runs of `herding_small`. Three stalls in a row looked like a growing queue, so a relay at 20% load shed calls.
The queue was gone 0.1 s later, but their senders needed over a second to resume.

A worker that has hardly run now sheds only video for the first five samples of its queue. That seed's gap is 280 ms, and
`CpuBudgetTest.ShedsCallsForConsecutiveStallsOnlyOnceTheyLast` is the test. A lasting loss of most of the CPU sheds calls up to 0.2 s later.
Whether the real runs had this cause is not proven.

A herd under a lasting CPU limit lost its audio in the 0.2 s after the fault, although its relays kept up. Small batches and video held
their load near 1, so their recovery budget held 20 ms of work. The replay emptied it, and the copies on second routes were refused. It now
holds at least 100 ms while the worker is not overloaded; `CpuBudgetTest.BusyWorkerHasTheBudgetForAFailoverUnlessItsQueueIsLong` is the
test. Bad windows of `herd_on_busy_relays.toml`, simulated, as means of 12 seeds:

| Variant | Load of 130% | 150% | 170% |
|---|---|---|---|
| Before | 5.8% | 31% | 47% |
| Replayed audio may overdraw the budget | 5.8% | 31% | 47% |
| At least 50 ms | | 14% | 23% |
| 100 ms (chosen) | 0% | 3.8% | 9.2% |
| 200 ms | | 0.1% | 16% |

It costs 3 to 5 points of video0 at 150 and 170%. At 170%, 5 of 12 seeds still fail, so that scenario is still expected to fail.

## Test

tests/known_issues/scenarios/region_loss_on_narrow_access.toml is expected to fail, and does on 18 of 20 seeds.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- Simulated ten shortages and stalls. Stalls cost nothing more. One lead is open: a shortage of 0.3 s shed calls on 11
  of 12 seeds, against 5 of 12 before and 6 of 8 on 0.2.0.
- A sibling's crash at a simulated 200% left a mean of 80% of the calls whole on 3febfcc, 73% with the fix of
  [K210](K210-cpu-shortage-leaves-no-call-whole.md), and 69% on a later build with the busy worker's recovery budget. The cause was K210's fix,
  which is repaired. On one build, 6 seeds kept 60% with that budget and 58% without, so it stays.
