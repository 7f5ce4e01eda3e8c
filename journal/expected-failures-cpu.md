# Expected failures that concern CPU

[K925](bugs/K925-shed-callers-leave-late.md) and [K58](bugs/K58-cpu-admission-overshoots.md) have since fixed the last two rows.

**No budget proves that any of these scenarios must fail, and each passes on some seeds.** They are open defects. None passes on 19 of 20 seeds, so none became a regression test.

The counts are simulated, on seeds 101 to 120, with 3ddf9e61 and the first form of the [wider window](window-headroom.md). The budgets are estimates from the costs in
[cpu-shedding-model.md](cpu-shedding-model.md), which also has what was tried.

| Scenario | Failing seeds | Result on those | Budget |
|---|---|---|---|
| `sudden_cpu_shortage_hits_all_calls` | 16 of 20 | 0 to 31% of the calls stay whole, against 35% | The worker gets 38% of its demand, and reading and dropping a packet costs 40% of carrying it. Two load samples of 50 ms queue about 60 ms, and the round trip that stops the senders 20 more. Two relays then take 160 ms of the 330 that the path leaves, so the first cut must be right. |
| `stalls_during_a_cpu_shortage_hit_all_calls` | 4 of 20 | 0 to 11% stay whole, against 35% | Passes of up to 80 ms on two relays leave about 150 ms, which holds one stall of 100 ms and not two. Carrying only 35% of the calls would shorten the passes and leave room for three. Headroom that follows the stalls' length is not built. |
| `call_burst_overloads_relay_cpu` | 3 of 20 | 0.2, 0.9 and 11.8% of bad windows, against 0.1% | Calls arrive at 300 a second. A hidden quota shows after 0.5 s, and its report takes up to 0.25 s more, so about 225 calls are admitted without knowledge of it. Only a limit on the rate of admissions to a relay of unmeasured supply would bound that. |
| `pause_of_a_busy_relay_leaves_its_sibling_shedding` | 7 of 20 | Gaps of 5.2 to 10 s, against 4 s | The pause lasts 0.3 s, and all calls fit both relays before and after it. On 12 seeds no gap exceeds 0.4 s, so the CPU suffices. The probable limit is the rate at which shed callers return. |

## The exit of a relay with a stalled thread

A relay still exits when 262,144 commands wait for one thread. By a reading of their senders, those that cannot be dropped come at a few per second, so the thread must have stopped for hours.
Merging them would keep a relay alive on which a share of the calls cannot attach, whereas its exit costs one failover and restarts the thread. It was left unchanged, and no fix was built.

## Stalls during a shortage, measured again

Seeds 6 to 8 of `stalls_during_a_cpu_shortage_hit_all_calls` passed after K925, by chance: of seeds 101 to 120, 4 failed before it and 3 after, with means of 65 and 67% whole calls (simulated).
The expected failure now starts at seed 101. Seeds 104 and 109 are below its bound on audio, before (92.2 and 90.1%) and after (86.5 and 91.1%). They are now [K1101](bugs/K1101-stalls-move-the-egress.md).
