# Results of releases 0.2.0 and 0.2.1

The bundled scenarios were played on release 0.2.0, with seeds 9401 to 9403 on AMD EPYC virtual machines of 8 cores, whose hypervisor withholds up to
28% of their time:

```sh
build/wovenline run scenarios/NAME.toml --out out --seed 9401        # "Real"; with --machines for more than one
build/wovenline simulate scenarios/NAME.toml --out out --seed 9401   # "Simulated"
```

Most runs precede the last three changes to the protocol. The [journal](release-measurements.md#third-pass) has each run with its build.
[lab.md](../docs/lab.md#measured-on-real-machines) has `world_320` and a herd on real processes, [performance.md](../docs/performance.md) the calls per
core, and [link.md](../docs/link.md#peers) the comparison with SRT and RIST.

## 0.2.1 beside 0.2.0

Three alternating runs each, on real processes on an AMD EPYC virtual machine of 32 cores. All were valid, and none lost an admission. The control nodes have no `[tls]`.

```sh
build/wovenline run scenarios/world_mobile.toml --multiplex-callers --seed 9301 --out out
bench/forwarding/run.sh build --calls 400 --contenders wovenline --topologies two_relay --repeats 1 --seconds 6
bench/admission/run.sh build --nodes 3 --sustained_seconds 10
```

| Figure | 0.2.0 | 0.2.1 |
|---|---|---|
| `world_mobile`: bad windows, % | 0.051, 0.041, 0.061 | 0.081, 0.041, 0.061 |
| `world_mobile`: longest gap, ms | 475, 465, 863 | 481, 413, 389 |
| `world_mobile`: worst flow, % | 99.0, 99.5, 92.6 | 99.2, 98.8, 99.0 |
| Calls per core | 325, 255, 285 | 274, 297, 296 |
| Admissions a second in a burst | 46,496, 41,829, 43,717 | 33,719, 36,278, 33,613 |
| Admission p99 at 8,000 a second, ms | 10.1, 11.5, 12.0 | 17.0, 16.2, 19.6 |
| Rejoin of a control node with 1.5 million calls, s | 8.8, 9.5, 9.6 | 17.8, 10.4, 15.0 |

## Scenarios

Ranges and passes are over the valid runs. A run passes if it has no violation and meets every `[expect]`. Callers use the SDK's own sockets,
except in `cpu_faults`, `cpu_overload` and `herding_small` (`--multiplex-callers`). `world_mobile` on 10 machines has seeds 9404 to 9406, and on one 9431 and 9432.
`herding` was not measured.

| Scenario | Mode, machines | Valid runs | Passed | Audio on time, % | Bad windows, % | Longest gap, ms |
|---|---|---|---|---|---|---|
| `capacity` | Simulated | 3 of 3 | 3 | 100 | 0 | 81 |
| `capacity_fall` | Real, 1 | 3 of 3 | 3 | 99.999 to 100 | 0 | 113 to 124 |
| `clean` | Real, 1 | 1 of 3 | 1 | 100 | 0 | 77 |
| `control_faults` | Real, 3 | 3 of 3 | 3 | 100 | 0 | 64 to 70 |
| `control_regions` | Real, 2 | 3 of 3 | 3 | 100 | 0 | 50 to 143 |
| `cpu_faults` | Real, 2 | 3 of 3 | 3 | 98 to 98.1 | 9.09 to 9.1 | 1,566 to 1,780 |
| `cpu_faults` | Simulated | 3 of 3 | 3 | 98.4 | 9.09 | 1,319 to 1,335 |
| `cpu_overload` | Real, 2 | 3 of 3 | 3 | 89.8 to 91.9 | 17.8 to 25.5 | 15,417 to 16,066 |
| `cpu_overload` | Simulated | 3 of 3 | 3 | 99.383 to 99.82 | 0.757 to 2.43 | 1,833 to 3,921 |
| `deadline` | Real, 1 | 3 of 3 | 3 | 86 | 18.9 to 19.1 | 12,268 to 12,276 |
| `extra/herding_cut_320` | Simulated | 1 of 1 | 1 | 99.944 | 0.011 | 287 |
| `failover` | Real, 1 | 2 of 3 | 2 | 100 | 0 | 242 to 257 |
| `first_call` | Real, 1 | 3 of 3 | 3 | 100 | 0 | 231 to 238 |
| `four_hop_bursts` | Real, 1 | 1 of 3 | 1 | 99.991 | 0 | 153 |
| `four_hop_loss` | Real, 1 | 3 of 3 | 3 | 99.999 | 0 | 124 to 128 |
| `four_hop_single_call` | Real, 1 | 3 of 3 | 3 | 100 | 0 | 79 to 92 |
| `herding_cut` | Simulated | 3 of 3 | 3 | 99.936 to 99.939 | 0 | 252 to 279 |
| `herding_small` | Real, 1 | 2 of 3 | 1 | 99.336 to 99.831 | 1.64 to 7.85 | 241 to 1,548 |
| `hop_limit` | Real, 1 | 3 of 3 | 3 | 66.7 | 33.3 | 8,497 to 8,499 |
| `mobile_access` | Real, 1 | 3 of 3 | 3 | 69.7 | 14.5 to 14.7 | 397 to 475 |
| `overload` | Real, 1 | 3 of 3 | 3 | 100 | 0 | 52 to 80 |
| `overload_burst` | Real, 1 | 3 of 3 | 3 | 32.4 to 32.9 | 68.6 to 68.9 | 22,490 to 22,492 |
| `probe_storm` | Simulated | 3 of 3 | 3 | 99.803 to 99.864 | 0 to 5 | 110 to 128 |
| `probe_storm_1000` | Simulated | 3 of 3 | 3 | 99.803 to 99.909 | 0 to 5 | 113 to 163 |
| `probe_storm_uneven` | Simulated | 3 of 3 | 3 | 99.818 to 99.894 | 0 | 111 to 153 |
| `region_loss` | Real, 1 | 3 of 3 | 3 | 100 | 0 | 246 to 249 |
| `world` | Real, 8 | 3 of 3 | 3 | 99.997 to 99.998 | 0 to 0.022 | 270 to 327 |
| `world_320` | Simulated | 1 of 1 | 1 | 99.999 | 0.004 | 296 |
| `world_brownouts` | Simulated | 3 of 3 | 3 | 99.989 to 99.992 | 0 to 0.042 | 306 to 313 |
| `world_mobile` | Real, 10 | 3 of 3 | 3 | 99.987 to 99.99 | 0.071 to 0.132 | 365 to 379 |
| `world_mobile` | Real, 8 | 1 of 3 | 1 | 99.987 | 0.121 | 614 |
| `world_mobile` | Real, one of 32 cores, multiplexed | 2 of 2 | 2 | 99.984 to 99.987 | 0.071 to 0.081 | 419 to 958 |

`cpu_faults`, `cpu_overload`, `deadline`, `hop_limit`, `mobile_access` and `overload_burst` contain audio that cannot or must not be delivered:
all relays paused, paths past the deadline or past 6 relays, callers over their rate, and more calls than a link or a CPU holds. Their
bounds apply to the rest. The probe storms have 40 windows, so each counts for 2.5%.

No run had a violation. In the eight invalid runs the emulator was 11 to 22 ms late. Late delivery by the lab looks like a queue, so on
machines that are too small video is shed and expectations can fail.

## Failed expectations

| Scenario | Field | Bound | Measured | Valid runs that miss it |
|---|---|---|---|---|
| `herding_small`, real | `audio.bad_window_percent` | max 2 | 1.64 to 7.85 | 1 of 2 |
| `herding_small`, real | `audio.max_gap_ms` | max 1,000 | 241 to 1,548 | 1 of 2 |
| `herding_small`, real | `groups.bystander.audio.min_flow_on_time_percent` | min 98 | 94 to 100 | 1 of 2 |
| `herding_small`, real | `windows.settled.video0.on_time_percent` | min 80 | 69.6 to 98.6 | 1 of 2 |

All four are one run, on a machine that was 81% busy. The cause is not known. On 32 idle cores, the same seeds have no bad window and meet every target.
Two invalid runs also failed: `herding_small` in a similar way,
with a gap of 1.9 s, and `world_mobile` with a gap of 1.2 s after the loss of a caller's region. Every other `[expect]` holds in every run of the table.

## Missed targets

Every other `[target]` is met in every valid run of the table above.

| Scenario | Field | Bound | Measured | Valid runs that miss it |
|---|---|---|---|---|
| `extra/herding_cut_320`, simulated | `windows.settled.wire.max_queue_drop_percent` | max 10 | 17.2 | 1 of 1 |
| `extra/herding_cut_320`, simulated | `wire.max_relay_kbit_s` | max 262,500 | 365,371 | 1 of 1 |
| `four_hop_bursts`, real | `windows.lossy.video2.on_time_percent` | min 97 | 94.8 | 1 of 1 |
| `four_hop_loss`, real | `windows.lossy.video2.complete_frame_percent` | min 98 | 97.4 to 97.5 | 3 of 3 |
| `four_hop_loss`, real | `windows.lossy.video2.on_time_percent` | min 99.5 | 98.9 to 99 | 3 of 3 |
| `herding_cut`, simulated | `windows.settled.wire.max_queue_drop_percent` | max 10 | 20.6 to 30.3 | 3 of 3 |
| `herding_cut`, simulated | `wire.max_queue_drop_percent` | max 30 | 21.4 to 30.3 | 1 of 3 |
| `herding_cut`, simulated | `wire.max_relay_kbit_s` | max 70,000 | 72,466 to 78,624 | 3 of 3 |
| `herding_small`, real | `audio.bad_window_percent` | max 0.1 | 1.64 to 7.85 | 2 of 2 |
| `herding_small`, real | `audio.on_time_percent` | min 99.9 | 99.336 to 99.831 | 2 of 2 |
| `herding_small`, real | `groups.bystander.video0.complete_frame_percent` | min 97 | 83.7 to 98.5 | 1 of 2 |
| `herding_small`, real | `routing.max_moves` | max 4 | 4 to 6 | 1 of 2 |
| `herding_small`, real | `windows.moving.wire.max_queue_drop_percent` | max 5 | 0 to 13.6 | 1 of 2 |
| `herding_small`, real | `windows.settled.routing.moves_per_flow` | max 0.05 | 0 to 0.21 | 1 of 2 |
| `herding_small`, real | `windows.settled.video0.complete_frame_percent` | min 97 | 69.5 to 98.6 | 1 of 2 |
| `world_brownouts`, simulated | `wire.max_relay_kbit_s` | max 150,000 | 141,014 to 175,139 | 2 of 3 |
| `world_mobile`, real on 10 | `audio.bad_window_percent` | max 0.1 | 0.071 to 0.132 | 1 of 3 |
| `world_mobile`, real on 10 | `routing.moves_per_flow` | max 1 | 1.02 to 1.2 | 3 of 3 |
| `world_mobile`, real on 8 | `audio.bad_window_percent` | max 0.1 | 0.121 | 1 of 1 |
| `world_mobile`, real on 8 | `audio.max_gap_ms` | max 400 | 614 | 1 of 1 |
| `world_mobile`, real on 8 | `audio.min_flow_on_time_percent` | min 98 | 96.9 | 1 of 1 |
| `world_mobile`, real on 8 | `routing.moves_per_flow` | max 1 | 1.11 | 1 of 1 |
| `world_mobile`, real on 1 | `audio.max_gap_ms` | max 400 | 419 to 958 | 2 of 2 |
| `world_mobile`, real on 1 | `audio.min_flow_on_time_percent` | min 98 | 89.5 to 99.6 | 1 of 2 |
| `world_mobile`, real on 1 | `routing.moves_per_flow` | max 1 | 1.22 to 1.26 | 2 of 2 |

## Scorecard

Simulated on 0.2.0, with `make scorecard SCORECARD_OPTIONS="--first-seed 860001"`. [scorecard.md](../docs/scorecard.md) defines the columns and levels.
9 of 1,800 scenarios have a breach, and none a violation. In `trunk_fall`, a fall behind a queue of about 500 ms gave gaps of up to 1.7 s; on 0.2.1, 96 seeds of such a fall had up to 1.5 s.

| Family | Level | Breaches | Worst flow, % | Bad windows, % | Settled bad windows, % | Missed at onset, ms | Fitting video, % | Recovered video, % | Wire | TCP share, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `thin_access` | missed | 3 of 200 | 88.7 (seed 860101) | 0.51 | 0.47 | 0.45 | 99.89 | 99.86 | - | - |
| `access_fall` | required | 1 of 200 | 99.3 (seed 860143) | 2.33 | 0.00 | 53.83 | 98.98 | 99.59 | - | - |
| `trunk_fall` | missed | 3 of 200 | 98.5 (seed 860033) | 0.65 | 0.10 | 24.37 | 99.02 | 100.00 | - | - |
| `lossy_path` | goal | 0 of 200 | 99.5 (seed 860183) | 0.00 | 0.00 | 0.15 | 99.02 | 99.55 | 1.45 | - |
| `mobile_failover` | required | 2 of 200 | 95.5 (seed 860109) | 0.42 | 0.02 | 6.52 | 99.63 | 98.57 | - | - |
| `herd` | required | 0 of 200 | 98.1 (seed 860181) | 0.02 | 0.00 | 1.52 | 99.95 | 88.81 | - | - |
| `packet_queue` | required | 0 of 200 | 99.3 (seed 860100) | 2.38 | 0.00 | 46.25 | 99.48 | 99.68 | - | - |
| `competing_flows` | required | 0 of 200 | 98.7 (seed 860186) | 0.01 | 0.01 | 3.85 | 91.96 | 99.91 | - | 99.00 |
| `cellular` | goal | 0 of 200 | 98.4 (seed 860008) | 0.02 | 0.03 | 0.38 | 95.19 | 95.92 | - | - |

## Random-fault search

Simulated, with [`wovenline search-faults`](../docs/simulator.md#random-fault-search). Each row counts seeds among 2,000 from 150000001, on 0.2.1.

| Option | Seeds that break a promise | Late packets | Gap over 1 s | Interval under 98% of audio |
|---|---|---|---|---|
| None | 4 | 0 | 2 | 3 |
| `--cpu-faults` | 5 | 0 | 1 | 5 |
| `--clock-faults` | 6 | 0 | 6 | 2 |
| `--unreported-clock-faults` | 9 | 0 | 8 | 4 |

No seed has another violation, or layers out of order. The last option makes kernels [report a false bound](../docs/clocks.md#a-kernel-that-reports-a-false-bound), and its seed 130001785 has late packets.
Without an option, the longest gap was 1.3 s, and the worst interval had 91% of its audio. The scenario of an earlier seed, `narrow_trunk_with_a_lossy_link_to_the_only_standby.toml`, has gaps of up to 7.4 s.
