# K22: a kernel's bound was believed although it was known to be unreliable

**Found by** a model's reading of the documents. It was reasoned, not observed.

**Symptom.** Under systemd-timesyncd a relay logged a warning and still proved time, so packets could be late by the host's real error.
`gateway --system-clock` did the same without a warning.

**Cause.** `manager_adjust_clock` in systemd sets `maxerror` and `esterror` to zero at each update, even while the kernel has yet to slew the offset away.

**Fix.** `get_error_bound`, which relays and the gateway share, returns no bound in two cases. Both are checked at each reading.

| Evidence | Why |
|---|---|
| `STA_PLL` with an `esterror` of zero | That is what a slew by systemd-timesyncd leaves. It shows in a container, and after the service has stopped. chrony turns the PLL off (`sys_timex.c`). |
| `/run/systemd/timesync` exists | A step leaves no `STA_PLL`. A zero `esterror` alone would also refuse chrony with an error below 1 µs. |

**Test.** `ClockErrorBoundTest`, on the kernel states of those sources. No real daemon was run, because that would change the machine's clock.

**Cost.** Such a host has no precise clock. If its whole region is so, new calls with a round trip over 400 ms can get no audio until chrony runs. A
`clock_state_file` that an earlier version wrote there still holds the old report, and should be deleted in the upgrade.

## False bounds that cannot be detected

Take a set of relays whose clocks are ahead by *e*, with delays *u* to the other relays and *d* from them. Each probe then shows *u* - *e* and *d* + *e*.
Correct clocks on links of *u* - *e* and *d* + *e* give exactly the same timestamps, and for *e* < *u* those links are possible. The kernels say the same in both
worlds, so any algorithm acts alike in both. In the second, a packet with an apparent age of 390 ms is on time; in the first it is late by *e* - 10 ms. So a
relay either delivers that late packet, or refuses all calls with a round trip over 400 ms even when all clocks are right. Only memory of an earlier state separates the two
worlds, and the holdover and the baselines use it. There is none at a first start or after a reboot of the whole mesh, and it fails if one direction of a link changes by just *e*.

`search-faults --unreported-clock-faults` produces the last case. On ec7ab6e, seeds 51001027 and 51001457 of 2,000 have 283 and 392 late packets (simulated). In both, a
whole region reboots with an error that matches the change of a route: about 280 ms for a rise from 57 to 335 ms, and 316 ms for one from 21 to 342 ms with jitter.

One detectable case remains: a container that cannot see `/run/systemd`, between a step by systemd-timesyncd and its next update.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only, because a test would change the machine's clock. Nothing found.
- A partition in a clock dispute recovered, and a false clock after a reboot gave no late packet, against 5 before.

## Late packets in the fault search

A model traced every late seed among 2,000 from 62000001 and 6,000 from 63000001, with added logging. Most had evidence that the boot check ignored.

| Seed | Cause | Fix |
|---|---|---|
| 62000940 | Most links showed an error of 79 ms with an unchanged round trip. One link with an outdated baseline matched in one direction, and decided. That rule is also in ec7ab6e. | The links vote. |
| 62000398 | One of four links kept its round trip by chance, and bounded an error of 230 ms to 60 ms. | That bound needs half of the links. |
| 62000796 | The kernel stepped by 300 ms during the check, and then matched the other direction of a link. | After a step, one direction confirms nothing. |
| 63000493, 63002315, 63003095, 63003877, 63004362, 63004415, 63005044 | A reboot beside changed routes | The three rules above; not separated. |
| 63002247, 63003882, 63005371, and 51001457 | No relay had evidence, but callers saw mesh time step. They covered the old time for only 1.5 s, while their peers kept it. | A caller covers it until its drift reaches the new time, unless the step was announced beforehand. |

**What failed.** A relay that only follows its neighbours announces nothing. After a leap second, both callers of a long call then covered both times for hours, and had no audio
(a model-run test, `call_fixes2/clocks/shared_step_stops_long_calls.py`). Offers now carry the direction of a caller's last step, and the same direction ends the cover. So does any offer of ec7ab6e, which cannot say. For a peer that joined later,
the offer's age decides if the step exceeds 500 ms; after a smaller step it does so only for a peer that may have missed the step (see K84). `staggered_clock_step_does_not_end_audio.toml` and
`shared_clock_step_reaches_a_relay_without_ntp.toml` had gaps of 43 and 18 s.

**Test.** Four new cases in `mesh_clock_startup_test.cc` and `running_calls_outlive_a_false_clock_bound.toml` fail without these.

**Cost.** A correct clock stays unconfirmed more often if most routes change during its reboot. A call that has seen an unannounced step pays that step, or the return delay, from its deadline.

**What remains.** In seed 62000212 the whole mesh reboots with false clocks. One caller keeps the true time, which its relay's wide interval still contains. Its peer gets its first proof afterwards, 206 ms
behind. No caller sees a contradiction. The two regions' kernels contradict each other, but equally so if the first is right, and then its time must be used. Calls that start after an undetected reboot have no
memory either: `undetectable_false_clock_bound.toml`.
