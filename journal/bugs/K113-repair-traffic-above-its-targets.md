# K113: repair and update traffic above their targets

Open.

## How it showed

The model-run release measurements found 6 to 10 bytes per payload byte on thin trunks under bursts of loss, 94.8% of video2 in
`four_hop_bursts` (target 97), and traffic above the targets of `probe_storm` and `world_brownouts`.

## Cause

Three audio calls on four hops, simulated on 8 seeds, send 2.1 bytes per payload byte without loss, and 5.7 to 6.5 at 15% loss in bursts
of 10 ms. All audio is on time. By reading, so few flows fill no parity block in time, so audio gets copies. Those must be a burst apart,
and find few datagrams to share.

With ten video calls, video2 is 93.8 to 98.1% on time, with a mean of 97.2%.

Simulated `probe_storm` peaks at 866 to 1,139 kbit/s per relay (target 1,000). With no call during its brownout, the same seed falls from
1,083 to 589. So the excess is those calls' traffic and repair, not link-state updates. `world_brownouts` was not run again.

## What failed

No change reached twice the bytes of a clean path, and each missed audio. Simulated, on 12 seeds of those three calls:

| Attempt | Bytes per payload byte | Audio on time, % |
|---|---|---|
| Unchanged | 6.2 | 100 |
| A miss under bursts costs no more than another | 5.3 | 99.992 |
| One repeat while acknowledgements are overdue | 5.9 | 99.992 |
| No immediate or redundant acknowledgements | 6.0 | 99.995 |
| All three | 4.8 | 99.979 |

The traffic stays within the repair budget of eight times the audio, so none was kept.

## Test

tests/known_issues/scenarios/repair_triples_traffic_of_thin_trunks.toml is expected to fail.
