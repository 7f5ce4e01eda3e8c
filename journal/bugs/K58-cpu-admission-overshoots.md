# K58: Admission by CPU load takes more calls than fit

Found by model-run scale-out measurements, in several-machines.md. With `capacity_callers` above what the CPU carries,
admission took 33 to 64% more calls than had full quality, and 5 to 10% of the windows were bad.

## Cause

Load is nearly flat above 0.7, where batches grow. It is also smoothed, reported twice a second, and shows a call only
once its callers send. So admission learns of a burst after it has accepted it.

## Partial fix

When a relay's callers grow by over 20 and by over a quarter between two reports, admission adds the rise of the load to
the reported load, which makes up for the smoothing. A slow ramp, a stall and noise are judged as before. Simulated as
below, with the admitted calls and the bad windows on three seeds:

| Offered | Before | After |
|---|---|---|
| 300 in 1 s | 278 to 320; 45 to 49% | 260 to 320; 39 to 49% |
| In 2 s | 233 to 282; 24 to 42% | 151 to 221; 0 to 16% |
| In 4 s | 200 to 221; 3.4 to 6.7% | 144 to 194; 0% |
| In 12 s | 176 to 184; 0% | The same |
| In 2 s, with twice the CPU | 320; 0% | The same |
| 900 in 2 s, with seven times the CPU | 920; 0% | 861 to 920; 0% |

The cost is in the last row, and in the 4 s row, where about 180 fit: a burst can get 429 for calls that would fit. A
burst that is admitted before its callers send shows in no load at all, so only `capacity_callers` can bound it.
[K232](K232-steady-ramp-refused-early.md) later reduced that cost for a gradual rise.

## What failed

Simulated: two relays under a CPU limit carry 20 calls and are offered 300 more. Each cell has the admitted calls and
the bad windows, on two seeds.

| Rule | Offered in 2 s | In 4 s | In 12 s |
|---|---|---|---|
| Unchanged | 233 to 234; 25 to 32% | 200 to 201; 1.5 to 3.1% | 182 to 184; 0% |
| Refuse from a load of 0.7 instead of 0.85 | 218 to 233; 18 to 25% | 157 to 165; 0 to 0.2% | 122 to 132; 0% |
| A busy relay takes at least 8 callers per report instead of 40 | 227 to 233; 23 to 25% | 169 to 173; 0% | 152 to 156; 0% |
| That, and reservations that have not attached use up the headroom | 218 to 233; 21 to 27% | 163 to 165; 0 to 0.2% | 152 to 157; 0% |

Each rule helps the middle case, misses the burst, and refuses 14 to 34% of the calls that fit. None was kept. A fix
needs the cost of a caller before the load shows it, which is what `capacity_callers` states. The runs on several
machines were not repeated, and the simulator did not show their overload under a slow ramp.

Smoothing a rising load four times as fast while the datagram rate rises gained nothing either (8 seeds): 4.9% bad windows against 0.3% for
a burst of 2 s, 48% against 43% for one of 1 s, and up to 34 refusals with twice the CPU.

## A larger recovery budget

With [K90](K90-unexplained-gaps-in-real-runs.md)'s minimum budget of a busy worker, the burst of 2 s has 0.3% bad windows on 8 seeds,
against 8.3%. Of 24 seeds, 9 still fail, with a mean of 4.8% over all. A burst of 1 s fails on all 8, so the expected failure now uses that.

## The delay of the report

The burst of 1 s still failed on 4 of 24 new seeds, although its expected failure passed on its own three. All four admitted 190 calls or more, where about 180 fit.
A trace showed the quota in the estimate after 0.4 s, and admission stopping up to 0.2 s later: the relay checked for a drop of its capacity every 250 ms. It now does every 50 ms.
Then 0 of 44 seeds failed (simulated). The mean number of admitted calls fell from 172 to 152, so such a burst is refused earlier. The burst of 2 s fails on 1 of 12 seeds before and after, with under 0.5% bad windows.
The relay's main thread wakes 20 times a second, not four. The change was not measured on real processes.

In those failures, callers whose hello the saturated home relay had refused settled on the other region's relay, which then shed them. That is unchanged.

## Test

`StarvedRelay.BurstOfCallsEndsAtAHiddenQuota` has two seeds that failed.
`PlacementTest.RisingLoadSaturatesARelayEarlyOnlyInABurstOfCallers`.
`call_burst_overloads_relay_cpu` failed until [the model](../cpu-shedding-model.md).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Not examined; there was no fix.
- The latest change was read only; nothing was found.
- Bursts of 80 to 200 calls had no refusal.
