# Independent checks of the promises

The lab's load generator and checker were written together with the product, so they can share its blind spots. Four
model-written checks were therefore made from the design, the manual and the public header, without reading the protocol
code or the lab's checker. The fourth is [`tests/independent/`](../tests/independent/README.md), whose README maps each promise to its checks.
The sections from the [verdict on `33bbad7`](#verdict-on-33bbad7) onward concern the earlier three. The scenario files named here are in
`tests/independent/reproductions/` or `known_breaches/`, for `wovenline simulate`.

## Verdict on `6adcf16`

Real processes on four 8-core VMs with up to 13% steal time, and `rmem_max` and `wmem_max` of 16 MiB. No client, check, scenario or limit
has changed since `ed7ac4f`. Among the simulated files, two moved to `reproductions/`, one was added, and one bound was tightened.

| Commit | Runs | Result |
|---|---|---|
| `6adcf16` | Each of the 26 scenarios once | 24 passed. `relay_stalls` was invalid without a breach (1.9% of audio offered late, 13% steal time). `severe_cpu_shortage` did not finish there. Both then passed once on an idle machine of 32 cores. |
| `146fe88` | 4, and 4 that were stopped for the next commit | All 4 passed. |
| `eee2771`, three small fixes before `6adcf16` | A rehearsal of 17, then all 26, then twice more the three that failed on `19daab5` | All 49 were valid, and 48 passed. `trunk_beside_tcp` failed once in four runs (D1). |

No run broke one of the five promises. The totals leave out `negative_control`.

| Promise | `6adcf16` | `eee2771` |
|---|---|---|
| 1: invalid or late packets | None in 35.2 million | None in 66.8 million |
| 2: longest route, by the SDK's report | 6 relays, no loop | The same |
| 3: longest gap over UDP, over TLS, and with restarting callers | 452, 609 and 736 ms | 443, 631 and 734 ms |
| 4, trunks: worst flow in capacity falls, and beside TCP | 99.7 and 100% | 99.5 and 98.9% |
| 4, callers over UDP: worst flow on thin links, and beside TCP | 99.9 and 99.0% | 99.9 and 98.5% |
| 4, callers over TLS: the same | 100 and 99.6% | 99.8 and 98.5%, in four runs each |
| 4: inversions of layers | None | None |
| 5: requests, all linearizable | 95,984 for 21,753 call IDs | 178,693 for 41,976 |
| 5: bad windows, all reported to both callers; alarms, none false | 6,377; 7,675 | 13,743; 17,871 |
| Stability 1 and 2: most drops in a queue without competing TCP | 0.4% | 0.3% |
| Stability 3 | Not observable | Not observable |
| Stability 4: failovers under congestion | None | 2 of 400 callers in one run of `audio_overload` |
| Stability 5: worst flow in `narrow_detour` | 100% | 99.8% |
| Stability 6: whole calls on a link for 66% | 48% | 48.5 and 50.5% |
| Stability 6: whole calls on half of the CPU; on a fifth | 100%; no result | 100%; 86 and 98% |
| Statistics: callers and quality records, all equal to the deliveries | 9,692 and 9,191 | 19,376 and 18,619 |

On `eee2771` only, 40 relays on one core were also stalled for 1 s, on seeds 7301 to 7303 with three loads each (80 to 114 calls). All nine runs were
valid and recovered: audio was 96.8 to 99.98% on time in the first 15 s, and 99.69 to 100% in the next 10 s. Three of them were under 99.9%
before the stall, the lowest at 98.8%.

Simulated on the same seeds, 59 of 60 runs of `reproductions/` passed on both `eee2771` and `146fe88` (D2). `short_queue_lossy_bottleneck` had worst flows of 97.6 to 98.8%.

| | Scenario | Open finding |
|---|---|---|
| D1 | `trunk_beside_tcp` | Behind the 200 ms queue, video0 had 49.6% against the check's 50%, and 90 to 98.5% in the four other runs. It stayed at 50% for 10 s, which suggests that one direction shed all of it; that was not traced. The worst flow kept 98.9% of its audio. |
| D2 | `black_hole_slow_neighbour.toml` | Promise 3 breaks on 2 of seeds 7301 to 7340, with gaps of 2.4 s (7302) and 1.1 s. `ed7ac4f` also fails 2, with 1.5 and 1.15 s. On 7302 a call starts while its region drains, and the link to its remote relay then slows to 250 ms. Both callers report `path_too_slow`, but the move comes 2 s later. |

The gaps of C2 did not occur in five runs, whose longest was 122 ms. C2 was intermittent, so that alone does not prove [its fix](trunk-onset.md#beside-tcp).
C3 did not occur in five runs either. Nor did C6, but its margin is half a point, and [one earlier run](tls-congestion.md#result) had 97.7%.

In one run of `negative_control`, three of ten calls were refused. That fits the capacity: one relay's load reports timed out on the 430 ms link,
and the other holds 14 callers.

## Verdict on `19daab5`

Real processes on six 8-core VMs with up to 13% steal time, in 5 minutes. Of 26 scenarios, 20 passed, 3 broke promise 4, and 3 were invalid
without a breach. Those six were run exactly once more, and both runs are given. The totals are of the first pass, without `negative_control`.

| Promise | Verdict | Measured |
|---|---|---|
| 1 | Held | None in 36.8 million packets. |
| 2 | Held | At most 6 relays and no loop, by the SDK's report. Nothing crossed a path that needs 8. |
| 3 | Held | The longest gap after a crash or cut was 453 ms, and 734 ms where callers restarted too. |
| 4, trunks | **Broken** beside TCP | Behind a 200 ms queue, 36 of 400 flows had gaps of up to 3.6 s (worst flow 74.5%, video0 24%). The second run passed. In other capacity falls the worst flow had 99.3%. |
| 4, callers over UDP | Held | The worst flow had 100% on thin links, and 99.2% beside TCP. |
| 4, callers over TLS | **Broken** | At 200 kbit/s, 73 and 40% on time, with gaps of 4.1 and 5.6 s. Beside TCP with a 200 ms queue, worst flows of 92.5 and 94.2%. |
| 4, layer order | Held | No inversion in any flow. |
| 5 | Held | 109,492 requests for 24,981 call IDs were linearizable. Both callers were told of each of 7,454 bad windows, and none of 9,210 alarms was false. |
| Stability 1 and 2 | Held | Queues without competing TCP dropped at most 0.4% of packets, or 2.8% over TLS. |
| Stability 3 | Not observable | |
| Stability 4 | **Broken** over TLS | No failover under congestion over UDP. Of 24 callers in calls over TLS, 4 and 7 failed over on thin links, and 2 in one run beside TCP. |
| Stability 5 | Held | Calls on a narrow detour kept all audio. |
| Stability 6 | Held, except once over TLS | 53% of calls were whole on a link for 66%; 100% (invalid run) and 78.5% on a fifth of the CPU. In the second run at 200 kbit/s over TLS, one flow had 75% after the cap ended. |
| ABI, statistics | Held | Half of 10,092 callers used the header of 0.1.0. Every SDK count and each of 9,435 quality records equalled the deliveries. |

`control_faults` and `severe_cpu_shortage` offered 1.1% of their audio late in the first pass, and were valid and passed in the second. `relay_stalls` has never
been valid on these machines (1.8 and 2.0%), probably because 400 callers still start TLS handshakes at once.

Simulated: all 16 files in `reproductions/` pass. On three new seeds at `a662edb`, 47 of 48 runs did; `thin_link_audio_only` had a flow at 94% on seed 9101.
In `known_breaches/`, `short_queue_lossy_bottleneck` has a worst flow of 96.3%, and `changing_audio_bottleneck` misses one bound (41.5% against 44%).
`trunk_beside_tcp` stays there although its own seed now gives 98.07%: that seed gave 97.9% shortly before, and real processes still fail.

## The fourth check

The first three had at most a few dozen recorded calls, and all used the lab's emulator, which applies no loss or cap to TCP and models
competing TCP itself. So nothing had tested the rate controllers against a kernel's queue, real TCP or TLS under a cap.

| Decision | Rejected | Why |
|---|---|---|
| Namespaces for every scenario | `wovenline up` for some | One backend is less code, and it also exercises `wovenline init` with TLS between control nodes. |
| A TUN delay line | No delay, as the kernel has no netem | With a round trip of zero, any loss is repaired in time and TCP has no sawtooth. |
| The client records digests, and the checker judges | A client that verifies payloads | Each check can then be shown to fail on an edited record. |
| CPU shortage by busy processes on the relays' core | The lab's SIGSTOP throttle | It has the real scheduler's slices, 50 to 150 ms apart, and found C4, which `simulate` does not show. |
| The header of 0.1.0 for half of all callers | One ABI scenario | It is then tested under every fault at no cost. |

The limits were written before the first run, and none was changed. The promises give 400 ms, 1 s and 98%. The stability invariants give no
numbers, so the check sets its own: at most 10% of packets dropped by a queue, at most 5% of callers failing over under congestion, a third (link)
or a quarter (CPU) of calls whole under overload, and audio whole 3 s after a fault.

The calls fill `capacity_callers`, but the busiest relay uses only 0.2 to 0.35 of a core, and 0.39 at most in `full_video`. Sizing assumes 0.5.
The callers, which need the other cores of an 8-core VM, set that limit. In `cpu_shortage` the relays get less CPU than they used.

### Findings

Real processes on 8-core VMs, one run per commit unless stated. `df747bf` has the earlier trunk controller and packet path, `6025aa5` the
new ones, and `facf0d5` adds shedding over TLS.

| | Promise | Scenario | When found |
|---|---|---|---|
| C1 | 1 | `relay_stalls` | A packet was delivered after 423 ms. `wovenline_send_frame` had waited 32 ms for the call's thread, and read the clock after that wait. |
| C2 | 4 | `trunk_beside_tcp` | Beside four TCP flows, audio was shed although it needed a quarter of the link. `df747bf`: 76% on time, gaps of 10.9 s. `6025aa5` and `facf0d5`, only with the 200 ms queue: 93 and 94%, gaps of 4.5 and 6.1 s. |
| C3 | 4 | `thin_links_over_tls` | At 200 kbit/s, audio collapsed: 15, 17 and 39% on time on the three commits. At 500 and 600 kbit/s the worst flow had 61, 74 and 97%. UDP passed. |
| C4 | Stability 6 | `severe_cpu_shortage` | With a fifth of their CPU, the relays delivered 0.3% of audio in one of three runs. The others kept 78 and 53% of calls whole. |
| C5 | Stability 1 | `cpu_shortage`, `relay_stalls` | A 1 s stall of all relays made every caller start TLS handshakes, which saturated the machine. In three of nine runs one flow still lost audio 3 s after a fault; in another, gaps reached 2.2 s. |
| C6 | 4 | `access_beside_tcp*` | Behind a 200 ms queue, the worst flow had 97.8 and 90% over UDP, and passed from `facf0d5` on. Over TLS it had 39, 77 and 92%, in invalid runs. |
| C7 | 5 | `caller_restarts` | Audio that is lost across a caller's restart, up to 750 ms, makes neither side `degraded`. |
| C8 | 4 | `narrow_detour` | The worst flow had 91% on `df747bf`. It passed afterwards. |
| C9 | 1 | `false_clock_bound` | On `9df1f1c`, 179,387 packets were late after both relays of a region had rebooted with the same false bound; `facf0d5` had none. The first relay's baseline confirmed the second's error. Simulated (`region_reboots_with_false_bounds.toml`): about 640, and none on `bedd0f7`. |

C1 was fixed by `f6d817b`, and C9 by `240e1e6`. Sending no baseline from an unchecked relay also cured C9, but failed a unit test of two wrong reboots.
C4, the lost audio of C5, and C7 no longer occur; C7 took two fixes, because the first left losses of 7 or 8 packets unreported. C2, C3 and C6 over TLS were open on `19daab5`.
C2 kept all audio in three of four runs after `dbb6873`, and C3 gave 90% once after `4a6066b`, so single runs would have called both fixed.

The run of C1 had a second late packet, at 410 ms, from a send that did not wait. The machine was saturated, and the next packet followed it
by 7 µs. A preemption between the SDK's check and the client's clock reading would explain it, but that is not proven.

Simulations of C4 and C5 (`limit_cpu` at 500%, `stall` at 90%, and a pause of all relays on 12 seeds) showed neither. The simulator has no
TLS or restarting callers, so C3, C6 and C7 have no scenario file either.

Errors in the check itself: with half of their CPU the relays still carried all audio, because they batch more under load, so
`severe_cpu_shortage` was added beside `cpu_shortage`. One pass reported every scenario as failed because writing the timeline raised an exception; its
checks had already run, and are the figures for `facf0d5`.

Not covered: IPv6, gateways, `PATCH`, fragmented payloads, ticket expiry, key rotation, the release of idle calls, several workers per relay, more
than 10 relays, and a power cut that loses unsynced writes.

## Verdict on `33bbad7`

The third check: 44 scenarios on real processes, one valid run each, with at most 15 calls. Forty pass. Its checker detected each of 14 doctored records.

| Promise | Verdict | Measured |
|---|---|---|
| 1 | Held | None in 2.9 million packets. The oldest was 367 ms. |
| 2 | Held | At most 6 relays, by each packet's header. |
| 3 | Held | 1,046 flows. The longest gap with an alternate path was 479 ms. |
| 4, audio | **Broken** in two ways | 48 of 2,084 windows under a cap or loss were below 98%, all from B1 and B2. The worst other one had 98.8%. |
| 4, layer order | Held | No inversion in 23,217 flow-seconds. |
| 5 | Held | 4,450 calls, none lost. Both callers were told in each of 446 starved windows. |

| | Fault | When found, `fd6ea9d` | On `33bbad7` |
|---|---|---|---|
| B1 | A cap below the audio rate ends (`cap_lifted_after_overload.toml`) | Audio stayed shed for 1.0 to 3.0 s more. | **Open.** 1.1 to 1.3 s, and 1.3 to 2.8 s in a variant that was withheld until then. In one run video0 returned 4 s later than before. |
| B2 | One relay pair is capped below its audio (`single_trunk_cap.toml`) | Gaps of 1.3 to 1.5 s; worst window 65%. | **Open.** The gap is 287 ms and every flow has 98.6% over the run, but the worst window has 91.6%. |

Untried: for B1, a steeper probe once more than the known capacity has arrived, which would overload a link that recovers only in part; for B2,
a copy of the unacknowledged audio on a sibling trunk, which would double the audio on a link whose collapse is shared.

An earlier pass had 29 of 30 runs invalid on a loaded machine. After it, the checker accepted `degraded` in place of `unreachable` where audio
arrived late or was shed. Not covered: the TLS fallback, IPv6, the SDK's own thread and `PATCH`.

The check's author also reviewed two changes to the test tools, and found both as strict: the lab backend's choice of a node for a retry, and the
oracle's end of a drain that begins during a pause. The first can lower the admission p99 under faults without any change to the product.

Of the earlier [findings](#findings), simulated at various commits before this one: A1 is fixed except at the onset of a short queue (worst flow 95 to 96.5%)
and of a policer (3 to 6% bad windows), A2 has no bad window, A3's gaps are at most 0.94 s, A4 has 1% bad windows, and A5's gap is 0.65 s.

## Verdict on `2035e8e`

Real processes on a shared 32-core VM, one run per scenario unless stated. The second check passed 22 of its 25 scenarios.
The first passed 12 of 19 on a saturated machine, and 18 of 19 once those seven were [repeated](#round-4) without that load.

| Promise | Verdict | Measured |
|---|---|---|
| 1. No duplicate, corrupted, cross-call or late packet | Held | None in 3.1 million packets. The oldest was 389 ms. |
| 2. At most 6 relays, no loop | Held | No longer route and no repeated relay, by the SDK's report. |
| 3. Audio resumes within 1 s | **Broken** under overlapping faults | One flow had a gap of 1.30 s (A3); the next longest was 0.92 s. Simulated: up to 1.6 s (A3), 1.08 s (A5) and 3.5 s (A1). |
| 4. Audio stays at 98% | **Broken** on narrow or lossy shared links | Worst flows of 53% (A1), 96.0% (A2) and 97.0% (F2). Elsewhere at least 99.0%. Simulated: down to 5.9% (A1). |
| 4. Video is shed from the top | Held | 3 inversions in 16,820 flow-seconds. |
| 5. An acknowledged call survives | Held | 25,325 calls created, none lost or resurrected. |
| 5. No silent starvation | Held | No 5 s window under 98% without an alarm, and no false alarm. |
| Manual: a deleted call stops, within 9 s if the leader is lost | Held | 0.41 s; 2.6 s with the leader paused. |
| Manual: PATCH, TLS fallback, a shrinking MTU, restarts with the first ticket, media without a quorum | Held | Gaps of at most 0.92 s. |
| Manual: 200 for a repeat, 409 for a conflict, each call listed once, the SDK's packet counts | Held | No contradiction in 36,666 requests, or in any closed call's counts. |

Not covered: gateways, the contents of quality records, ticket expiry, the release of idle calls, more than 16 relays, and
the clock errors that `docs/clocks.md` lists as undetectable. Address changes were only simulated.

## The second check

Each caller is a process on the C API in the library's own-thread mode, with a skewed and drifting clock, variable-size
audio and up to three video layers. It records each packet's digest and time, each status, and its own lateness. A region
without relays serves as a mobile access link. Three HTTP clients issue PUT, GET and DELETE on random control nodes.

A gap counts unless the scenario declares that no path exists. Promise 4 is checked per flow over declared spans of 5 to
15 s. The checker detected each of 17 doctored copies of a passing record, at least one for each rule about a promise.

Each run lasts 30 s. Nine clusters ran at once; the callers' lateness was at most 1.7 ms at p99, and steal at most 1.1%.

| Scenario | Faults | Longest gap, ms | Worst flow under a cap or loss, % | Bad windows |
|---|---|---|---|---|
| `uneven_churn` | Regions of 1 to 5 relays, call churn, a rolling drain, a brownout, two region crashes, a leader crash | 288 |  | 0 of 142 |
| `mobile_cells` | Five cells with jitter and bursts that fall to 0.45 to 0.8 Mbit/s, or lose 15% | 143 | 99.6 | 0 of 60 |
| `udp_block_and_mtu` | UDP blocked (TLS fallback), MTUs of 600 and 1,100, a crash | 579 |  | 8 of 144 |
| `one_way_bursts` | 20% bursts and 40% loss in one direction, reordering, duplication, corruption, a crash | 188 | 100.0 | 0 of 132 |
| `policer_steps` | A shared policer falls from 40 to 3.5 Mbit/s | 130 | 99.8 | 0 of 120 |
| `cameras_on` | 12 calls add video by PATCH on an asymmetric cap, beside greedy callers | 70 | 100.0 | 0 of 216 |
| `moving_black_hole` | Four overlapping black holes, loss, a crash, new calls | 401 |  | 1 of 152 |
| `wrong_clock_reboots` | Four restarts with clocks wrong by 35 ms to 90 s, then delay at the deadline | 593 |  | 2 of 96 |
| `control_overlap` | Five control nodes: old and empty disks, a pause, a partition, relay crashes | 198 |  | 0 of 106 |
| `flapping_links` | Ten cuts in a row, some one-way | 196 |  | 0 of 120 |
| `six_relay_detour` | A cut onto a lossy path of six relays, then a cut of that | 165 | 100.0 | 0 of 132 |
| `roaming_callers` | Callers suspend or restart in another region, regions crash, no control quorum | 920 |  | 0 of 60 |
| `delay_shift` | Delay jumps to 0.2 to 2 s | 378 |  | 20 of 80 |
| `stuttering_relays` | A relay pauses ten times, another crashes six times | 195 |  | 0 of 144 |
| `flash_crowd` | 74 calls arrive at a full link, then a crash | 187 | 100.0 | 0 of 208 |
| `double_region_loss` | Both callers' regions crash, then the next ones; new calls | 337 |  | 0 of 134 |
| `cut_onto_policer` | A cut onto a lossy policed path, then a black hole | 522 | 100.0 | 10 of 168 |
| `long_haul` | 135 ms with 15% bursts, a capped alternative, a crash | 270 | 99.7 | 0 of 120 |
| `thin_link_many_relays` | 8 by 8 relays, 3 calls, 1.2 Mbit/s, 15% loss | 845 | **53.0** | 12 of 36 |
| `far_lossy_bottleneck` | 100 ms, 12 calls, 4.8 Mbit/s, 15% loss | 109 | **96.0** | 5 of 144 |
| `black_holed_regions` | Both regions forward nothing, then one drains | **1,302** |  | 12 of 168 |
| `region_crash_behind_policer` | A region crash and a cut onto policed links | 584 | 100.0 | 2 of 120 |
| `restart_behind_bottleneck` | A crash, a restart and a drain behind a full link | 202 | 99.8 | 0 of 264 |
| `leader_disk_rollback` | Three control nodes: old disks, a paused leader, deletions | 163 |  | 0 of 78 |
| `asymmetric_deadline` | Access delays of 2 and 120 ms swap, delay crosses the deadline, receivers pause | 324 |  | 4 of 24 |

Generated scenarios in which the promises should be achievable were also simulated, with the lab's checker:

| Family | Rule | Broken |
|---|---|---|
| 2 to 6 overlapping faults beside a healthy hub region | No gap over 1 s | 2 of 150 |
| Crashes, drains and cuts behind caps of at least 4 times the audio | The same | 0 of 80 |
| Clock steps with restarts and pauses | The same | 0 of 150 |
| The only link falls to at least 3 times the audio | Also every flow at 98% over the run | 17 of 200 |
| Access links fall to 0.3 to 1 Mbit/s, and addresses change | The same | 2 of 40 |

### Findings

Simulated unless marked: 4 to 6 seeds when found, and seeds 1 to 8 on `2035e8e`.

| | Fault | When found, `29e4570` | On `2035e8e` |
|---|---|---|---|
| A1 | Many trunks share a narrow link (`thin_link_many_relays.toml`) | Worst flow 1 to 5% for as long as the cap lasted. Real: 4.3%, and a gap of 3.4 s. | **Open.** Gaps of 1.7 to 2.1 s on 3 seeds, worst flow 31% in steady state. Real: 53% in the first 6 s, then over 98%. |
| | The same without video or loss (`thin_link_audio_only.toml`) | 6 to 92%. Relays offered 22 bytes per payload byte, so the mesh's own traffic fills the link. | **Open.** 54 to 98% in steady state. |
| | 24 trunks, a 5 ms queue, 15% loss (`short_queue_lossy_bottleneck.toml`) | 43% (one seed, `b572a07`) | **Open.** 59 to 89%. |
| A2 | A 100 ms link gets a cap and 15% loss (`scenarios/extra/far_lossy_bottleneck.toml`) | 87 to 96% in the first 6 s. Real: 87%. | **Open.** 90 to 98% in the first 6 s, then 96.4 to 98.8%. Real: 96.0%. |
| A3 | A caller's region and its nearest neighbour forward nothing | Gaps of 1.1 s on every seed | Fixed: 0.34 s. |
| | With a drain (`drain_during_black_hole.toml`) | 1.2 to 1.3 s on every seed. Real: 1.28 s. | **Open.** 1.30 s on 1 seed, and on real processes. |
| | With a slow neighbour (`black_hole_slow_neighbour.toml`) | 1.0 to 1.6 s on 3 of 4 seeds | **Open.** 1.02 and 1.05 s on 2 seeds. Another generated overlap has 1.6 s. |
| A4 | Bursty 40 ms access links fall to 0.3 Mbit/s (`scenarios/extra/policed_mobile_access.toml`) | 11 to 20% bad windows | **Open.** 5 to 8%; every flow is over 98% over the whole run. |
| A5 | A cut onto a policed detour (`cut_onto_policed_detour.toml`) | 1.0 to 1.2 s on 4 of 6 seeds | **Open.** 1.08 s on 1 seed. Real, with half the calls: 0.58 s. |

### Errors and confounded runs

- The first round (`b59f146`) ran on a machine with 1% idle time, and callers were 17 ms late at p99. Four scenarios lost
  most of their windows, with gaps of up to 5.5 s, and one was slow to restore video. None did so in the simulator, or on
  `29e4570` with each cluster in a scheduler group of its own. A lack of CPU does break promises 3 and 4.
- In that round one packet was 407 ms old. The sender had been descheduled for 69 ms between its clock reading and the
  return of the send function, so the record cannot attribute it to the product.
- `roaming_callers` first left one of two crashed control nodes down, and expected a quorum. The manual says that the nodes
  then wait for all, so both now restart.
- `restart_behind_bottleneck` first expected video to return although its cap never ends. That span now checks audio only.
- A5 was first attributed to the region's crash. The gap is at the later cut.

## The first check

Its code is `tests/independent/` at `bedd0f7`.

Each of 19 scenarios runs on real processes from `wovenline up`, with faults from `wovenline inject` and the lab's calls
as unrecorded background load. Each recorded caller is a process of `recording_caller.c` on the C API, with its own
payloads (some fragmented), a skewed and drifting SDK clock, and a record of every packet, status and late wake-up on
`CLOCK_MONOTONIC`. Callers are killed, paused, restarted with their first ticket, and join late. Four HTTP clients record
PUT, GET and DELETE on random control nodes, and every call is read again at the end.

| Promise | Rule |
|---|---|
| 1 | Each received packet matches the hash, size and layer of one that the other participant sent, once, within 400 ms. |
| 2 | The route has 1 to 6 distinct relays. It is the SDK's report, and is not checked against the wire. |
| 3 | No flow has a second without on-time audio, except in spans declared to have no path. |
| 4 | Every flow has 98% of its audio on time in each span of 8 to 12 s with a cap or loss. At most 1% of flow-seconds have a layer 25 points above a lower one. |
| 5, admission | No reply contradicts an earlier acknowledged PUT or DELETE in real-time order. |
| 5, status | Both callers have an alarm for each sliding 5 s window under 98%, and within 1 s of a gap of 0.5 s or more. No alarm lacks a window under 99% within 5 s. |
| Deletion | Nothing sent over 2 s after DELETE arrives (11 s if the leader is lost), also with the old tickets and a reused ID. |

The checker can fail: it detects two real faults (repair off under loss, an undeclared cut) and 15 mutations of that
recording. Not covered: gateways, PATCH, TLS fallback, address changes, lossy access links, meshes over 10 relays, and a
lack of CPU.

### Round 4

On `2035e8e`, with `--jobs 7`. The first 14 scenarios overlapped the second check's nine clusters, which was a mistake:
callers were 4 to 7 ms late at p99, and up to 203 ms. Seven failed, on promises 3 and 4 only. Those seven were repeated
once by themselves, with callers 0.8 ms late at p99.

| Scenario | Saturated machine | Repeated |
|---|---|---|
| `overlapping_failures` | Gap of 3.15 s | 0.33 s |
| `rolling_failures_without_control` | Gap of 1.34 s | 0.28 s |
| `hostile_chain` | Gap of 2.59 s, worst flow 68.8% | 0.21 s, 100% |
| `long_paths` | Gap of 2.23 s, 88.5% | 0.46 s, 100% |
| `sudden_deep_queue` (F3) | 93.6% | 99.0% |
| `narrow_alternate` (F5) | 96.8% | 100% |
| `shared_bottleneck` (F2) | 89.2% | **97.0%**, 3 of 24 flows under 98% |

`two_disputed_clocks` (F6), `outages_and_deletion` and `silent_relays`, which failed in round 3, passed. Simulated on 8
seeds, no reproduction of F2 to F8 has a violation, those of F3, F5 and F7 have no bad window, and F2's has 2 to 7%.

### Rounds 1 to 3

Real processes, one run per scenario and round, on a shared 32-core VM. Unhealthy spans are the point of these scenarios,
so the bad windows are not comparable to the headline figure.

| | Round 1, `eaded35` | Round 2, `677d470` |
|---|---|---|
| Scenarios passed | 13 of 19 | 15 of 19 |
| Callers' lateness p99, worst run; CPU steal | 18 ms; 2 to 40% | 0.9 ms; 1 to 2% |
| Packets received | 1,378,469 | 1,401,617 |
| Duplicate, corrupted, cross-call, over 6 relays, loop | 0 | 0 |
| Late packets (F6) | 1,981, up to 473 ms | 639, up to 484 ms |
| Longest gap | 5.16 s (F5) | 2.86 s until the run's end (F8); otherwise 0.63 s |
| Worst flow's audio under a cap | 47.2% (F5) | 93.8% (F5) |
| Calls created; lost or resurrected | 14,351; 0 | 20,343; 0 |
| Silent starvation; false alarms | 0; 0 | 0; 0 |
| Longest delay of an alarm | 1.56 s (F1) | 0.87 s |
| Media after DELETE; with the leader paused | 0.13 s; 3.9 s | 0.45 s; 1.9 s |
| Bad windows | 259 of 2,954 | 184 of 2,974 |

### Failures

The states are those of round 2. The files are in `tests/independent/reproductions/`, for `wovenline simulate`. Simulated figures use the lab's checker.

| | Fault | Round 1 | Round 2 |
|---|---|---|---|
| F1 | One-way cut of the only path | The sender stayed `connected` for 1.55 s. | Fixed. |
| F2 | A relay crashes behind a cap (`crash_behind_bottleneck.toml`) | 16 of 24 flows under 98%, worst 93.6%. Simulated: 67%, a gap of 6 s, and 77% even without the crash. | **Open:** 7 flows, worst 94.8%. Simulated: 97.7 to 98.9%, and 99.8% without the crash. |
| F3 | Capacity falls before a 500 ms queue (`deep_queue.toml`) | 18 of 18 flows, worst 92.5%. | **Open:** 6 flows, worst 97.2%. Simulated: 94.6 to 97.7%, as before. The queue fills before a sender can know. |
| F4 | Callers in a lab region without relays | 400 `unknown_region`. | Documented. |
| F5 | The only alternate path is capped at three times the audio (`narrow_alternate.toml`) | A gap of 5.16 s and 47.2% after a cut, while other flows carried video. 97.6% under 45% one-way loss. | **Open:** the cut passed, but the loss gave 93.8%. Simulated: gaps of 6.3 and 4.4 s on 2 of 12 seeds. |
| F6 | A relay restarts with a clock 120 ms slow behind a 330 ms link (`restart_after_clock_step.toml`) | 1,981 late packets. | **Open:** 639. Simulated: 3 of 20 seeds, and 12 of 12 if both relays of a region restart (`region_restart_after_clock_step.toml`). |
| F7 | Two black holes at once (`two_black_holes.toml`) | Gaps of 1.10 s on 2 flows, with callers 64 ms late. Simulated: 0.52 s, so probably the machine. | 0.63 s. |
| F8 | Distant relays restart in turn (`two_distant_restarts.toml`, `silence_after_clock_dispute.toml`) | Not present. | **Regression:** 10 of 12 flows lost all audio on a clean link. Simulated, with right clocks and 110 ms: 33% on time and a gap of 12 s. The likely cause is the fix of F6, `15e73b5`. |

After round 2, `15e73b5` was reverted. `two_distant_restarts.toml` then delivers 100% of the audio in its clean window
(simulated), and F6 is as in round 1.

A third round ran the same check on the code after that revert, seven clusters at once, and passed 14 of 19 scenarios:

| Scenario | Failure |
|---|---|
| `two_disputed_clocks` | 1,802 late packets (F6). F8 is gone. Since [fixed](clock-restarts.md): none in two more runs. |
| `shared_bottleneck`, `sudden_deep_queue` | 14 and 7 spans under 98% (F2, F3). |
| `outages_and_deletion` | **New, not diagnosed:** one flow of the `cut_off` group had no audio for 5.57 s from 37.2 s. |
| `silent_relays` | Two false alarms on one call of the `restart` group. A caller restarted during a black hole and lost its first 0.8 s of audio. A receiver exempted only the second after its own start, so both callers showed `degraded` until 5.8 s after that loss. Since fixed: the peer report carries the caller's uptime. |

### Errors in the check itself

Each correction was applied to the stored recordings, without a new run.

- It required 98% of flows that did not exist yet in the span.
- It called alarms false that followed real loss in the warm-up or during a peer's restart. The warm-up now counts.
- It ignored the 5 s after a span without a path, even once audio had resumed, which hid F8: only a gap of exactly
  1,000 ms in the figures gave it away. The exemption now ends at the first packet.

One scenario was run twice in round 1: `last_path` first had a region without relays (F4), and now kills that region's relay.

## After the change to the detection of TCP's timeouts

The two TLS scenarios that break promise 4 were repeated on 67e4d5b, and still break it. Beside TCP the worst flow had 95.2%. In valid runs of
`thin_links_over_tls`, callers at 200 kbit/s had 30, 47 and 62% of their audio, against 57 and 71% for 19daab5 on the same machine; so the change may cost
audio there. Behind the deep queue the worst flows had 94.9, 98.9 and 99.2%, against 99.7 and 100%. Two invalid runs each gave 47 and 86% against 26 and 94%,
and 100% twice against 95.7 and 98.8%.

## After the redesigns

`mixed_clients`, `relay_expiry` and `event_stream` add TURN clients without ICE, two networks, messages, 8 workers, expiry and the event stream. All runs had
three cores of a busy machine, so only one passed `client_timing`. Gaps of the others are upper bounds.

| Scenario | Calls | Packets | Result |
|---|---|---|---|
| `mixed_clients`, before the trunk model | 52 | 441,587 | No breach. The longest gap was 412 ms for the SDK and 454 ms for TURN; 3,470 message results were true. |
| `relay_expiry`, likewise, and valid | 52 | 814,066 | No breach. 267 and 689 ms; 7,476 messages. |
| `event_stream`, likewise | 200 | 1,889,351 | All 383 deletions and 1,155 degradations arrived, without a gap. |
| `mixed_clients`, saturated | 200 | 1,378,517 | 47 late packets over TURN ([K498](bugs/K490-turn-audit.md)). One SDK packet was recorded at 404.5 ms, probably after a preemption in its callback. Gaps of up to 2.9 s, and 12 late statuses of restarting callers. |
| Both at once on 16e7b7c2 | 52 each | 1,229,882 | 6 late packets over TURN. Gaps of up to 2.8 s at a time without a fault, at about which the other mesh restarted its nodes. |
| `mixed_clients` on a2cad509, with all redesigns | 52 | 441,091 | No breach. 408 and 687 ms; 3,571 message results. |
| `event_stream`, likewise | 200 | 1,889,159 | All 387 deletions and 1,241 degradations arrived, without a gap. |

No run had a duplicate, corrupted or cross-call packet, or a false message result. Reading found [K497](bugs/K497-joined-messages.md) and
[K495](bugs/K495-drain-ends-with-an-old-entry.md), and a crash of two control nodes [K499](bugs/K499-events-lost-in-a-reload.md).
Wrong guess: five messages a second seemed a light load, but they exceed the least rate of 8 kbit/s, and the last ones had no result.

### K500: a frozen relay and callers over TLS

[K400](bugs/K400-browser-call-loses-audio-at-a-crash.md) has the cause and the fix. In `tls_failover` with 57 calls, the longest gap of the uplink after the freeze is 577 ms with spare CPU. Beside a second mesh on the same cores:

| Build | Longest gap in each run, ms |
|---|---|
| cb43185 | 782, 832, 799, 952 |
| 63150535 | 1,848, 1,374, 1,540 |
| 16e7b7c2, which duplicates audio after 230 ms of silence | 1,450, 1,359, 1,818 |
| That, and `update_path` doubts an overloaded relay over TLS after 400 ms of silence (not kept) | 1,458, 1,331; 5 and 10 flows over 1 s, against 15 to 23 |

A stream is suspected after about 550 ms, and a relay that reports overload gets `kOverloadTimeoutExtension` on top, with no probes of the standbys meanwhile. Under
heavier load, nearly every path had that report. Whether the model of CPU supply reports it more often than cb43185 did is not measured.

## With header contexts on trunks

Real processes at full size, on 8 cores of a machine whose other 24 were saturated. Only 5 of the 29 scenarios were run. Another benchmark shared the 8 cores during the first three runs.

| Scenario | Commit | Packets | Result |
|---|---|---|---|
| `mixed_clients` | cc81fcec, with the change of dde88e2b | 1,745,165 | Invalid, with 38% of audio offered late. Two TURN gaps of 1,058 ms, a worst flow of 95.6%, and K595. |
| `wrong_clocks` | The same | 1,416,148 | Invalid (1.2%), without a breach. |
| `relay_faults` | The same | 1,994,990 | Passed. The longest gap was 294 ms. |
| `link_faults` | 2b02551c | 1,790,808 | Passed; 241 ms. |
| `overlapping_faults` | 2b02551c | 1,722,528 | Passed; 409 ms. |
| `mixed_clients` | 2b02551c | 1,774,175 | **Failed** for K595 only. 320 ms for the SDK and 485 ms for TURN; 8,695 true message results. |

No packet was duplicate, corrupted, cross-call or late, and every ledger was linearizable.

**K595, [since fixed](bugs/K595-abandoned-turn-session.md):** after the TURN clients exit without releasing their allocations, `status` keeps naming 6 degraded callers. That is the number of calls between a TCP and a UDP client, and the end of a stream
is no longer a hang-up, so they are probably the abandoned UDP sessions. This was not traced, and the check is unchanged.

Two softphones also held a 20 s video call across 15% loss, a crash of the primary and a clock step of an hour (2d6f5e2e, one run). They concealed 0.8 and 0.1% of the audio, and were frozen for 1.2 and 2.7% of the time.

### The cases of known bugs

Of the 172 cases below K247 on 72c126b7, none fails that passed on cb43185. Seventeen could not measure on the busy host, and were run again on quiet cores.

| Cases | Result |
|---|---|
| K103, K105 to K108, K138 | They fail, as on cb43185. |
| K26 | It passes under the sanitizers, on a draft of b843cdbd. |
| K36 | It passes with `capacity_callers = 10000`, the former default. |
| One of K11's | It cannot measure, as on cb43185. With the former default, two rounds of 5,000 hang-ups lose no record, and the third is refused. |
| K247 to K264, on 2d6f5e2e | All pass but K261, which [was then fixed](cpu-cost-model.md#admission). K263 has 15.2 s without an admission. |

K28's case and one of K255's gave no measurement at first, and passed on a second run.

## Before release 0.3.0

Real processes at full size. The totals leave out `negative_control`.

| | 0692f96f, 8 cores | efb614e0, 8 cores | efb614e0, 4 or 5 shared cores |
|---|---|---|---|
| Scenarios passed | 26 of 29 | 18 of 20 | 16 of 18 |
| Packets; duplicate, corrupted, cross-call or late | 43,597,046; 0 | 30,318,518; 0 | 27,113,948; 0 |
| Most relays; longest checked gap | 6; 780 ms | 5; 717 ms | 6; 898 ms |
| Worst flow where 98% is required | 98.7% | 97.8% | 98.9% |
| Bad windows, all reported to both callers | 9,220 | 6,119 | 5,554 |
| Requests, all linearizable | 130,615 | 73,179 | 70,766 |
| Message results, all true | 27,369 | 27,466 | 18,486 |

`full_video`, `relay_stalls`, `short`, `negative_control` and the four scenarios of control nodes did not run on efb614e0.

| Failure | State |
|---|---|
| `wrong_clocks`, in all three runs | [K670](bugs/K670-corrected-clocks-stay-contradicted.md). Both runs on efb614e0 were also invalid by `client_timing`. |
| `false_clock_bound` on 0692f96f | The run was invalid, and its check of the status [was wrong](test-review-redesigns.md#a-second-review-for-the-release). It passes with the new check. |
| `negative_control` | K671, since fixed: its false clock made no packet late, because a credit never exceeds half of the round trip. With 430 ms in one direction only, it gives 15,810 late packets, and all ten checks fail as required. |
| `access_beside_tcp_over_tls`, in one of three runs | The known breach, with one flow at 97.8%. |
| `severe_cpu_shortage`, on shared cores | 4% of the calls stayed whole, against 25%. It passed all three runs on 8 cores of its own, one of them on ad5e7d1d. |

400 simulated scenarios on ad5e7d1d combined reordering by up to 9.9 s, duplication, corruption, pauses and restarts, with up to 32 workers. None had a violation, and all ended with all audio on time.

### The cases of known bugs, on ad5e7d1d

Of 212 cases, 193 passed at first, with up to six at a time on four busy cores.

| Cases | Result |
|---|---|
| K74, both of K77, K93, one of K114 | They could not measure, and pass on efb614e0. |
| One of K7, K92 | They failed, and passed one repetition on 0692f96f, as on cb43185. A shortage of CPU is the likely cause, but was not shown. |
| K104 | It failed twice on the busy host, where cb43185 failed too, and passes on efb614e0. |
| Three of K103, K105 to K108, K138 | They fail, as on cb43185 in the earlier check. |
| One of K11, K26, K36 | Not measured, for the reasons of the earlier check. |

## The last check of release 0.3.0

**Upgrade.** `make upgrade-test` passed on 3ddf9e61 (real processes, one run). It takes a mesh of cb43185 that holds 200 calls through the changelog's steps.

**A video call through a crash and a clock step.** Two softphones held a 20 s call on `wovenline up examples/lossy_mesh.toml`, whose trunk loses 15% (3388c448, real, three runs).
`wovenline inject` killed the first caller's primary relay, and 5 s later stepped the wall clocks of the other region by an hour.

| Each direction | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Audio concealed, % | 0.3, 0.2 | 0.3, 0.3 | 0, 0.3 |
| Video frozen, % | 0, 2.5 | 0, 0 | 0, 5.3 |
| Frames a second, of 30 | 30.0, 29.4 | 30.0, 30.1 | 29.9, 29.3 |

Both callers stayed `connected`. `status` named the dead relay, but for the clock it named the one true relay, which the two stepped ones [outvote](bugs/K670-corrected-clocks-stay-contradicted.md).
In a fourth call, on db451a4d, it named the stepped relays, 0.2% of the audio was concealed, and no video froze. The upgrade passed on that commit too.

**All scenarios**, on the code of 7915e42e, with 8 cores each and one run each: 28 of 29 pass. `severe_cpu_shortage` [keeps no call whole](bugs/K701-severe-cpu-shortage-keeps-no-call.md).
The totals leave out `negative_control`.

| Promise | Measured |
|---|---|
| No duplicate, corrupted, cross-call or late packet | 0 of 43,353,295 |
| At most 6 relays | 6 |
| A gap of at most 1 s | 694 ms in the checked spans |
| 98% of audio where it is required | The worst flow has 98.4%. |
| No silent starvation | All 9,533 bad windows were reported. |
| Admissions hold | 131,568 requests, all linearizable |

**The cases of known bugs** ran on several builds up to the code of 7915e42e, on busy cores. 195 passed. K272 failed on 3ddf9e61, with one of 32 flows at 96.9%, and was not run after 6e2cb292; one case of K77 could not measure.
K11, K26, K36, K103, K105 to K108, K138, K263 and K273 did not run.
