# Release 0.3.0 on real machines

## The questions

A relay's core needs about three more for the emulator and the SDK callers that load it, so 32 cores saturate at most six relays, and all of them share one kernel and one power supply.
Three questions need more machines:

1. Do 16 relays carry 90% of sixteen times one? [The last attempt](several-machines.md#final-runs) compared different machines, whose speeds differ by 30%. This one compares a mesh of 16
   with eight separate pairs on the same 16 machines.
2. Does audio resume within 1 s when four of those 16 lose power at half of their CPU? The same machines answer that.
3. Does the herd of 60,000 flows stay under 0.2% bad windows? Its callers alone need over 100 cores. `extra/herding_planes.toml` has 56 planes, so the smallest
   cluster that loads each machine equally and keeps it under 55% has 56 machines and one for control. The simulator passes `herding.toml`, the same herd on fewer relays.

## Scale-out

Real processes on 16 AMD EPYC virtual machines of 8 cores, one relay of one worker each, with `--multiplex-callers`. Audio callers rose from 600 to 2,400 per relay in a minute, on links
with 1% loss. One run each, seed 11. The hypervisor withheld 9% of the time on average, and 32 to 37% on one or two machines. No run had a violation.

| Build and layout | Calls before the first bad windows | Most calls in a window without any | Admitted | Bad windows | Calls per core | Bytes per payload byte: trunk, access |
|---|---|---|---|---|---|---|
| 72c126b7, eight separate pairs, of which two were invalid | 9,737 | 9,753 | 9,793 | None in six pairs; 8 and 12% in the invalid ones | 599 in the first | 2.26, 2.94 |
| 72c126b7, one mesh | 6,955 (71% of the pairs) | 9,299 (95%) | 9,475 | 6.2% | 634 | 2.38, 2.92 |
| cb43185, one mesh | 9,354 | 11,693 | 14,956 | 3.7% | 1,056 | 1.57, 1.66 |

- **The run found a regression that no benchmark had shown.** They all measure video, where the new release cost 1.25 times the CPU. For audio at 1% loss it was 1.67 times, with 1.5 and 1.8 times the bytes.
- Admission now stops by itself where an undisturbed relay still has full quality: six of eight pairs refused half of the calls and had no bad window.
- The mesh admits 97% of what the pairs do, so its size costs little CPU. But its first bad window is that of its worst machine, whereas the sum of the pairs takes each pair's own.
  The relay with 37% steal lost audio from 11 s on, long before the others were full. Once they were full, its shed calls had nowhere to go, and the newest had gaps of up to 19.6 s.
  Admission reserves 85% of the last second's supply, which is too much for a supply that varies by a third.

## Power loss

The same machines and build, with 4,500 audio calls. Surviving relays used 0.37 to 0.73 cores over the run. Four machines, with two relays of each region, were cut off at once and then lost power.
The longest gap was **927 ms**, with 1.3% bad windows, no violation and no lost admission, in one valid run. Half of those windows lay in the second of the fault. The other half came 2 s later, mostly on
the plane of a machine with 41% steal, which had taken its share of the callers. The callers ran the SDK's protocol code without its sockets.

## The herd

`extra/herding_planes.toml` on 57 machines of 8 cores, seed 51001, one run each. **Both runs are invalid**, so question 3 is not answered: the hypervisor withheld a median of 10 and 14%
of the time, and 65 to 71% on the worst machine. Neither had a violation or refused a call.

| Build | Bad windows, %; of those, in the fault's second | Longest gap | Moves per flow | Calls per core | Median machine busy | Emulator late at p99 |
|---|---|---|---|---|---|---|
| 4af49909 | 36.4; 48,488 | 7.7 s | 3.85 | 325 | 66% | 41 ms |
| cb43185 | 8.3; 14,337 | 7.5 s | 1.88 | 436 | 54% | 21 ms |

The difference led to [K700](bugs/K700-second-replay-after-a-collapse.md). A third more CPU per call also made the new build's machines later.
