# A cost model for a relay's CPU (K261)

## The problem

The default capacity was 10,000 callers on any host. Two real relays with 4% of a core each admitted 200 of 200 calls, and 207 of 410 flows were under 98%.

## Admission

- **Supply** is CPU time per runnable time. Those relays read 0.06 with five calls, where saturation gave 0.038, so competition shows early. The cgroup's quota and the affinity are read.
- **Cost.** Fitting one factor to the CPU time would measure wake-ups at a low load: this host's pass costs about a quarter of the table's 113 µs, and callers would have
  looked that cheap. So passes and work have a factor each, and each absorbs the error by its share.
- The relay reports one number, in the unit in which admission sums its reservations. A configured `capacity_callers` replaces it.

The same case then admitted 82 calls, with 100% of the audio on time (real, one run). That one run misled: three of five later ones had flows under 98%, with 58 to 89 calls
and 89 to 98% of all audio, because 0.06 is not 0.038. The capacity now counts a contended supply by half at no load, and whole at full load. Three runs beside the old build
admitted 51, 64 and 55 calls, all with 100%. The cost is about a third fewer calls in a burst on such a host. A free core and a cgroup's quota are unaffected.

| Tried or considered | Result |
|---|---|
| Deleting admission's extrapolation of the load | `call_burst_of_two_seconds` had 52% bad windows, against none (simulated, one seed). Restored. |
| Spinning to find a hidden quota while idle | Not built. It would start on all relays of a shared machine with their first calls. |
| Limiting reservations that have not attached | Not built. It refuses ringing calls that fit. |

`call_burst_overloads_relay_cpu` still fails, with about 50% bad windows. Before the burst its relay uses 0.09 of a quota of 0.13 cores and is never throttled: CPU time per runnable
time is 1.000. No passive measurement can tell it from a free core.

### Is the default too pessimistic?

K36's case got 164 of its 1,000 calls admitted. Its one relay has the default of one worker, so one core, whatever its affinity. Each caller may send 2.5 Mbit/s, and
reserves 1.65 ms a second. A free core therefore admits about 257 calls, and 164 means a supply of 0.64 cores. Real relays carry 212 video calls per core, so the default is not pessimistic, and 1,000 calls need
four workers. The case's calls never attach; a copy with `capacity_callers` set passes, with a growth of 37 MiB against its limit of 512.

## Shedding by the model: built, and not adopted

[A second attempt](cpu-shedding-model.md) was adopted.
experiments/cpu_model_shedding.patch replaces the burst, stall and onset classifiers by a demand per level, a supply that is the median of saturated
samples, a probe every 500 ms while short, and one law for the queue. Whole calls in %, simulated, seeds from 1:

| Case | Classifiers | Model |
|---|---|---|
| Sudden 300% | 65, 0, 63, 0, 4 | 63, 2, 45, 1, 16, 57 |
| 350% for 0.5 s | 63, 73, 59, 65, 72 | 55, 22, 59, 28, 27, 54 |
| Sudden 400% (audio on time) | 0 on all (46 to 56) | 0 on all (57 to 61) |
| Seeds on which pairs keep all calls at 330% | 4 of 5 | 6 of 6 |

It loses in the second row, so the classifiers stay. It never ran on real processes or with wrong costs; `relay_cpu_cost_error` is there for that.

| Step | What it showed |
|---|---|
| Supply as the mean of a saturated run | A stall halves it: 0 to 36% whole under stalls. The median gave 49 to 67%. |
| Overhead smoothed over 150 ms | Notices and their acknowledgements looked like lasting demand, and the limit fell to rank 1. |
| Levels smoothed over 500 ms | Young calls change their ranks together each second, so the cut shed empty levels and the queue stood at 150 ms for 1.3 s. It took longest to find, and made the 0.5 s case look good (67 to 94%). |
| A second, unannounced limit that only drains the queue | 11 to 45% at 300% and no zero, but 17 to 47% in the 0.5 s case. Measured before the row above was known, so it deserves another trial. |
| Wrong guess: notices to standbys cause the burst | Identical results without them. |
| Wrong guess: a long queue leaves no time for pairs | Forcing the pairs changed nothing. |

These cases give a relay 0.04 to 0.08 cores, so that a pass takes 25 ms and a sample has two. Judge the next attempt at half a core too.

One part was adopted: a standby invites shed callers by its demand over its supply, not by a load that wake-ups keep high. The longest gap of
`pause_of_a_busy_relay_leaves_its_sibling_shedding` fell from 11.3 to 5.6 s on seed 1, among other changes. Its bound is 4 s.

## The two CPU scenarios at 1cae52b5

Simulated; neither ran on real processes.

- `cpu_faults` meets every target on seed 1, also with costs that are wrong by up to a factor of 2.
- `cpu_overload` keeps all established calls whole on seeds 1 to 3, and refuses 89, 100 and 100 of the 100 late calls. Seed 1 therefore misses the expected 90, where cb43185 refuses 100.
  With wrong costs it refuses none and keeps all calls whole. The likely reason is that the limit is relative to the slowest relay, so that the others have room. Neither miss was diagnosed.

Nothing was built for a host's limit on packets a second (K272). Its real case passed in one run of two.

## The lab of 0.3.0

The [events](../docs/scenarios.md#events) `stall` and `limit_cpu` withhold CPU. A limit is granted every 5 ms and does not
accumulate. `run` enforces both with SIGSTOP and SIGCONT. A relay can overrun its limit by one kernel tick, which it
repays. The signals cost a relay up to 0.05 cores of its budget, so a limit is harsher in `run` than in `simulate`.

`simulate` runs the workers' loop on a model that charges each pass, kernel message, byte, packet, handshake and searched
link its cost from `src/common/cpu_work.h`. `simulation.relay_cpu_seconds` in the report is the sum.
Each relay's costs vary by up to 12% every half second, as on a shared host.
`bench/cpu/calibrate.py build/wovenline` fits those costs to real relays. On its ten workloads, the table gives 94 to
129% of the measured CPU time.
