# K59: Calls were refused on links that hold them

Found by a model-run review of the tests, in two simulated runs, and by a model-run test of admission: 11 refusals in
211 at 30% loss on real processes.

## Reproduction

Loss alone refused nothing: not in 18 simulated runs with 30 or 45% loss, nor in three real runs of 240 offers at 30%.
It takes late relays too. With 30% loss and relays that stall for 25% of the time, 7 of 36 simulated runs refused 1 to 11
of about 330 calls.

## Cause

Traced. The trunks reported a capacity on a link without a cap, from backoffs that saw no queue. A signal is selected
for its loss, about 35%. Its test had 50 to 80 datagrams of unequal sizes, and lost 16 to 24% by chance, which counted
as the effect of the lower rate.

Stalls also biased the test. An acknowledgement that ended a silence counted its deliveries but none of its losses, so
one test lost 2% of 62 datagrams.

## Fix

- Without a queue and below 45% loss, a test continues until the loss has fallen by four standard errors, for up to
  800 ms.
- Over 20% loss in a large sample, below the rate that has arrived, is the path's own.
- After a silence, only the longest gap is left out of the loss.

## Tests

`CapacityEstimatorTest.HeavyRandomLossIsNoBottleneck` finds a false capacity on 85 of 400 seeds without the fix, and
allows 2. `LinkRegression.HeavyLossBetweenStallingRelaysRefusesNoCall` plays the scenario. Simulated:

| | Backoffs that found a false capacity | Runs with a refusal |
|---|---|---|
| Before | 23 of 70 | 7 of 36 |
| Only the losses after a silence | 19 of 73 | 7 of 36 |
| Only the other two | 4 of 68 | 1 of 36 |
| All three | 9 of 141 | 0 of 72 |

Those nine had at most 31 datagrams in their test, so a refusal remains possible.

## Cost

A policer beside 15% of random loss was found within 4 s on 390 of 400 seeds, against 395. On 120 simulated trunks with
policers or queues of 3 ms, audio was 97.56 against 97.58%.

## What failed

Repeating a doubtful test three times left 4 of 36 runs with refusals. In `AudioLimit`, admitting the reserved load
while no audio is shed changed nothing. Ignoring the capacity meanwhile overfilled real bottlenecks.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- In 200 simulated falls and cuts, mean audio was within 0.1 points of the code before.
