# Measurements for release 0.2.0

Most protocol mechanisms were replaced after bedd0f7, so every bundled scenario was played three times: once to find regressions, and then on two
later versions with seeds that nothing had been tuned on. This file has every run of each pass. docs/results.md summarizes the third.

The machines were 8-core AMD EPYC VMs with up to 30% steal. Lateness is the p99 of the emulator and of the load generator; over 10 ms
makes a run invalid. Bounds are in parentheses.

| Machines | Roles |
|---|---|
| 2 or 3 | All `relays+control+callers` |
| 6, for the `cpu_*` scenarios | One `control+callers`, one `callers`, four `relays` |
| Otherwise 6 to 9 | All `relays+attached-callers`; the last three also `control+callers` |

## First pass

Seeds up to 8115 are of a01c6f3, and seeds from 8120 of 9df1f1c.

| Finding | Cause and outcome |
|---|---|
| `mobile_access` delivered 42 to 70% of the shaky callers' video2 in 4 of 5 real runs. | Policed callers moved to their peer's relay, so their unpoliced traffic crossed the capped link and the trunks shed everyone's video. The first guess, a relay short of CPU, was wrong, and so was "only on real processes": the one simulated seed had been lucky, and 3 of the next 4 gave 61 to 64%. Fixed in d925db8. |
| `overload_burst` gave established calls 1.6 to 12.2% bad windows, and 9 to 14.8% on four simulated seeds. | bedd0f7 met the target of 0.1%. The second pass has the final value. |
| `control_regions` shed the audio of its newest calls for 1.5 s on an uncapped link, in 1 of 7 runs. | The ingress logged one stall of 59 ms at about that time. Simulated stalls of 60 ms did not reproduce it, so the cause is not proven. Trunks now shed audio only after a deficit outlasts a stall. |
| `failover` missed three targets on three machines. | The worst flows lost audio at 5.0 s, when no event occurs, and one machine had 19% steal. It met every target on one machine and simulated. |
| Three machines were worse than one for `capacity`, `four_hop_*` and `herding_small`. | Their trunks cross the tunnels, and the emulator ran 49 to 130 ms late at 33 to 70 MB/s per machine. One machine carries all of them but `capacity`, and is too small for `control_faults` and `cpu_*`. The second pass took its machine counts from this. |
| The invalid run of `control_faults` had 12 silently starved flows. | The machine was 94% busy. bedd0f7 also had such flows in invalid runs. Not investigated. |
| `search-faults --first-seed 8100001 --seeds 6000` found no violation, 4 gaps and 6 windows. | Gaps: 8101360, 8101959, 8102370, 8105291. Windows: 8102252, 8102257, 8102687, 8102717, 8103348, 8105070. |

For comparison, seed 8101 was also simulated with bedd0f7. Both versions met every bound of `clean`, `control_regions` and `failover`. Both missed
the recovered video2 of `mobile_access` (80.7% then, 78.2% now) and `wire.max_relay_kbit_s` of `probe_storm` (1,113 then, 1,630 now). One more real run of
`mobile_access`, with seed 8123 on a loaded 32-core machine, served to read the relays' metrics. It was invalid, with 78.2% of shaky video2.

| Scenario | Seed | Mode, machines | Lateness, ms | Audio, % | Bad windows, % | Gap, ms | Violations, failed expectations (**bold**) and missed targets |
|---|---|---|---|---|---|---|---|
| `capacity` | 8101 | Real, 3 | 129.8 / 4.1 **invalid** | 94.987 | 20.983 | 6,708 | **`audio.min_flow_on_time_percent` 60.2** (min 98), **`video2.on_time_percent` 17.1** (min 90), `audio.excess_latency_p50_ms` 15.1 (max 8), `audio.on_time_percent` 95 (min 99.99), `video2.complete_frame_percent` 17 (min 99) |
| `capacity` | 8102 | Real, 1, multiplexed | 24.6 / 10.3 **invalid** | 99.986 | 0.033 | 172 | **`audio.min_flow_on_time_percent` 97.8** (min 98), **`video2.on_time_percent` 27.5** (min 90), `audio.excess_latency_p50_ms` 18.5 (max 8), `audio.on_time_percent` 99.986 (min 99.99), `video2.complete_frame_percent` 27 (min 99) |
| `capacity_fall` | 8101 | Real, 1 | 0.6 / 0.8 | 100 | 0 | 120 |  |
| `clean` | 8101 | Real, 1 | 1.2 / 1.2 | 100 | 0 | 44 | `calls.first_audio_p99_ms` 376 (max 300) |
| `clean` | 8120 | Real, 1 | 1.7 / 1.6 | 100 | 0 | 44 |  |
| `clean` | 8121 | Real, 1 | 5.5 / 4.6 | 100 | 0 | 56 | `audio.excess_latency_p50_ms` 8.5 (max 8) |
| `clean` | 8122 | Real, 1 | 5.3 / 4.3 | 100 | 0 | 65 |  |
| `clean` | 8123 | Real, 1 | 1.4 / 1.4 | 100 | 0 | 46 |  |
| `control_faults` | 8101 | Real, 1 | 166.8 / 64.6 **invalid** | 93.813 | 50.565 | 3,088 | **`violations.silent_starvation` 12**, **`audio.max_gap_ms` 3,088** (max 1,000), **`groups.steady.audio.min_flow_on_time_percent` 76.3** (min 98), `audio.on_time_percent` 93.8 (min 99.99), `calls.refused` 419 (max 0) |
| `control_faults` | 8102 | Real, 3 | 3 / 2.5 | 100 | 0 | 82 |  |
| `control_regions` | 8101 | Real, 1 | 3.7 / 5.9 | 99.686 | 1.576 | 1,461 | **`audio.min_flow_on_time_percent` 72.9** (min 98) |
| `control_regions` | 8102 | Real, 1, multiplexed | 1.8 / 2.1 | 100 | 0 | 47 |  |
| `control_regions` | 8102 | Real, 2 | 5.1 / 4.2 | 100 | 0 | 63 |  |
| `control_regions` | 8110 | Real, 1 | 1 / 1.3 | 100 | 0 | 55 |  |
| `control_regions` | 8111 | Real, 1 | 3.9 / 5.5 | 100 | 0 | 106 |  |
| `control_regions` | 8112 | Real, 1 | 4.3 / 7.2 | 100 | 0 | 122 |  |
| `control_regions` | 8113 | Real, 1 | 4.6 / 6 | 100 | 0 | 101 |  |
| `control_regions` | 8114 | Real, 1, **bedd0f7** | 3.2 / 4.2 | 100 | 0 | 70 |  |
| `control_regions` | 8115 | Real, 1, **bedd0f7** | 5.6 / 7.4 | 100 | 0 | 106 | `calls.admission_p99_ms` 4,292 (max 4,000) |
| `cpu_faults` | 8130 | Real, 1, multiplexed | 7.9 / 10.9 **invalid** | 94.659 | 19.871 | 10,739 | **`windows.after_pause.audio.min_flow_on_time_percent` 83.6** (min 98), **`windows.steal.audio.on_time_percent` 89.4** (min 98), `windows.after_pause.audio.bad_window_percent` 14.1 (max 0.1), `windows.recovered.video1.complete_frame_percent` 86.2 (min 98), `windows.steal.audio.on_time_percent` 89.4 (min 99.5) |
| `cpu_overload` | 8124 | Real, 1, multiplexed | 10.5 / 11.6 **invalid** | 68.643 | 47.361 | 16,443 | **`windows.overloaded.groups.established.audio.whole_call_percent` 7.75** (min 35), `windows.overloaded.groups.established.audio.whole_call_percent` 7.75 (min 50) |
| `cpu_overload` | 8125 | Real, 1, multiplexed | 13.8 / 15.2 **invalid** | 73.092 | 42.361 | 17,127 | **`windows.overloaded.groups.established.audio.whole_call_percent` 28.5** (min 35), `windows.overloaded.groups.established.audio.whole_call_percent` 28.5 (min 50) |
| `cpu_overload` | 8129 | Real, 1, multiplexed | 16.1 / 15.6 **invalid** | 63.348 | 53.31 | 17,409 | **`windows.overloaded.groups.established.audio.whole_call_percent` 0.167** (min 35), **`windows.recovered.groups.established.audio.min_flow_on_time_percent` 93.5** (min 98), `windows.overloaded.groups.established.audio.whole_call_percent` 0.167 (min 50) |
| `deadline` | 8101 | Real, 1 | 1 / 1.2 | 85.619 | 18.854 | 12,559 |  |
| `failover` | 8101 | Real, 3 | 4.7 / 2.2 | 99.963 | 0.714 | 243 | `audio.bad_window_percent` 0.714 (max 0.1), `video0.on_time_percent` 96.4 (min 98), `video1.on_time_percent` 91.5 (min 92) |
| `failover` | 8102 | Real, 1 | 1 / 1.3 | 100 | 0 | 230 |  |
| `failover` | 8101 | Simulated |  | 100 | 0 | 218 |  |
| `first_call` | 8101 | Real, 1 | 1.4 / 1.6 | 99.991 | 0 | 258 |  |
| `four_hop_bursts` | 8101 | Real, 3 | 97.3 / 3.1 **invalid** | 97.105 | 32.318 | 690 | **`audio.on_time_percent` 97.1** (min 98), **`video0.on_time_percent` 65.2** (min 85), **`windows.lossy.video2.on_time_percent` 17.4** (min 85), `audio.on_time_percent` 97.1 (min 99.7), `windows.lossy.video2.on_time_percent` 17.4 (min 97), `windows.lossy.wire.bytes_per_payload_byte` 2.33 (max 1.7) |
| `four_hop_bursts` | 8102 | Real, 1, multiplexed | 11.3 / 2.7 **invalid** | 99.995 | 0 | 161 |  |
| `four_hop_loss` | 8101 | Real, 3 | 98.6 / 2.6 **invalid** | 98.751 | 21 | 422 | **`audio.min_flow_on_time_percent` 96.6** (min 98), **`video0.on_time_percent` 68.8** (min 90), **`windows.lossy.video2.on_time_percent` 1.61** (min 90), **`windows.lossy.wire.bytes_per_payload_byte` 2.28** (max 1.8), `audio.bad_window_percent` 21 (max 0.1), `audio.on_time_percent` 98.8 (min 99.95), `windows.lossy.audio.excess_latency_p99_ms` 170 (max 100), `windows.lossy.video2.complete_frame_percent` 1.23 (min 98), `windows.lossy.video2.on_time_percent` 1.61 (min 99.5), `windows.lossy.wire.bytes_per_payload_byte` 2.28 (max 1.45) |
| `four_hop_loss` | 8102 | Real, 1 | 4.2 / 3.1 | 100 | 0 | 121 |  |
| `four_hop_loss` | 8102 | Simulated |  | 99.999 | 0 | 103 |  |
| `four_hop_single_call` | 8101 | Real, 1 | 1 / 0.7 | 100 | 0 | 87 |  |
| `herding` | 8101 | Simulated |  | 100 | 0 | 212 |  |
| `herding_cut` | 8130 | Simulated |  | 99.928 | 0.024 | 277 | `wire.max_queue_drop_percent` 41.2 (max 30), `wire.max_relay_kbit_s` 98,683 (max 70,000) |
| `herding_small` | 8101 | Real, 3 | 49.2 / 4 **invalid** | 99.909 | 1.582 | 417 | **`routing.max_moves` 14** (max 8), **`windows.settled.video0.on_time_percent` 66.7** (min 80), `audio.bad_window_percent` 1.58 (max 0.1), `groups.bystander.video0.complete_frame_percent` 80.9 (min 97), `routing.max_moves` 14 (max 4), `routing.moves_per_flow` 5.33 (max 2.3), `windows.moving.wire.max_queue_drop_percent` 22.2 (max 5), `windows.settled.routing.moves_per_flow` 1.42 (max 0.05), `windows.settled.video0.complete_frame_percent` 66.7 (min 97) |
| `herding_small` | 8102 | Real, 1, multiplexed | 6.5 / 8 | 100 | 0 | 237 |  |
| `herding_small` | 8101 | Simulated |  | 100 | 0 | 212 |  |
| `hop_limit` | 8101 | Real, 1 | 0.7 / 0.4 | 66.667 | 33.333 | 8,500 |  |
| `mobile_access` | 8101 | Real, 1 | 1 / 0.7 | 69.834 | 14.509 | 508 | `groups.shaky.video2.on_time_percent` 60.4 (min 90), `windows.recovered.groups.shrinking.video2.complete_frame_percent` 50 (min 90) |
| `mobile_access` | 8120 | Real, 1 | 1.5 / 1.1 | 69.913 | 14.598 | 403 | `groups.shaky.video2.on_time_percent` 69.8 (min 90), `windows.recovered.groups.shrinking.video2.complete_frame_percent` 54.1 (min 90) |
| `mobile_access` | 8121 | Real, 1 | 4.1 / 3.1 | 69.792 | 14.598 | 410 | `windows.recovered.groups.shrinking.video2.complete_frame_percent` 75.4 (min 90) |
| `mobile_access` | 8122 | Real, 1 | 3.1 / 2.7 | 69.923 | 14.509 | 369 | `groups.shaky.video2.on_time_percent` 69.8 (min 90), `windows.recovered.groups.shrinking.video2.complete_frame_percent` 46.2 (min 90) |
| `mobile_access` | 8123 | Real, 1 | 2.1 / 1.6 | 70.05 | 14.598 | 381 | `groups.shaky.video2.on_time_percent` 41.9 (min 90), `windows.recovered.groups.shrinking.video2.complete_frame_percent` 26.7 (min 90) |
| `overload` | 8101 | Real, 1 | 0.5 / 0.3 | 100 | 0 | 60 |  |
| `overload_burst` | 8101 | Real, 1 | 1.3 / 1.6 | 31.385 | 69.865 | 22,492 | `groups.established.audio.bad_window_percent` 1.6 (max 0.1) |
| `overload_burst` | 8124 | Real, 1 | 2.3 / 2.5 | 32.259 | 72.892 | 22,494 | `groups.established.audio.bad_window_percent` 12.2 (max 0.1) |
| `overload_burst` | 8125 | Real, 1 | 5.6 / 6.9 | 32.861 | 70.784 | 22,481 | `groups.established.audio.bad_window_percent` 6.2 (max 0.1) |
| `overload_burst` | 8129 | Real, 1 | 1.6 / 2.1 | 32.631 | 70.757 | 22,493 | `groups.established.audio.bad_window_percent` 6.8 (max 0.1) |
| `probe_storm` | 8101 | Real, 8 | 7.4 / 1.7 | 99.879 | 0 | 124 | `wire.max_relay_kbit_s` 1,086 (max 1,000) |
| `probe_storm` | 8101 | Simulated |  | 99.924 | 0 | 151 | `wire.max_relay_kbit_s` 1,630 (max 1,000) |
| `probe_storm_1000` | 8101 | Simulated |  | 99.864 | 0 | 172 |  |
| `probe_storm_uneven` | 8101 | Real, 8 | 7.4 / 0.7 | 99.939 | 0 | 112 |  |
| `probe_storm_uneven` | 8101 | Simulated |  | 99.97 | 0 | 124 |  |
| `region_loss` | 8101 | Real, 1 | 1.2 / 1.2 | 99.997 | 0 | 274 |  |
| `world` | 8101 | Real, 6 | 5.5 / 2.2 | 99.995 | 0.066 | 329 | `calls.false_degraded` 1 (max 0) |
| `world_320` | 8101 | Simulated |  | 99.999 | 0.006 | 281 |  |
| `world_brownouts` | 8130 | Simulated |  | 99.988 | 0.158 | 458 | `audio.bad_window_percent` 0.158 (max 0.1) |
| `world_mobile` | 8101 | Real, 9 | 4.4 / 1 | 99.976 | 0.315 | 604 | `audio.bad_window_percent` 0.315 (max 0.1), `audio.max_gap_ms` 604 (max 400) |

## Second pass

All of 19daab5. The seeds and machine counts were fixed beforehand, and no run was repeated. `herding_small` used `--multiplex-callers`.

| Scenario | Seed | Mode, machines | Lateness, ms | Audio, % | Bad windows, % | Gap, ms | Violations, failed expectations (**bold**) and missed targets |
|---|---|---|---|---|---|---|---|
| `capacity` | 9201 | Simulated |  | 100 | 0 | 81 |  |
| `capacity` | 9202 | Simulated |  | 100 | 0 | 81 |  |
| `capacity` | 9203 | Simulated |  | 100 | 0 | 81 |  |
| `capacity_fall` | 9201 | Real, 1 | 2 / 2.1 | 100 | 0 | 100 |  |
| `capacity_fall` | 9202 | Real, 1 | 0.8 / 1 | 100 | 0 | 164 |  |
| `capacity_fall` | 9203 | Real, 1 | 1.2 / 1.3 | 100 | 0 | 112 |  |
| `clean` | 9201 | Real, 1 | 2.8 / 2.5 | 100 | 0 | 48 |  |
| `clean` | 9202 | Real, 1 | 11.8 / 7.9 **invalid** | 100 | 0 | 83 | `audio.excess_latency_p50_ms` 10.2 (max 8), `audio.excess_latency_p99_ms` 33.2 (max 25) |
| `clean` | 9203 | Real, 1 | 2.4 / 2.2 | 100 | 0 | 50 |  |
| `control_faults` | 9201 | Real, 3 | 5.6 / 4.2 | 100 | 0 | 84 |  |
| `control_faults` | 9202 | Real, 3 | 2.6 / 2.3 | 100 | 0 | 68 |  |
| `control_faults` | 9203 | Real, 3 | 4.6 / 3.6 | 100 | 0 | 101 |  |
| `control_regions` | 9201 | Real, 2 | 3.5 / 3 | 100 | 0 | 57 |  |
| `control_regions` | 9202 | Real, 2 | 3 / 2.6 | 100 | 0 | 60 |  |
| `control_regions` | 9203 | Real, 2 | 1.2 / 1.2 | 100 | 0 | 84 |  |
| `cpu_faults` | 9201 | Real, 6 | 3.5 / 4.2 | 98.156 | 9.091 | 1,539 |  |
| `cpu_faults` | 9202 | Real, 6 | 3.8 / 5.3 | 98.268 | 9.091 | 1,473 |  |
| `cpu_faults` | 9203 | Real, 6 | 4.3 / 3.5 | 98.13 | 10.676 | 1,450 |  |
| `cpu_faults` | 9201 | Simulated |  | 98.557 | 9.091 | 1,162 |  |
| `cpu_faults` | 9202 | Simulated |  | 98.562 | 9.091 | 1,188 |  |
| `cpu_faults` | 9203 | Simulated |  | 98.563 | 9.091 | 1,170 |  |
| `cpu_overload` | 9201 | Real, 6 | 3.1 / 7.1 | 67.987 | 51.189 | 16,979 | **`windows.overloaded.groups.established.audio.whole_call_percent` 0** (min 35), `windows.overloaded.groups.established.audio.whole_call_percent` 0 (min 50) |
| `cpu_overload` | 9202 | Real, 6 | 2.6 / 6.9 | 73.482 | 44.438 | 17,379 | **`windows.overloaded.groups.established.audio.whole_call_percent` 17.1** (min 35), `windows.overloaded.groups.established.audio.whole_call_percent` 17.1 (min 50) |
| `cpu_overload` | 9203 | Real, 6 | 2.7 / 5.7 | 75.997 | 38.953 | 16,505 | `windows.overloaded.groups.established.audio.whole_call_percent` 35.9 (min 50) |
| `cpu_overload` | 9201 | Simulated |  | 87.068 | 21.195 | 16,486 |  |
| `cpu_overload` | 9202 | Simulated |  | 86.625 | 21.787 | 16,654 |  |
| `cpu_overload` | 9203 | Simulated |  | 87.404 | 20.556 | 16,864 |  |
| `deadline` | 9201 | Real, 1 | 0.7 / 0.9 | 85.651 | 18.75 | 12,536 |  |
| `deadline` | 9202 | Real, 1 | 1.2 / 1.2 | 85.649 | 18.75 | 12,596 |  |
| `deadline` | 9203 | Real, 1 | 1 / 1.3 | 85.586 | 18.75 | 12,653 |  |
| `failover` | 9201 | Real, 1 | 3.4 / 4.6 | 100 | 0 | 245 |  |
| `failover` | 9202 | Real, 1 | 2.8 / 3.9 | 100 | 0 | 240 |  |
| `failover` | 9203 | Real, 1 | 2.1 / 2.7 | 100 | 0 | 251 |  |
| `first_call` | 9201 | Real, 1 | 1.3 / 1.5 | 100 | 0 | 230 |  |
| `first_call` | 9202 | Real, 1 | 0.5 / 0.8 | 100 | 0 | 234 |  |
| `first_call` | 9203 | Real, 1 | 0.7 / 1 | 99.998 | 0 | 232 |  |
| `four_hop_bursts` | 9201 | Real, 1 | 2.7 / 1.6 | 99.998 | 0 | 180 |  |
| `four_hop_bursts` | 9202 | Real, 1 | 12.1 / 2 **invalid** | 99.971 | 0 | 191 | `windows.lossy.video2.on_time_percent` 94.1 (min 97) |
| `four_hop_bursts` | 9203 | Real, 1 | 5.3 / 3.1 | 99.976 | 0 | 190 |  |
| `four_hop_loss` | 9201 | Real, 1 | 1.7 / 1.7 | 100 | 0 | 108 |  |
| `four_hop_loss` | 9202 | Real, 1 | 3 / 2.9 | 99.999 | 0 | 105 |  |
| `four_hop_loss` | 9203 | Real, 1 | 2.2 / 2.3 | 100 | 0 | 120 |  |
| `four_hop_single_call` | 9201 | Real, 1 | 1.3 / 0.9 | 100 | 0 | 93 |  |
| `four_hop_single_call` | 9202 | Real, 1 | 0.5 / 0.4 | 100 | 0 | 88 |  |
| `four_hop_single_call` | 9203 | Real, 1 | 0.5 / 0.4 | 100 | 0 | 102 |  |
| `herding` | 9201 | Simulated |  | 100 | 0 | 212 |  |
| `herding` | 9202 | Simulated |  | 100 | 0 | 213 |  |
| `herding` | 9203 | Simulated |  | 100 | 0 | 212 |  |
| `herding_cut` | 9201 | Simulated |  | 99.925 | 0.061 | 276 | `wire.max_queue_drop_percent` 45.7 (max 30) |
| `herding_cut` | 9202 | Simulated |  | 99.923 | 0.04 | 255 | `wire.max_queue_drop_percent` 41.7 (max 30), `wire.max_relay_kbit_s` 73,328 (max 70,000) |
| `herding_cut` | 9203 | Simulated |  | 99.922 | 0.155 | 266 | `wire.max_queue_drop_percent` 42.8 (max 30), `wire.max_relay_kbit_s` 77,438 (max 70,000) |
| `herding_small` | 9201 | Real, 1 | 3.2 / 3.5 | 100 | 0 | 225 |  |
| `herding_small` | 9202 | Real, 1 | 3.4 / 4.3 | 100 | 0 | 220 |  |
| `herding_small` | 9203 | Real, 1 | 2.5 / 2.6 | 100 | 0 | 222 |  |
| `hop_limit` | 9201 | Real, 1 | 1.5 / 0.7 | 66.667 | 33.333 | 8,500 |  |
| `hop_limit` | 9202 | Real, 1 | 2.5 / 1.3 | 66.667 | 33.333 | 8,500 |  |
| `hop_limit` | 9203 | Real, 1 | 2.1 / 0.9 | 66.667 | 33.333 | 8,499 |  |
| `mobile_access` | 9201 | Real, 1 | 2.3 / 2 | 69.689 | 14.509 | 479 |  |
| `mobile_access` | 9202 | Real, 1 | 3.7 / 2.7 | 69.685 | 14.821 | 473 |  |
| `mobile_access` | 9203 | Real, 1 | 2.7 / 2.2 | 69.689 | 14.688 | 378 |  |
| `overload` | 9201 | Real, 1 | 0.6 / 0.4 | 100 | 0 | 47 |  |
| `overload` | 9202 | Real, 1 | 0.8 / 0.6 | 100 | 0 | 44 |  |
| `overload` | 9203 | Real, 1 | 1.8 / 1.2 | 100 | 0 | 53 |  |
| `overload_burst` | 9201 | Real, 1 | 0.8 / 1.1 | 33.803 | 68.378 | 22,493 |  |
| `overload_burst` | 9202 | Real, 1 | 1.5 / 2.1 | 32.644 | 69.243 | 22,487 |  |
| `overload_burst` | 9203 | Real, 1 | 2.2 / 2.5 | 33.404 | 67.973 | 22,488 |  |
| `probe_storm` | 9201 | Real, 8 | 7.2 / 0.6 | 99.681 | 5 | 155 | `wire.max_relay_kbit_s` 1,026 (max 1,000) |
| `probe_storm` | 9202 | Real, 8 | 9.1 / 2 | 99.879 | 5 | 123 | `wire.max_relay_kbit_s` 1,028 (max 1,000) |
| `probe_storm` | 9203 | Real, 8 | 6.1 / 0.7 | 99.939 | 0 | 124 |  |
| `probe_storm_1000` | 9201 | Simulated |  | 99.758 | 5 | 182 |  |
| `probe_storm_1000` | 9202 | Simulated |  | 99.788 | 5 | 146 |  |
| `probe_storm_1000` | 9203 | Simulated |  | 99.939 | 0 | 95 |  |
| `probe_storm_uneven` | 9201 | Real, 8 | 8 / 1.4 | 99.909 | 0 | 123 |  |
| `probe_storm_uneven` | 9202 | Real, 8 | 6.7 / 1.2 | 99.818 | 5 | 152 |  |
| `probe_storm_uneven` | 9203 | Real, 8 | 6.9 / 1.6 | 99.833 | 0 | 97 |  |
| `region_loss` | 9201 | Real, 1 | 0.7 / 0.9 | 100 | 0 | 246 |  |
| `region_loss` | 9202 | Real, 1 | 1.5 / 1.6 | 99.999 | 0 | 259 |  |
| `region_loss` | 9203 | Real, 1 | 1.6 / 1.6 | 100 | 0 | 247 |  |
| `world` | 9201 | Real, 8 | 7.7 / 3 | 99.99 | 0.177 | 282 | `audio.bad_window_percent` 0.177 (max 0.1) |
| `world` | 9202 | Real, 8 | 5.6 / 1.9 | 99.998 | 0 | 259 |  |
| `world` | 9203 | Real, 8 | 7.3 / 3.4 | 99.998 | 0 | 261 |  |
| `world_320` | 9201 | Simulated |  | 99.999 | 0.001 | 268 |  |
| `world_320` | 9202 | Simulated |  | 99.999 | 0.001 | 396 |  |
| `world_320` | 9203 | Simulated |  | 99.999 | 0 | 294 |  |
| `world_brownouts` | 9201 | Simulated |  | 99.987 | 0.146 | 555 | `audio.bad_window_percent` 0.146 (max 0.1) |
| `world_brownouts` | 9202 | Simulated |  | 99.991 | 0.078 | 551 |  |
| `world_brownouts` | 9203 | Simulated |  | 99.991 | 0.076 | 400 |  |
| `world_mobile` | 9201 | Real, 8 | 5.3 / 1.8 | 99.992 | 0.05 | 304 | `routing.moves_per_flow` 1.26 (max 1) |
| `world_mobile` | 9202 | Real, 8 | 6.8 / 3.3 | 99.99 | 0.02 | 308 | `routing.moves_per_flow` 1.29 (max 1) |
| `world_mobile` | 9203 | Real, 8 | 5.7 / 1.9 | 99.99 | 0.03 | 365 | `routing.moves_per_flow` 1.14 (max 1) |

### bedd0f7 on the same seeds

These ran on the same machines and roles about 20 minutes later, not alternately.

| Scenario | Seed | Mode, machines | Lateness, ms | Audio, % | Bad windows, % | Gap, ms | Violations, failed expectations (**bold**) and missed targets |
|---|---|---|---|---|---|---|---|
| `world` | 9201 | Real, 8 | 5.5 / 4.4 | 99.937 | 0.62 | 864 | `audio.bad_window_percent` 0.62 (max 0.1), `audio.on_time_percent` 99.937 (min 99.95), `calls.false_degraded` 1 (max 0) |
| `world_mobile` | 9201 | Real, 8 | 4.4 / 3.4 | 90.247 | 12.381 | 16,300 | **`audio.bad_window_percent` 12.4** (max 0.5), **`audio.max_gap_ms` 16,300** (max 1,000), **`audio.p1_flow_on_time_percent` 9.94** (min 98), `audio.bad_window_percent` 12.4 (max 0.1), `audio.max_gap_ms` 16,300 (max 400), `audio.min_flow_on_time_percent` 4.7 (min 98), `routing.moves_per_flow` 1.45 (max 1) |
| `world_mobile` | 9202 | Real, 8 | 4.4 / 4.7 | 90.459 | 12.17 | 31,435 | **`audio.bad_window_percent` 12.2** (max 0.5), **`audio.max_gap_ms` 31,435** (max 1,000), **`audio.p1_flow_on_time_percent` 9.03** (min 98), `audio.bad_window_percent` 12.2 (max 0.1), `audio.max_gap_ms` 31,435 (max 400), `audio.min_flow_on_time_percent` 3.11 (min 98), `routing.moves_per_flow` 1.21 (max 1) |
| `world_mobile` | 9203 | Real, 8 | 4.7 / 3.2 | 89.766 | 12.957 | 38,628 | **`audio.bad_window_percent` 13** (max 0.5), **`audio.max_gap_ms` 38,628** (max 1,000), **`audio.p1_flow_on_time_percent` 8.41** (min 98), `audio.bad_window_percent` 13 (max 0.1), `audio.max_gap_ms` 38,628 (max 400), `audio.min_flow_on_time_percent` 1.68 (min 98), `routing.moves_per_flow` 1.35 (max 1) |

### Scorecard

Simulated, seeds 730001 to 730200. `herd` was played in several ranges of seeds, whose results were merged. 19daab5:

| Family | Level | Breaches | Worst flow, % | Bad windows, % | Settled bad windows, % | Missed at onset, ms | Fitting video, % | Recovered video, % | Wire | TCP share, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `thin_access` | required | 2 of 200 | 94.3 (seed 730156) | 0.39 | 0.43 | 0.49 | 99.11 | 99.16 | - | - |
| `access_fall` | missed | 6 of 200 | 98.9 (seed 730160) | 3.56 | 0.01 | 87.30 | 99.15 | 99.81 | - | - |
| `trunk_fall` | missed | 2 of 200 | 80.0 (seed 730160) | 1.24 | 0.50 | 37.04 | 99.44 | 100.00 | - | - |
| `lossy_path` | goal | 0 of 200 | 99.5 (seed 730061) | 0.00 | 0.00 | 0.21 | 99.79 | 99.94 | 1.46 | - |
| `mobile_failover` | required | 1 of 200 | 94.3 (seed 730132) | 0.42 | 0.00 | 6.61 | 99.72 | 99.69 | - | - |
| `herd` | goal | 0 of 200 | 98.9 (seed 730081) | 0.06 | 0.00 | 2.91 | 99.97 | 97.04 | - | - |
| `packet_queue` | missed | 2 of 200 | 69.1 (seed 730186) | 3.96 | 0.22 | 76.99 | 99.62 | 99.86 | - | - |
| `competing_flows` | required | 1 of 200 | 97.4 (seed 730130) | 0.11 | 0.08 | 5.28 | 94.66 | 99.95 | - | 99.14 |
| `cellular` | required | 0 of 200 | 98.1 (seed 730139) | 0.05 | 0.07 | 0.13 | 94.92 | 95.28 | - | - |

bedd0f7, which cannot play the other three families:

| Family | Level | Breaches | Worst flow, % | Bad windows, % | Settled bad windows, % | Missed at onset, ms | Fitting video, % | Recovered video, % | Wire | TCP share, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `thin_access` | missed | 34 of 200 | 0.1 (seed 730032) | 7.76 | 7.40 | 77.80 | 94.47 | 95.61 | - | - |
| `access_fall` | missed | 40 of 200 | 4.2 (seed 730037) | 7.78 | 6.10 | 172.84 | 97.38 | 97.66 | - | - |
| `trunk_fall` | missed | 5 of 200 | 2.1 (seed 730160) | 1.58 | 1.53 | 40.71 | 97.67 | 99.64 | - | - |
| `lossy_path` | goal | 0 of 200 | 99.6 (seed 730061) | 0.00 | 0.00 | 0.12 | 99.80 | 99.96 | 1.46 | - |
| `mobile_failover` | missed | 21 of 200 | 9.8 (seed 730092) | 4.42 | 2.47 | 47.81 | 96.53 | 96.89 | - | - |
| `herd` | missed | 24 of 200 | 82.8 (seed 730039) | 1.82 | 1.09 | 23.75 | 99.79 | 97.22 | - | - |

### Random-fault search

Simulated, 10,000 seeds from 9200001, and 10,000 with `--clock-faults` from 9300001. Each seed has its longest gap or its worst window.

- Default, gaps: 9200291 (1.2 s), 9200677 (1.1 s), 9201682 (1.1 s), 9204514 (2.2 s), 9206092 (2.0 s), 9207528 (1.2 s), 9209549 (1.1 s).
- Default, windows: 9201927 (95.6%), 9207274 (96.0%), 9208226 (96.8%), 9209001 (92.8%).
- `--clock-faults`, gaps: 9300082 (2.4 s), 9300338 (7.2 s), 9300454 (1.1 s), 9300592 (6.4 s), 9300622 (2.2 s), 9300749 (5.7 s), 9301094 (1.5 s), 9301217 (6.8 s), 9301571 (4.2 s), 9301948 (1.0 s), 9302646 (3.4 s), 9302701 (3.3 s), 9302743 (5.1 s), 9302783 (3.5 s), 9302943 (1.3 s), 9303222 (1.3 s), 9303374 (1.2 s), 9303759 (10.1 s), 9303866 (9.9 s), 9304084 (1.1 s), 9304630 (1.2 s), 9304856 (1.6 s), 9305501 (7.8 s), 9305507 (2.3 s), 9305875 (1.2 s), 9305932 (3.9 s), 9306105 (1.2 s), 9306171 (3.8 s), 9306289 (1.4 s), 9306390 (2.2 s), 9306551 (3.1 s), 9306863 (2.1 s), 9306946 (1.4 s), 9307007 (11.7 s), 9307042 (4.9 s), 9307096 (2.2 s), 9307182 (4.3 s), 9307359 (2.4 s), 9307363 (2.1 s), 9307427 (1.3 s), 9307493 (7.3 s), 9307541 (1.2 s), 9307673 (5.6 s), 9307771 (3.5 s), 9308134 (1.4 s), 9308180 (7.8 s), 9308463 (2.0 s), 9308652 (1.2 s), 9308989 (1.0 s), 9309240 (3.5 s), 9309328 (4.6 s), 9309389 (1.3 s), 9309529 (3.8 s), 9309618 (8.9 s), 9309713 (1.2 s).
- `--clock-faults`, windows: 9300338 (0.0%), 9300592 (0.0%), 9300928 (95.6%), 9302603 (92.8%), 9302701 (45.2%), 9303759 (0.0%), 9305178 (97.6%), 9305501 (0.0%), 9307007 (0.0%), 9308180 (0.0%), 9309389 (0.0%), 9309618 (0.0%).

Seed 9304227 has one `silent_starvation`. The call is admitted at 5.0 s, just after the receiver's region has restarted behind links of 407 ms. Its flow
counts from 6.01 s, the receiver connects at 6.11 s, and the 7 packets from 6.02 to 6.14 s are missed without a degraded status. It is not fixed in 19daab5.

A search shortly before that commit, with `--first-seed 7100001 --seeds 10080`, had no violation, four gaps of 1.3 to 2.6 s and four windows of 94.8 to 97.6%.

## Third pass

The seeds and machine counts were fixed beforehand. The `cpu_*` scenarios ran on two machines with every role, and they and `herding_small` used
`--multiplex-callers`. For lack of machine time, the probe storms were only simulated, `world_320` has one seed, and `herding` was not played.

Three changes landed during the pass: 00a9f9f (the order of a peer's reports), 47cee79 (an ingress searches its backups first) and f7fbba9
(audio copies on narrow links). Only the runs under "Later builds" and the scorecard of 6adcf16 include any of them.

| Finding | Cause and outcome |
|---|---|
| `extra/herding_cut_320` had 21.5% bad windows. | Detour searches used up the search budget, and the flows took one backup. Fixed in 47cee79: 0.011% on the same seed. In `herding_cut` that commit raises the settled queue drops: 20.6 to 30.3%, against 3.7 to 10.3% before. |
| Real `herding_small` failed in two of three runs, one of them valid. The second pass had no bad window. | The machines were 73 to 81% busy with 2 to 3% steal, and the worst flow of each failed run reported `congestion`. Simulated seeds 9301 and 9302 pass with no bad window. On an idle machine of 32 cores, without multiplexing, 6adcf16 was valid on seeds 9401 to 9403, with no bad window, gaps of 208 to 226 ms and every target met. That does not explain the failure. |
| `world_mobile` had 0.12 to 0.13% bad windows on 8 machines, against 0.02 to 0.05% in the second pass. | Two runs were invalid, so three further seeds were played on 10 machines: 0.07 to 0.13%. On 8 machines the longest gap of each run is a `weak_signal` call in Canada Central when that region is killed. |
| `four_hop_loss` and `four_hop_bursts` miss their targets for video2 under loss, which the valid runs of the second pass met. | Bisected in simulation to 24680e6, whose byte window holds the upper layers and so probably uses the slack that their repair needs: video2 of a shortened `four_hop_bursts` falls from 99.7 to 98.4%. Exempting packets with little slack was not tried. The fitting video of `lossy_path` also fell, from 99.8 to 99.0% on other seeds. |
| The recovered video of `herd` is 88.8%, against 97.0% on the seeds of the second pass. | Not investigated. |

### f4ba619

| Scenario | Seed | Mode, machines | Lateness, ms | Audio, % | Bad windows, % | Gap, ms | Violations, failed expectations (**bold**) and missed targets |
|---|---|---|---|---|---|---|---|
| `capacity` | 9401 | Simulated |  | 100 | 0 | 81 |  |
| `capacity` | 9402 | Simulated |  | 100 | 0 | 81 |  |
| `capacity` | 9403 | Simulated |  | 100 | 0 | 81 |  |
| `capacity_fall` | 9401 | Real, 1 | 2.5 / 2.7 | 99.999 | 0 | 113 |  |
| `capacity_fall` | 9402 | Real, 1 | 2.2 / 2.5 | 100 | 0 | 123 |  |
| `capacity_fall` | 9403 | Real, 1 | 3 / 3.5 | 100 | 0 | 124 |  |
| `clean` | 9401 | Real, 1 | 18.3 / 13.8 **invalid** | 100 | 0 | 111 | `audio.excess_latency_p50_ms` 10.1 (max 8), `audio.excess_latency_p99_ms` 43.9 (max 25) |
| `clean` | 9402 | Real, 1 | 20.1 / 14.2 **invalid** | 100 | 0 | 101 | `audio.excess_latency_p50_ms` 13.1 (max 8), `audio.excess_latency_p99_ms` 49.7 (max 25) |
| `clean` | 9403 | Real, 1 | 6.4 / 4.9 | 100 | 0 | 77 |  |
| `control_faults` | 9401 | Real, 3 | 3.4 / 2.7 | 100 | 0 | 66 |  |
| `control_faults` | 9402 | Real, 3 | 3.7 / 3.2 | 100 | 0 | 70 |  |
| `control_faults` | 9403 | Real, 3 | 3 / 2.5 | 100 | 0 | 64 |  |
| `control_regions` | 9401 | Real, 2 | 2.2 / 1.8 | 100 | 0 | 70 |  |
| `control_regions` | 9402 | Real, 2 | 7.3 / 4.9 | 100 | 0 | 143 |  |
| `control_regions` | 9403 | Real, 2 | 3.1 / 2.4 | 100 | 0 | 50 |  |
| `cpu_faults` | 9401 | Real, 2 | 4.5 / 2.5 | 98.132 | 9.097 | 1,566 |  |
| `cpu_faults` | 9402 | Real, 2 | 4.3 / 1.6 | 98.054 | 9.097 | 1,632 |  |
| `cpu_faults` | 9403 | Real, 2 | 9.9 / 3.3 | 97.972 | 9.091 | 1,780 |  |
| `cpu_faults` | 9401 | Simulated |  | 98.365 | 9.091 | 1,335 |  |
| `cpu_faults` | 9402 | Simulated |  | 98.363 | 9.091 | 1,335 |  |
| `cpu_faults` | 9403 | Simulated |  | 98.39 | 9.091 | 1,319 |  |
| `cpu_overload` | 9401 | Real, 2 | 1.7 / 1.7 | 91.847 | 21.083 | 15,565 |  |
| `cpu_overload` | 9402 | Real, 2 | 2.3 / 2.4 | 89.794 | 25.515 | 16,066 |  |
| `cpu_overload` | 9403 | Real, 2 | 4.7 / 5.2 | 91.859 | 17.793 | 15,417 |  |
| `cpu_overload` | 9401 | Simulated |  | 99.82 | 0.994 | 1,833 |  |
| `cpu_overload` | 9402 | Simulated |  | 99.383 | 2.426 | 2,803 |  |
| `cpu_overload` | 9403 | Simulated |  | 99.765 | 0.757 | 3,921 |  |
| `deadline` | 9401 | Real, 1 | 1.7 / 1.7 | 86.045 | 19.062 | 12,268 |  |
| `deadline` | 9402 | Real, 1 | 2.2 / 2.2 | 86.046 | 18.854 | 12,276 |  |
| `deadline` | 9403 | Real, 1 | 1.5 / 1.7 | 86.04 | 19.062 | 12,275 |  |
| `extra/herding_cut_320` | 9401 | Simulated |  | 99.23 | 21.462 | 275 | **`audio.bad_window_percent` 21.5** (max 1.5), `audio.bad_window_percent` 21.5 (max 0.2), `wire.max_relay_kbit_s` 332,202 (max 262,500) |
| `failover` | 9401 | Real, 1 | 5.2 / 5.8 | 100 | 0 | 257 |  |
| `failover` | 9402 | Real, 1 | 3.5 / 4.2 | 100 | 0 | 242 |  |
| `failover` | 9403 | Real, 1 | 11.2 / 11.7 **invalid** | 99.966 | 0.661 | 431 | `audio.bad_window_percent` 0.661 (max 0.1), `audio.max_gap_ms` 431 (max 300), `video0.on_time_percent` 97.9 (min 98) |
| `first_call` | 9401 | Real, 1 | 2.9 / 3.4 | 100 | 0 | 234 |  |
| `first_call` | 9402 | Real, 1 | 1.3 / 1.6 | 100 | 0 | 238 |  |
| `first_call` | 9403 | Real, 1 | 1.4 / 1.6 | 100 | 0 | 231 |  |
| `four_hop_bursts` | 9401 | Real, 1 | 21.6 / 9.7 **invalid** | 99.868 | 0 | 188 | `windows.lossy.video2.on_time_percent` 85.7 (min 97), `windows.lossy.wire.bytes_per_payload_byte` 1.99 (max 1.7) |
| `four_hop_bursts` | 9402 | Real, 1 | 3.4 / 2.3 | 99.991 | 0 | 153 | `windows.lossy.video2.on_time_percent` 94.8 (min 97) |
| `four_hop_bursts` | 9403 | Real, 1 | 13.8 / 7.1 **invalid** | 99.964 | 0 | 182 | `windows.lossy.video2.on_time_percent` 91.3 (min 97), `windows.lossy.wire.bytes_per_payload_byte` 1.85 (max 1.7) |
| `four_hop_loss` | 9401 | Real, 1 | 4.4 / 3.2 | 99.999 | 0 | 128 | `windows.lossy.video2.complete_frame_percent` 97.4 (min 98), `windows.lossy.video2.on_time_percent` 98.9 (min 99.5) |
| `four_hop_loss` | 9402 | Real, 1 | 3.2 / 2.9 | 99.999 | 0 | 126 | `windows.lossy.video2.complete_frame_percent` 97.5 (min 98), `windows.lossy.video2.on_time_percent` 99 (min 99.5) |
| `four_hop_loss` | 9403 | Real, 1 | 1.8 / 1.9 | 99.999 | 0 | 124 | `windows.lossy.video2.complete_frame_percent` 97.5 (min 98), `windows.lossy.video2.on_time_percent` 99 (min 99.5) |
| `four_hop_single_call` | 9401 | Real, 1 | 1.8 / 1.2 | 100 | 0 | 92 |  |
| `four_hop_single_call` | 9402 | Real, 1 | 0.7 / 0.5 | 100 | 0 | 79 |  |
| `four_hop_single_call` | 9403 | Real, 1 | 0.5 / 0.4 | 100 | 0 | 81 |  |
| `herding_cut` | 9401 | Simulated |  | 99.927 | 0 | 282 | `windows.settled.wire.max_queue_drop_percent` 10.3 (max 10), `wire.max_relay_kbit_s` 70,234 (max 70,000) |
| `herding_cut` | 9402 | Simulated |  | 99.925 | 0 | 282 | `wire.max_queue_drop_percent` 31.4 (max 30), `wire.max_relay_kbit_s` 71,510 (max 70,000) |
| `herding_cut` | 9403 | Simulated |  | 99.925 | 0 | 261 | `wire.max_queue_drop_percent` 33.9 (max 30), `wire.max_relay_kbit_s` 79,142 (max 70,000) |
| `herding_small` | 9401 | Real, 1 | 7.3 / 8 | 99.336 | 7.852 | 1,548 | **`audio.bad_window_percent` 7.85** (max 2), **`audio.max_gap_ms` 1,548** (max 1,000), **`groups.bystander.audio.min_flow_on_time_percent` 94** (min 98), **`windows.settled.video0.on_time_percent` 69.6** (min 80), `audio.bad_window_percent` 7.85 (max 0.1), `audio.on_time_percent` 99.336 (min 99.9), `groups.bystander.video0.complete_frame_percent` 83.7 (min 97), `routing.max_moves` 6 (max 4), `windows.moving.wire.max_queue_drop_percent` 13.6 (max 5), `windows.settled.routing.moves_per_flow` 0.21 (max 0.05), `windows.settled.video0.complete_frame_percent` 69.5 (min 97) |
| `herding_small` | 9402 | Real, 1 | 15.4 / 14.5 **invalid** | 99.231 | 9.043 | 1,906 | **`audio.bad_window_percent` 9.04** (max 2), **`audio.max_gap_ms` 1,906** (max 1,000), **`routing.max_moves` 13** (max 8), **`windows.settled.video0.on_time_percent` 52.8** (min 80), `audio.bad_window_percent` 9.04 (max 0.1), `audio.on_time_percent` 99.231 (min 99.9), `groups.bystander.video0.complete_frame_percent` 76 (min 97), `routing.max_moves` 13 (max 4), `routing.moves_per_flow` 2.33 (max 2.3), `windows.moving.wire.max_queue_drop_percent` 7.11 (max 5), `windows.settled.routing.moves_per_flow` 0.747 (max 0.05), `windows.settled.video0.complete_frame_percent` 52.7 (min 97) |
| `herding_small` | 9403 | Real, 1 | 6.8 / 5.6 | 99.831 | 1.641 | 241 | `audio.bad_window_percent` 1.64 (max 0.1), `audio.on_time_percent` 99.831 (min 99.9) |
| `hop_limit` | 9401 | Real, 1 | 2 / 1 | 66.667 | 33.333 | 8,499 |  |
| `hop_limit` | 9402 | Real, 1 | 1.1 / 0.7 | 66.667 | 33.333 | 8,497 |  |
| `hop_limit` | 9403 | Real, 1 | 0.6 / 0.3 | 66.668 | 33.333 | 8,499 |  |
| `mobile_access` | 9401 | Real, 1 | 4.3 / 3 | 69.692 | 14.509 | 397 |  |
| `mobile_access` | 9402 | Real, 1 | 4.2 / 2.7 | 69.692 | 14.464 | 471 |  |
| `mobile_access` | 9403 | Real, 1 | 4.6 / 3.5 | 69.685 | 14.688 | 475 |  |
| `overload` | 9401 | Real, 1 | 1.4 / 1.1 | 100 | 0 | 54 |  |
| `overload` | 9402 | Real, 1 | 5.2 / 3.8 | 100 | 0 | 80 |  |
| `overload` | 9403 | Real, 1 | 2.7 / 2 | 100 | 0 | 52 |  |
| `overload_burst` | 9401 | Real, 1 | 1 / 1.3 | 32.852 | 68.568 | 22,492 |  |
| `overload_burst` | 9402 | Real, 1 | 1.7 / 2 | 32.441 | 68.892 | 22,490 |  |
| `overload_burst` | 9403 | Real, 1 | 2.4 / 3.5 | 32.883 | 68.649 | 22,492 |  |
| `probe_storm` | 9401 | Simulated |  | 99.818 | 5 | 124 |  |
| `probe_storm` | 9402 | Simulated |  | 99.803 | 0 | 110 |  |
| `probe_storm` | 9403 | Simulated |  | 99.864 | 0 | 128 |  |
| `probe_storm_1000` | 9401 | Simulated |  | 99.909 | 0 | 128 |  |
| `probe_storm_1000` | 9402 | Simulated |  | 99.803 | 0 | 163 |  |
| `probe_storm_1000` | 9403 | Simulated |  | 99.803 | 5 | 113 |  |
| `probe_storm_uneven` | 9401 | Simulated |  | 99.879 | 0 | 153 |  |
| `probe_storm_uneven` | 9402 | Simulated |  | 99.894 | 0 | 111 |  |
| `probe_storm_uneven` | 9403 | Simulated |  | 99.818 | 0 | 128 |  |
| `region_loss` | 9401 | Real, 1 | 0.6 / 0.8 | 100 | 0 | 248 |  |
| `region_loss` | 9402 | Real, 1 | 0.6 / 0.8 | 100 | 0 | 246 |  |
| `region_loss` | 9403 | Real, 1 | 2 / 2 | 100 | 0 | 249 |  |
| `world` | 9401 | Real, 8 | 5.7 / 2.1 | 99.998 | 0 | 270 |  |
| `world` | 9402 | Real, 8 | 6.4 / 2.1 | 99.997 | 0.022 | 327 |  |
| `world` | 9403 | Real, 8 | 5.8 / 1.7 | 99.997 | 0.022 | 272 |  |
| `world_brownouts` | 9401 | Simulated |  | 99.989 | 0 | 311 | `wire.max_relay_kbit_s` 155,762 (max 150,000) |
| `world_brownouts` | 9402 | Simulated |  | 99.992 | 0.022 | 306 |  |
| `world_brownouts` | 9403 | Simulated |  | 99.99 | 0.042 | 313 | `wire.max_relay_kbit_s` 175,139 (max 150,000) |
| `world_mobile` | 9401 | Real, 8 | 14.7 / 3.7 **invalid** | 99.977 | 0.132 | 1,238 | **`audio.max_gap_ms` 1,238** (max 1,000), `audio.bad_window_percent` 0.132 (max 0.1), `audio.max_gap_ms` 1,238 (max 400), `audio.min_flow_on_time_percent` 91.5 (min 98), `routing.moves_per_flow` 1.14 (max 1) |
| `world_mobile` | 9402 | Real, 8 | 11.6 / 2.2 **invalid** | 99.987 | 0.122 | 405 | `audio.bad_window_percent` 0.122 (max 0.1), `audio.max_gap_ms` 405 (max 400), `routing.moves_per_flow` 1.22 (max 1) |
| `world_mobile` | 9403 | Real, 8 | 5.9 / 1.9 | 99.987 | 0.121 | 614 | `audio.bad_window_percent` 0.121 (max 0.1), `audio.max_gap_ms` 614 (max 400), `audio.min_flow_on_time_percent` 96.9 (min 98), `routing.moves_per_flow` 1.11 (max 1) |

### Later builds

`world_mobile` with seed 9406 is of 6adcf16. The other runs are of f4ba619 with only the change of 47cee79. Ten machines have the roles of 6 to 9.

| Scenario | Seed | Mode, machines | Lateness, ms | Audio, % | Bad windows, % | Gap, ms | Violations, failed expectations (**bold**) and missed targets |
|---|---|---|---|---|---|---|---|
| `extra/herding_cut_320` | 9401 | Simulated |  | 99.944 | 0.011 | 287 | `windows.settled.wire.max_queue_drop_percent` 17.2 (max 10), `wire.max_relay_kbit_s` 365,371 (max 262,500) |
| `herding_cut` | 9401 | Simulated |  | 99.939 | 0 | 279 | `windows.settled.wire.max_queue_drop_percent` 28.2 (max 10), `wire.max_relay_kbit_s` 77,322 (max 70,000) |
| `herding_cut` | 9402 | Simulated |  | 99.936 | 0 | 252 | `windows.settled.wire.max_queue_drop_percent` 30.3 (max 10), `wire.max_queue_drop_percent` 30.3 (max 30), `wire.max_relay_kbit_s` 78,624 (max 70,000) |
| `herding_cut` | 9403 | Simulated |  | 99.937 | 0 | 263 | `windows.settled.wire.max_queue_drop_percent` 20.6 (max 10), `wire.max_relay_kbit_s` 72,466 (max 70,000) |
| `world_320` | 9401 | Simulated |  | 99.999 | 0.004 | 296 |  |
| `world_mobile` | 9404 | Real, 10 | 3.8 / 1.5 | 99.99 | 0.081 | 365 | `routing.moves_per_flow` 1.06 (max 1) |
| `world_mobile` | 9405 | Real, 10 | 4.2 / 2.1 | 99.987 | 0.132 | 379 | `audio.bad_window_percent` 0.132 (max 0.1), `routing.moves_per_flow` 1.02 (max 1) |
| `world_mobile` | 9406 | Real, 10 | 4 / 2.2 | 99.988 | 0.071 | 379 | `routing.moves_per_flow` 1.2 (max 1) |

### Scorecards

Simulated. f4ba619 on seeds 840001 to 840200, without `herd`:

| Family | Level | Breaches | Worst flow, % | Bad windows, % | Settled bad windows, % | Missed at onset, ms | Fitting video, % | Recovered video, % | Wire | TCP share, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `thin_access` | missed | 3 of 200 | 96.3 (seed 840133) | 0.30 | 0.29 | 0.53 | 99.47 | 99.56 | - | - |
| `access_fall` | required | 1 of 200 | 99.2 (seed 840137) | 1.96 | 0.01 | 39.98 | 99.75 | 99.44 | - | - |
| `trunk_fall` | goal | 0 of 200 | 99.6 (seed 840033) | 0.35 | 0.00 | 8.92 | 99.67 | 100.00 | - | - |
| `lossy_path` | goal | 0 of 200 | 99.7 (seed 840130) | 0.00 | 0.00 | 0.08 | 99.12 | 99.71 | 1.46 | - |
| `mobile_failover` | required | 0 of 200 | 99.3 (seed 840049) | 0.66 | 0.00 | 8.52 | 99.03 | 98.45 | - | - |
| `packet_queue` | required | 1 of 200 | 96.4 (seed 840165) | 1.89 | 0.16 | 32.65 | 99.45 | 99.58 | - | - |
| `competing_flows` | required | 0 of 200 | 98.5 (seed 840133) | 0.02 | 0.03 | 4.08 | 93.13 | 99.94 | - | 98.37 |
| `cellular` | required | 0 of 200 | 98.0 (seed 840060) | 0.05 | 0.04 | 0.38 | 93.17 | 93.84 | - | - |

f4ba619 on seeds 860001 to 860200. `herd` was played in two ranges of seeds, whose results were merged.

| Family | Level | Breaches | Worst flow, % | Bad windows, % | Settled bad windows, % | Missed at onset, ms | Fitting video, % | Recovered video, % | Wire | TCP share, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `thin_access` | missed | 3 of 200 | 93.9 (seed 860101) | 0.51 | 0.44 | 0.75 | 99.88 | 99.83 | - | - |
| `access_fall` | required | 1 of 200 | 99.2 (seed 860149) | 2.35 | 0.00 | 54.03 | 98.97 | 99.64 | - | - |
| `trunk_fall` | missed | 3 of 200 | 98.5 (seed 860033) | 0.65 | 0.10 | 24.37 | 99.02 | 100.00 | - | - |
| `lossy_path` | goal | 0 of 200 | 99.5 (seed 860183) | 0.00 | 0.00 | 0.15 | 99.02 | 99.55 | 1.45 | - |
| `mobile_failover` | required | 2 of 200 | 97.1 (seed 860162) | 0.43 | 0.02 | 6.07 | 99.66 | 98.74 | - | - |
| `herd` | required | 0 of 200 | 98.1 (seed 860181) | 0.02 | 0.00 | 1.52 | 99.95 | 88.81 | - | - |
| `packet_queue` | required | 0 of 200 | 99.3 (seed 860180) | 2.38 | 0.00 | 46.36 | 99.48 | 99.65 | - | - |
| `competing_flows` | required | 0 of 200 | 98.8 (seed 860069) | 0.02 | 0.06 | 3.88 | 92.15 | 99.94 | - | 98.88 |
| `cellular` | goal | 0 of 200 | 98.4 (seed 860008) | 0.01 | 0.01 | 0.33 | 95.18 | 95.92 | - | - |

6adcf16 on the same seeds, without `herd`. docs/results.md has these rows, and `herd` from the table above, which precedes 47cee79.
On these seeds f7fbba9 gains nothing in `thin_access`, and the worst flow falls from 93.9 to 88.7%.

| Family | Level | Breaches | Worst flow, % | Bad windows, % | Settled bad windows, % | Missed at onset, ms | Fitting video, % | Recovered video, % | Wire | TCP share, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `thin_access` | missed | 3 of 200 | 88.7 (seed 860101) | 0.51 | 0.47 | 0.45 | 99.89 | 99.86 | - | - |
| `access_fall` | required | 1 of 200 | 99.3 (seed 860143) | 2.33 | 0.00 | 53.83 | 98.98 | 99.59 | - | - |
| `trunk_fall` | missed | 3 of 200 | 98.5 (seed 860033) | 0.65 | 0.10 | 24.37 | 99.02 | 100.00 | - | - |
| `lossy_path` | goal | 0 of 200 | 99.5 (seed 860183) | 0.00 | 0.00 | 0.15 | 99.02 | 99.55 | 1.45 | - |
| `mobile_failover` | required | 2 of 200 | 95.5 (seed 860109) | 0.42 | 0.02 | 6.52 | 99.63 | 98.57 | - | - |
| `packet_queue` | required | 0 of 200 | 99.3 (seed 860100) | 2.38 | 0.00 | 46.25 | 99.48 | 99.68 | - | - |
| `competing_flows` | required | 0 of 200 | 98.7 (seed 860186) | 0.01 | 0.01 | 3.85 | 91.96 | 99.91 | - | 99.00 |
| `cellular` | goal | 0 of 200 | 98.4 (seed 860008) | 0.02 | 0.03 | 0.38 | 95.19 | 95.92 | - | - |

| Family | Breaches in f4ba619: seed and worst flow or gap | In 6adcf16 |
|---|---|---|
| `thin_access` | 860040 (97.9%), 860071 (96.0%), 860101 (93.9%) | 860071 (95.8%), 860101 (88.7%), 860115 (92.7%) |
| `access_fall` | 860088 (1.3 s) | The same |
| `trunk_fall` | 860004 (1.7 s), 860100 (1.2 s), 860134 (1.4 s) | The same |
| `mobile_failover` | 860109 (97.9%), 860162 (97.1%) | 860109 (95.5%), 860162 (97.4%) |

All four gaps are behind queues of 476 to 580 ms.

### Failing seeds of the search

Simulated with f4ba619: 10,000 seeds from 31000001, 5,000 with `--clock-faults` from 31010001, and 5,000 with `--cpu-faults` from 31015001.
None has a violation or a wrong layer order, and `--cpu-faults` has no breach.

- Default, gaps: 31002351 (1.8 s), 31004396 (1.3 s), 31008943 (1.7 s).
- Default, windows: 31006410 (78.8%), 31006493 (88.8%), 31007383 (96.8%), 31008176 (97.2%), 31008575 (95.6%).
- `--clock-faults`, gaps: 31010247 (8.5 s), 31010515 (3.8 s), 31010654 (2.3 s), 31010667 (2.2 s), 31011234 (1.0 s), 31011861 (1.2 s), 31012936 (2.7 s), 31012975 (7.1 s), 31013310 (1.2 s), 31013413 (1.1 s), 31013976 (5.8 s), 31014244 (5.5 s), 31014378 (1.0 s), 31014492 (2.2 s).
- `--clock-faults`, windows: 31010616 (83.2%), 31011267 (94.0%), 31011465 (97.2%), 31011666 (95.2%), 31011857 (83.6%), 31011861 (95.6%), 31014101 (74.8%), 31014560 (96.4%), 31014758 (97.6%).

The gaps of 31010247, 31010515, 31012975, 31013976 and 31014244 last until the scenario ends.

With the change of 47cee79, `tests/independent/known_breaches/short_queue_lossy_bottleneck.toml` misses its `[expect]` on 20 of 40 seeds from 31020001.
13 seeds have a window of 94.8 to 97.6%, and none a gap over 1 s.

## An earlier comparison with the first version

The tag `baseline` and 662fa1e, which precedes bedd0f7: three alternating real runs each on an idle 32-core machine, on random seeds. Two of the
baseline's `capacity` runs were invalid, and are included.

| Scenario | Figure | `baseline` | 662fa1e |
|---|---|---|---|
| `world` | Bad windows, % | 0.22 to 0.27 | 0 |
| | Missed audio, % | 0.010 to 0.015 | 0.0015 to 0.0017 |
| | Longest gap, ms | 423 to 443 | 259 to 292 |
| | video0 on time, % | 99.91 to 99.92 | 99.82 to 99.84 |
| | Calls per core | 46 to 49 | 42 to 50 |
| `capacity` | Calls per core at 600 calls | 160 to 186 | 175 to 198 |

### world_mobile on one machine of 32 cores

Real processes without multiplexing. Every run was invalid, and all but the last shared the machine with builds or simulations.

| Code | Seed | Emulator lateness p99, ms | Audio, % | Bad windows, % | Longest gap, s |
|---|---|---|---|---|---|
| 00a9f9f | 9411 | 39.9 | 74.1 | 58.6 | 48.0 |
| ed7ac4f | 9411 | 32.8 | 89.1 | 46.0 | 10.3 |
| 146fe88 | 9412 | 23.4 | 99.63 | 4.0 | 1.4 |
| 6adcf16 | 9413 | 13.3 | 99.98 | 0.04 | 0.43 |

The first two had different competing load, so they do not compare. Flows that stay silent for 48 s fit the shedding of whole calls by starved
relays, but we did not confirm that.

With `--multiplex-callers` on the idle machine, 6adcf16 was valid and passed on seeds 9431 and 9432: 0.081 and 0.071% bad windows, gaps of 958 and
419 ms, worst flows of 89.5 and 99.6%, and 1.22 and 1.26 moves per flow. `cpu_overload` kept 62.8% of calls whole there on seed 9431.

## 0.2.1

The table in docs/results.md compares ec7ab6e with 8defbfb, and the searches ran on 2c90712. The host withheld 223 CPU seconds in ec7ab6e's second run, and at most 8 in the others.
The median rate of a burst of admissions fell by 23%. The cause is not isolated: the mean time of an append is unchanged, so the runs do not show that it is K30's proxy.
