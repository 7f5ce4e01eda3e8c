# Shedding for CPU by demand and supply

## The problem

The shedder cut by the growth of the socket's queue, and restored by idle time. It needed classifiers for bursts, stalls, pauses and onsets, and
oscillated under a quota, which idle time does not show. [A first model](cpu-cost-model.md) lost to it. Five scenarios were expected failures.

## The design

- `CpuDemand` counts packets per level in *arrival* time, since a worker that is behind reads fewer than arrive. One ratio of counted to nominal work
  scales all predictions. The first attempt had an additive overhead, which each burst of notices raised until nothing fitted. A ratio errs toward
  cuts that are too shallow and restores that are too small, and both converge.
- `CpuEstimator` measures the supply. While shedding, only saturated samples count, and the worker makes one every 500 ms by not sleeping.
  Restoring on trial instead was rejected on paper: to recover from 300% within 3 s, it must overshoot by about a fifth every 1.5 s.
- The announced limit stops senders, and costs a call at least 300 ms. A second, unannounced limit drops packets only while the queue is long.
- A queue that does not drain overrides the model, by a tenth every 0.7 s. An existing test with uncounted work showed the need.

`RecoveryBudget` stays, against the plan. "Recovery spends the remainder" is a token bucket, and path search and TLS use it from lower layers. It is now filled from the
model's spare CPU.

## Steps

Whole calls in %, simulated, seeds from 1. Rows are cumulative. The cases are those of `CpuShortage` and the expected failures.

| Change | Sudden 300% | Sudden 400% | 350% for 0.5 s | Sibling's crash |
|---|---|---|---|---|
| The classifiers | 65, 49, 56 | 0, 0, 0 | 62, 61, 62 | 73, 77, 55 |
| The model | 56, 17, 50 | 0, 0, 4 | 36, 19, 19 | 40, 59, 36 |
| Cuts to 95%, not 90%; no learning while senders stop; a queue of 100 ms, not 120 | 20, 17, 55 | 0, 0, 0 | 34, 46, 19 | 42, 57, 37 |
| The total rate has a longer memory than the levels' shares | 33, 0, 54 | 0, 0, 0 | 41, 46, 24 | 51, 61, 29 |
| **A pass reads for 25 ms, not 2** | 66, 56, 72 | 1, 0, 21 | 8, 51, 5 | 92, 100, 98 |
| **Ranks stand still during a backlog**, and shares have a memory of 20 ms | 67, 62, 78 | 44, 8, 52 | 63, 87, 45 | 88, 100, 98 |

So the model alone lost again, and two defects outside it decided the result. The classifiers were not tried with those two fixes.

- **Short passes made a late worker less efficient.** At half speed, the two packets of a pair are read 40 ms apart, so the deferral of 25 ms expired and each took
  its own datagram. The trace showed 10,000 sent messages a second for 200 ms after pairing began. A pass that reads a whole audio interval
  batches without any notice. 15 ms kept all calls of a moderate overload on 3 of 6 seeds, against 6. 50 ms gave 37, 0 and 54% at 300%.
- **Ranks moved under the cut.** Young calls gain rank every second, so a cut meant for 43% of the calls hit 20%. Then the relay's own limit came back
  in a route probe, and reverted the ranks, which shed most calls. At the ingress a probe now carries only the limit for video. With several
  workers, that probe also spread the limit of one lane's worker to all calls of the route.

## What failed

| Tried | Result |
|---|---|
| No unannounced drops (before the two fixes) | 85, 66, 62% for 0.5 s, but 0% at 300% on all three seeds |
| Drops by the median of the last three supplies | Two stalls in a row dropped every call. They now use the mean. |
| Any three low samples reset the supply | Three stalls cut to 4% of the calls. A small stall classifier came back. |
| Counting a pass's length as queue | 2 of 6 seeds passed at 400%, against 4; stalls 4 of 6, against 3 |
| Draining twice as hard | Worse in all three cases tried |
| Announcing overload from 30 ms | 5 of 6 at 400% with another change. Not kept: a short stall would then delay failover. Only for saturated workers, it gained nothing. |
| Weighing stalls four times; restoring to 82% | 3 of 6 seeds under stalls, as without |
| Wrong guess: stopped senders kept sending reports or duplicates | Counters by kind showed plain audio below the limit, which led to the ranks. |

## Bursts of calls

A hidden quota shows 0.5 s into a burst of 1 s, but a status, a load report and admission's refresh took up to 0.95 s more. A capacity that has halved is now reported
at the next 250 ms tick, and applied at once. Bad windows fell from 7 to 45% (4 seeds) to 0 on 4 of 6 seeds, and at most 2.8%.

## Results

Simulated at 7fd1dbda, on seeds 11 to 16, which were not used for tuning:

| Case | Bound | The model | cb43185 |
|---|---|---|---|
| Sibling's crash, whole calls | 60% | 81 to 100%, mean 91 | 49 to 79%, mean 65 |
| Sudden 300% | 35% | 46 to 76%; 78.7% of audio on time | 26 to 70%; 73.6% |
| 350% for 0.5 s | 50% | 67 to 85% | |
| `herd_on_busy_relays`, bad windows | 2% | 0 on all | |
| `call_burst_overloads_relay_cpu` | 0.1% | 0 on five, 11.7% on one | |
| `pause_of_a_busy_relay_leaves_its_sibling_shedding`, longest gap | 4 s | 0.26 to 3.7 s on five, 6.3 s on one | |
| `stalls_during_a_cpu_shortage_hit_all_calls` | 35% | 30 to 77%; 97.5% on time | 59 to 73%; 88.7% |
| `sudden_cpu_shortage_hits_all_calls` | 35% | 53% on one, 0 on five; 60.7% on time | 0 on all; 51.6% |

The last two stay expected failures.

- **Stalls are a regression in whole calls:** seeds 6 to 8 give 41, 0 and 15%, and the classifiers passed seeds 1 to 6. They shed more calls, and so kept short passes. The model
  carries nearly all, in passes of up to 80 ms on these 0.08 cores. Two such relays leave about 150 ms of the deadline, which two stalls exceed. Headroom that follows the stalls' length is not built.
- **400%** passed 5 of seeds 1 to 6 on top of 6c6a5075, and 1 on top of 8f1a15d0. That was not bisected. The range includes earlier probes by callers, and the onset has no room for
  them: reading and dropping a packet costs 40% of carrying it, and the worker gets 38% of its demand.
- With costs that are wrong by up to a factor of 2, the crash keeps 73, 100 and 99% whole, and 300% keeps 35, 70 and 0%.
- `search-faults --cpu-faults` found no breach on 100 new seeds.

On top of 6c6a5075, `cpu_faults` and `cpu_overload` meet every bound and target on seeds 1 and 2. The latter refuses 100 of 100 late calls, and keeps 80 and 100% whole, where the classifiers kept all.
The 9.09% of bad windows in `cpu_faults` is forced: its pause of all relays for 1 s makes at least 0.6 s of every flow late, in one of 11 windows.

A shortage no longer lasts up to 15 s for restored calls that have not resumed; they keep their cost for 0.7 s. The only evidence is that of the late calls: all were refused in those two runs
and in the model's nine real runs below. A relay whose peers shed for longer, and which gets calls to a third region meanwhile, was not tested.

**Real processes.** Two relays with 600 calls at 190%, on five cores that they shared with the lab and with other work (load 45 to 115). Runs alternate, and * marks an invalid one.

| Build | Audio on time, % | Whole calls, % |
|---|---|---|
| The classifiers | 18*, 32, 31 | 0*, 1, 19 |
| A prototype of the model, passes of 2 ms | 44, 41, 39 | 13, 26, 0 |
| The same, passes of 25 ms | 50, 67, 54 | 36, 58, 43 |
| Later: cb43185 | 26*, 36, 58 | 0*, 24, 40 |
| Later: 7fd1dbda | 38, 53, 45 | 25, 24, 3 |

The first series shows a gain and the second none, so this needs an idle machine. One run of each full scenario there was invalid, and failed. A trace showed one effect that the simulator lacks: the cost
of counted work rose from 0.85 to 1.2 during a backlog.
