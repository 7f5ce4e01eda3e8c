# K110: a CPU shortage costs more calls than it must

Partly fixed.

## How it showed

Model-run measurements of `cpu_overload` on real processes kept 61 to 89% of the calls whole at a load of 170%, and 28% at 300%. One of
five runs of `cpu_faults` shed audio after a pause. See [CPU overload](../cpu-overload.md).

## Cause

The loss at 170% does not show in the simulator, where 4 of 4 seeds keep all of 200 calls whole. The pause was not investigated.

The onset at 300% does show. In a trace of one worker, the first calls are shed 0.45 s after its queue appears, at a delay of 130 ms, and
the delay grows to 172 ms before their senders stop. Audio crosses two such relays, so the calls that stay lose packets too. Afterwards
the worker runs at full load without a queue, and about two thirds of the audio is on time.

## What failed

Shedding earlier at the onset. Whole calls, simulated, as means of 12 seeds:

| Variant | Load of 300% | Load of 220% |
|---|---|---|
| Unchanged | 28% | 94% |
| `kMaxGrowingQueueDelay` of 100 ms | 52% | 91% |
| `kGrowthHorizon` of 350 ms | 52% | 88% |

Both also shed calls that larger batches and paired audio would have carried, and both leave a seed at 4.5%. A delay of 60 ms cost a
quarter of the calls at 170% (4 seeds). None was kept, because real relays already shed too much at such loads.

## A fix that was withdrawn

Loads of 170, 220 and 300% all start with a growth of about 0.2. They differ 0.1 s after audio is paired: only at 300% has the queue
passed 80 ms and still grows. Commit 110c3aa shed calls then, and enough of them to drain the queue in half a second.

| Whole calls, simulated, 8 seeds | Load of 300% | Load of 220% |
|---|---|---|
| Before | 13% (0 to 66) | 92% |
| That rule with the usual cut, from 50 ms | 39% (1 to 64) | 91% |
| With twice the drain, from 50 ms | 55% (44 to 61) | 89% |
| The same from 80 ms (chosen) | 55% (44 to 61) | 90% |

All calls stay whole at 170%, and none at 400%, as before (4 seeds each).

Real runs on a heavily loaded machine neither confirm nor refute the gain, and most were invalid. At 170%, six runs kept 59 to 88% of the
calls whole, against 0 to 100% before; the valid ones had 62, 79 and 88%, against 74 and 100%. At 250 and 300%, five of six runs kept
none, against four of six.

On another machine, three valid runs of `cpu_overload` with it kept 0, 0 and 0.1% of the calls whole, against 31, 22 and 43% on 0.2.0.
That build had other fixes too, and local runs with and without the rule did not differ beyond their noise. No real run showed a gain.

Withdrawing it did not cure that. Whole calls in further valid runs on such machines, with each pair alternating:

| Build | Whole calls, % | Compared with | Whole calls, % |
|---|---|---|---|
| Without the rule | 0, 0, 0 | 0.2.0 | 0, 24, 54 |
| Also without K90's rule for consecutive stalls | 20, 0, 17 | c2b4848 | 45, 0, 0 |

So every build can keep none, and the present one did in all its runs. See [K210](K210-cpu-shortage-leaves-no-call-whole.md).

## Fix

K210's cut for a rising queue also applies at the onset, once paired audio has had five samples to drain it. At 300%, 8 simulated
seeds kept 48 to 66% of the calls whole, against 0 to 66% with a mean of 13%. At 400% none is whole through the onset, as before.
That cut was then restricted, as the last report below tells.

A shortage freezes ranks. If it began within 3 s of the calls' start on one relay only, that relay ordered them by another hash than its
peer: in a real run with 54% and 34% carried, 18% were whole. New calls now have the order that they will have once established.

## Calls shed before pairing took effect

A trace of simulated `cpu_overload` showed that all its shedding is at the onset. Three of four workers shed calls for a standing queue of 60 to
95 ms, two of them in the sample that first paired audio. In a shortage's first second, the first such cut now needs 100 ms, not 50 ms.
`CpuBudgetTest.PairsAudioForASecondBeforeItShedsCallsForAShortStandingQueue` is the test. Simulated means of audio on time and whole calls:

| Case | Seeds | Before, % | After, % |
|---|---|---|---|
| The onset of 170%, with `cpu_overload`'s 600 calls per relay | 16 | 99.6, 97 | 100, 100 |
| 220% | 16 | 98.9, 96 | 99.3, 98 |
| 300% | 40 | 69.4, 39 | 69.0, 39 |
| K210's step | 40 | 72.5, 46 | 72.7, 48 |
| A sibling's crash at 200% | 16 | 92.1, 72 | 92.1, 72 |
| Stalls at 240% | 16 | 88.2, 52 | 88.3, 52 |
| 350% for 0.5 s | 16 | 95.7, 63 | 95.7, 63 |

Seed 1 of the whole `cpu_overload` rose only from 99.38 to 99.55%, so it still sheds some calls.
The loss of 0.4 points at 300% has a standard error of 0.3. No real run was made. The fourth worker made the urgent cut; limiting that to a
growth of 0.1 left 13% of the calls whole at 300%, against 32% (8 seeds), and was not kept.

## What remains

After a pause of 0.3 s of one of two siblings at 200%, all its callers move to the other, which sheds a quarter and restores them over
12 s. The emptied relay invites few back, because wake-ups alone hold its load near 0.75 of that small quota, and invitations stop at 0.7.
A limit of 0.78 shortened the mean longest gap from 12.4 to 9.2 s (16 seeds), and 0.85 to 7.1 s (8 seeds). Neither reaches 3 s, and both let a busy
relay invite callers, so neither was kept. `pause_of_a_busy_relay_leaves_its_sibling_shedding` failed until [the model](../cpu-shedding-model.md).

A worker's load stays at 0.2 to 0.5 until its quota is reached. So restores overshoot, and a cut of up to half the calls follows about
every 3 s. Real `cpu_overload` therefore still misses its 35% in some runs. These were tried on real processes, on a busy machine, and not kept:

| Variant | Mean whole calls | Without it |
|---|---|---|
| At most 8% restored at once near the level of the last cut (6 windows, side by side) | 61% | 46% |
| The same, ending 1 s after the last high load so that recovery takes under 3 s (10 windows, side by side, at smaller quotas) | 25% | 31% |
| That version, in 6 alternating pairs of runs | 37% | 35% |
| The first, and a cut of 12% from a rising delay of 35 ms (6 windows, side by side) | 43% | 47% |

## Leaving the datagrams of shed calls unread

At 400% the first cut comes after 0.19 s and has the right depth. But the queue grows to 170 ms until the senders stop, and two such relays make the kept calls late.
So a worker that shed calls discarded, before decryption, those datagrams that had waited for 50 ms and came from a shed caller or a standby link. Whole calls, in %:

| Variant | Simulated at 400%, mean | Real, 300 calls, from 2 s after the onset: unchanged | With the variant |
|---|---|---|---|
| Unchanged | 4 (6 seeds), 8.5 (8 seeds) | | |
| Shed callers only | 19 (6 seeds) | | |
| Standby links too | 39 (12 seeds, 25 to 52) | At 300%: 23, 31, 23 | 0, 32, 0 |
| The same, only for 500 ms after a shortage's first cut | 30 (12 seeds, 0 to 51) | At 260%, all invalid with an emulator 10 to 14 ms late: 28, 46, 40 | 3, 36, 7 |

No real run kept a call whole through the onset, with or without it. It was not kept; `experiments/discard_shed_datagrams.patch` has the last variant. In a real trace of the second,
the queue stood at 60 to 200 ms for 3 s, with bursts of datagrams that are probably the unanswered callers' retransmissions. The same trace shows what the simulator lacks: the cost
factor rose from 0.62 to 1.0 within 2 s of the onset, so the first cut was too shallow. How much of that is the cost of the lab's signals is unknown. That is the lead for K701 too.

Three or eight busy processes on the core of a real relay with 200 calls cost no audio, in one run each.

## Test

`CpuShortage.CallsStayWholeThroughTheSuddenLossOfTwoThirdsOfTheCpu` is the former expected failure.
`FlowRankTest.NewCallsHaveTheOrderThatTheyHaveOnceEstablished` covers the order.
tests/known_issues/scenarios/sudden_cpu_shortage_hits_all_calls.toml now has a load of 400%, and is expected to fail.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- Simulated ten shortages and stalls. Stalls cost nothing more. With that rule, a shortage of 0.3 s shed calls on 11
  of 12 seeds, against 5 of 12 before and 6 of 8 on 0.2.0.
- The cut at the onset shed more calls than 3febfcc after a sibling's crash and in an overload of 0.5 s.
  [K210](K210-cpu-shortage-leaves-no-call-whole.md) has the numbers and the repair. Since then, 20 of 24 seeds keep 35% of the calls whole
  at 300%, against 22 before it.
