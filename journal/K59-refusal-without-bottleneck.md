# K59: Calls are refused on links that hold them (open)

Found by a model-run review of the tests, in two simulated runs, and by a model-run test of admission: 11 refusals in
211 at 30% loss on real processes.

## Reproduction

The two simulated seeds refuse nothing on ec7ab6e. Loss alone refused nothing either: not in 18 simulated runs with 30
or 45% loss, nor in three real runs of 240 offers at 30%, one of them on ec7ab6e.

It takes late relays too. With 30% loss and relays that stall for 20 to 25% of the time, 3 of 8 simulated runs refused 4
to 11 of about 330 calls. The same 8 runs without the loss refused none.

## Cause

The trunks then report capacities of 0.01 to 2.7 Mbit/s on a link without a cap. Admission cannot tell those from a real
bottleneck. Why the trunks conclude that was not traced.

## What failed

| Rule in `AudioLimit` | Refusals on four seeds, simulated |
|---|---|
| Unchanged | 4, 11, 2, 0 |
| Keep admitting the reserved load for as long as no audio is shed | 4, 11, 2, 0 |
| Ignore a measured capacity while nothing is shed | 1, 2, 2, 0 |

The last rule also overfills real bottlenecks: 7 cases of `LinkCapacityTest` fail. A fix belongs in the trunks' estimate.

## Test

tests/known_issues/scenarios/loss_with_stalls_refuses_calls.toml is expected to fail.
