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

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Simulated only: one narrowed trunk with 4 or 30 calls left every flow at least 99.7%. Beside TCP with only a thin
  detour, flows moved twice as often as in the release, and audio fell from 98.6 to 97.0% in one of two cases.
