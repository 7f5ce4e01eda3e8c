# K700: a collapsed hop replayed its audio twice

## How it showed

The [herd on 57 machines](../scale-on-real-machines.md#the-herd) had 36% bad windows, against 8% on cb43185. Both runs were invalid, so I nearly blamed the hypervisor.
But the second of the fault alone had 48,488 bad windows against 14,337. Two of its 56 planes, simulated at their real size, had none. With 300 calls on those two planes, and caps
in proportion, they had 5 to 23%, where cb43185 had none. A CPU limit, my first guess, changed nothing.

## Cause

A trace of each region pair by 50 ms, split into originals, duplicates and repair, showed 55 Mbit/s offered to a detour of 10.8, a quarter of a second after the fault.

1. The hop is first *overloaded*, and its audio is replayed as duplicates over the detours. It then loses nine in ten acknowledgements and becomes *suspect*, which replayed the same
   audio again, with a copy for each standby. That second replay exists for a crash, which also looks like an overload at first.
2. [K610](../region-loss-at-width.md) made every replay leave with 120 ms left, for the queue at a standby. So the slow first replay was compressed, and the second left as one burst.

## Options

Simulated, seeds 1 to 6 of the 300 calls.

| Variant | Bad windows, % | Missed audio, % |
|---|---|---|
| cb43185 | 2.1 | 0.67 |
| Before | 23.4 | 1.45 |
| No copies to standbys if the neighbour was heard since the overload began | 20.6 | 1.33 |
| The first replay may wait until 50 ms are left | 21.7 | 1.33 |
| No second replay if the neighbour was heard since the overload began | 8.9 | 0.97 |
| **The last two** | 4.7 | 0.49 |

The fix skips only audio that has a duplicate, and only in the first 400 ms of an overload, so a cut or crash during a lasting overload is replayed as before.
A neighbour that crashes within 400 ms of a collapse of its trunk loses the audio in flight to it.

| Check on other seeds: bad windows, % | cb43185 | Before | After |
|---|---|---|---|
| The 300 calls, seeds 11 to 16 | 2.0 | 12.6 | 1.1 |
| `herd_onset_fits_the_detours`, an expected failure since K111, 6 seeds | | 7.2 | 0, also on 14 more |
| `herd_with_further_faults`, 6 seeds | | 10.4 | 12.6 |
| `herding_small`, 3 seeds | | 0 | 0 |

The first version let every replay around an overloaded hop wait until 50 ms were left, and failed `reproductions/trunk_beside_tcp`. There the detours are sibling trunks behind the same queue of 200 ms.
On seeds 1, 5 and 7 of 8 it had 1.4, 1.4 and 11% bad windows, against 0, 0 and 2.6% with 120 ms. Skipping the second replay had no effect there. Only detours through a third region now get the
smaller margin, which restores those three seeds and leaves seeds 1 to 6 of the 300 calls unchanged. The table above is of the first version.

What remains: a detour with a queue refuses duplicates, although around a collapsed hop they are the only copy that can arrive.
