# K76: A path with a long queue counted as healthy

## Found by

A model-run trace of the fault search's failing seeds.

## How it showed

When one of four trunks of a region pair fell to 0.1 Mbit/s, its flows stayed for 1.4 s
(`traces/one_trunk_with_a_long_queue.toml`).

## Cause

Health was judged against a round trip that included the queue, and only a bottleneck notice offloaded a path. The
region pair's controller had pooled the trunk with clean ones.

## Fix

If probes show a long queue and no notice moves the flows, they move on trial to a path that has answered a later probe
in time. The excess is unknown, so a region moves at most 2 Mbit/s every 400 ms.

## Tests

`Reproduction.MeetsItsExpectations/one_trunk_with_a_long_queue` fails without the fix. Of 100 seeds, 2 missed its bound
before, and none does now.

## Cost

None seen.

## What failed

Nothing.

## Limits

In a region with much more traffic, most flows still wait for the controller.

## Beside TCP

The offload also fired on a queue that TCP keeps on a whole region pair, and moved flows to a thin detour. It now leaves a bottleneck
that the controller reports as shared to the ordinary offload. In one such scenario, moves per flow fell from 2.75 to 1.54 (ec7ab6e:
1.34; 4 seeds). Audio on time in three of them, simulated, as means of 8 seeds:

| Variant | 16 Mbit/s | 10 Mbit/s | 12 Mbit/s, audio only |
|---|---|---|---|
| ec7ab6e | 98.7% | 98.8% | 95.5% |
| Without this rule | 98.4% | 97.8% | 95.4% |
| With it | 98.2% | 98.4% | 95.9% |

Single seeds vary by 2 to 4 points. Removing the offload altogether gives the last row too.
`PathSelectorTest.LongQueueOfARegionPairThatHoldsItsLoadMovesNoFlows` is the test.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Simulated only: one narrowed trunk with 4 or 30 calls left every flow at least 99.7%. Beside TCP with only a thin
  detour, flows moved twice as often as in the release, and audio fell from 98.6 to 97.0% in one of two cases.
