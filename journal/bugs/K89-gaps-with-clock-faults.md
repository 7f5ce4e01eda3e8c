# K89: gaps with clock faults

**Found by** `search-faults`. A model grouped the failing seeds among 2,000 from 62000001, with added logging and by replaying each without its clock events. The bug is open.

After the repairs of [K22](K22-unreliable-kernel-bound.md), 11 seeds failed with `--clock-faults` (10 before) and 12 with `--unreported-clock-faults` (16 before). The table gives their last four digits.

| Reported | Unreported | Cause | State |
|---|---|---|---|
| 0569, 1373 | 0197, 0430, 0743, 0861, 0868, 0871, 1368 | A relay reboots while its routes rise to over 300 ms. Only its own kernel could prove the deadline. | In six of the unreported seeds that kernel is wrong. In the rest, the changed routes leave too little evidence that it is right. Promise 1 comes first. Seed 0569 passed before the stricter boot check. |
| 0193, 1905 | | A region has no NTP, and the call starts after its routes have lengthened. The only proof uses relays' timestamps from before that. | Not tried. Relays would have to keep old exchanges, and without any NTP relate their clocks along a route. |
| 0736 | | The round trip is 392 ms. The peer's clock saves less than the 20 ms at which it replaces mesh time. | A threshold of 2 ms shortened the gap from at least 3.4 to 1.15 s. It is below the bounds' jitter and cured no seed of three, so it was not kept. |
| 1464 | | Loss of 15% while the relays' estimates are an hour apart | Not traced further. |
| 1520, 1748, 1782 | 1112, 1725, 1783, 1877 | They fail without the clock events too, on routes of over 300 ms. | Not a fault of the clocks. |
| 1521, 1954 | | They pass since later changes. | |

**Test.** `gap_with_clock_faults.toml` is expected to fail.

## Seeds from 91000001

With `--clock-faults`, 11 to 13 of 2,000 fail, depending on the commit, against 9 on ec7ab6e. The 13 scenarios were each replayed on 9 other seeds: 54 of 117 runs failed, and 58 on ec7ab6e. None of them shows a regression.

| Last digits | Cause |
|---|---|
| 0758, 0982, 1426 | They fail as often without the clock events. |
| 0072, 0378, 1692, 1935, 1974 | At most 2 of the 9 other seeds fail. Not traced to a cause. |
| 1026, 1220, 1954 | A relay has no NTP, one direction of its routes takes over 300 ms, and the callers' round trip exceeds the deadline. By the events, a proof needs relays' exchanges from before a restart or a change of routes. Keeping those was not tried. |
| 1532 | Only a rebooted kernel could prove the deadline. |
| 0033 | A gap of 1.1 s on a route of 311 ms without NTP. Not traced. |

## A restart among false clocks

A model-run test found one direction silent after a relay's crash (`record2/random_faults.py`, seed 74). The silence had no end, and ec7ab6e has it too.

**Cause.** One region's kernels claimed a time an hour back, so the vote was a tie and no relay had a proof. A relay restarted with its saved state, and proved the false time until its neighbours answered. One caller
sampled that, and held it over. Its peer read the hour between their mesh times as the cost of the offered clock, and went back to mesh time. The caller discards a holdover that no packet fits, but send times wrap at
65.5 s, so an hour looked like a queue of 4.5 s.

**Fix.** If an offer is recent by the relays' estimate and over 1.5 s old by mesh time, the callers disagree, and the offered clock is used. That clock is always a valid proof.

**Test.** `restart_among_false_clocks.toml`. With errors of -1 h, +1 h and -1 min, all of 6 seeds of a longer form failed before, and none does now (simulated).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- In a region whose clocks falsely claim to be synchronized, a relay's crash left one flow
  without audio for 15 to 20 s.
- Three restarts among false clocks gave no late packet, and gaps of at most 273 ms. The earlier SDK passed those runs
  too.

## A search of 10,000 new seeds

From seed 120000001 on 3febfcc, eight broke a promise: one gap of 1.06 s, and seven intervals of 85 to 97%. One was K208. These changes were tried on other seeds, and not kept:

| Case | Change | Result, simulated |
|---|---|---|
| Callers with video stay on a remote relay behind a policer, at 30% loss (`remote_primary_behind_a_policer.toml`, expected to fail) | Count a link's loss whenever the call is degraded | Bad windows fell from 17 to 9%. With that loss on the caller's own link, they rose from 4.3 to 5.9%. |
| The same | Count it if a standby's heartbeats are lossless | 17 to 16% |
| `black_hole_slow_neighbour.toml`, gaps of up to 2.4 s | Prefer a lossy standby to a primary beyond the deadline | From 8 to 7 of 200 seeds. In one other traced seed, the caller knows only relays behind the slow link. |

Seeds 130000098 and 130000804 fail on most other seeds too, as on ec7ab6e. They are untraced, and are the expected failures `*_with_overlapping_faults.toml`.

## Seeds from 130000001

Of 2,000 seeds, 10 fail with `--clock-faults` and 11 with `--unreported-clock-faults` (11 and 10 on b38d417). Of that commit's 21, 11 also fail without their clock events, and 18 have a route of 300 ms or more. None was fixed.

Seed 130001785 has late packets, and fails on ec7ab6e too: both regions reboot while the routes change, one with a false clock. In 130001728, a call opens in a region whose relay has crashed and whose neighbours are far away, and gets no audio.
That needs no clock event and is untraced. Its scenario fails on 7 of 16 other seeds, against none on ec7ab6e, each judged by its own checker.
