# What callers and operators are told

All figures are simulated unless marked.

## Status by share

`degraded` needed five missed packets in 5.8 s, which is 2% only at 20 ms frames. In
`scenarios/extra/long_audio_frames.toml`, 8 of 16 flows had a bad window and stayed `connected`. Now none does.

| Option | Verdict |
|---|---|
| Announce the frame length, and scale the count | Rejected: costs bytes, and DTX has no constant rate. |
| Missed over sent in one trailing window | Rejected on paper. The send time of a missing packet is known only between its neighbours', and a loss is certain only after the deadline, so no single trailing window equals the checker's. |
| Count losses over a span that contains any 5 s window, and packets over 4.4 s that it contains | Chosen. It errs toward `degraded`, at 1.8%, and keeps five packets at 20 ms. `ReceptionMonitorTest.EveryWindowUnder98Percent*` compares it with every alignment of the window. |

1,000 random scenarios with frames of 10 to 120 ms and severe faults (caps below the audio, 20 to 70% access loss, cuts,
paused regions, delays around the deadline) had 40% bad windows on average and no silently starved flow in 18,182 calls.
Of their 10,076 degraded calls, 711 counted as `false_degraded`; those were not analyzed. `world.toml` has none.

The price: with DTX, one lost packet at the edge of a long pause degrades the call, because some window holds little else.

Reading the old code found a second fault of the kind. After an outage of 32,768 packets, 11 minutes, every sequence
number looked old, and no loss was counted for as long again. The previous packet rate now resolves the wrap.

With a whole lab on one core of a busy machine (real processes, invalid runs, load generator 0.3 to 13 s late), 2 to 57
flows a run still counted as silently starved. In the eight that were read, the load generator had opened the call
or run its loop seconds late, and `unreachable` came with its next turn or 1.2 s after the first packet. The SDK's second of
set-up counts from `wovenline_open_call`, and the checker's from the admission. A shorter set-up time would cover only a
delay of that size, and would degrade calls that connect slowly but in time, so it stays.

## A path that is too slow

Relays dropped every packet that could not arrive in time, so the receiver of a slow direction saw only silence. A
sender can compare its route's delay with the deadline, but that does not reach the other caller on an asymmetric path.
Relays now give a late report one transmission. Its age tells the receiver, which sets one bit in its own reports. Past
1 s of delay a report is refused as a possible replay, and only the sender's route delay remains.

## Outages in the counts

Loss was derived from later sequence numbers, so an outage that did not end was never counted.

| Option | Verdict |
|---|---|
| Count offered packets at the ingress and delivered ones at the egress | Exact for the mesh, but gives no share per relay or call, and misses a cut uplink. |
| Count seconds in `unreachable` | A second figure; the share and its alert would stay false. |
| The receiver extrapolates the peer's rate, and corrects it at the next contact | Chosen: one change fixes the SDK's statistics, records, metrics, alert and dashboard. |

A call cut at 10 s and closed at 30 s now records a third on time and a 20 s gap. A correction can lower the expected
count, so a relay adds only what exceeds the session's highest. A peer that crashes looks like an outage. A call that
never connects counts only while the reason blames the mesh, since ringing is silent too.

## Bytes

Heartbeats gained a reason, the uplink's layer count and two counters. Sharing a byte among flags and writing counts as
LEB128 more than pays for that: by the format, an audio call's heartbeat after a minute has 23 bytes, and had 47.

## Call records

| Choice | Rejected | Why |
|---|---|---|
| The primary derives degradations from heartbeats | The SDK sends a history when it closes | That datagram is lost in exactly the bad calls. |
| Control nodes write | Relays write | A call has several relays, and none knows its `call_id`. |
| Every node writes its own copy | Only the leader, or the ledger | An election would lose records, and they would multiply etcd's writes. |
| A node searches its files for a substring | An index | Lookups are rare, and the operator's log store is the index. |

Writing costs nothing that the admission benchmark can resolve (real processes, 3 nodes on 8 cores, 200,000 calls, 8,000
deletions a second). Alternating runs had a p99 of 80, 25 and 58 ms with `max_call_records_mib = 0`, and 86, 48 and 26 ms
with the default. Its calls have no sessions, so its records are far smaller than the 1.9 KB of a real call, and both
settings keep the table of histories.

"Never linked" is remembered by relays, as the regions that they have sent bytes to. A control node's own memory would
hide a cut after its restart. If every relay of both regions restarts during a cut, it shows as never linked.

## Restarts and slow set-ups

Audio missed across a caller's restart had no sequence numbers, so both sides stayed `connected`. Counting the estimate of those packets left
20 of 64 such windows silent, because the restarted side misses more than its peer. Now every restart gives `degraded` for 2 s.

One of 10,000 seeds with clock faults (9304227) connected after 1.1 s and missed 7 packets silently: the exemption for the first second
excused them. It no longer applies when no audio arrived in that second.
A further 10,080 seeds, from 9900001, then had no violation.

## A close that the peer ignored

`CApiTest.CallbackMayCloseItsCall` failed in 11 of 96 runs (real processes): the other caller never got `call_ended`. Our first guess
was that the last report did not leave. It arrived, but the sender had just moved to its peer's clock, which set its send time 1 ms
before that of the previous report, so it was taken for a reordered one. Reports are now ordered by their sequence numbers.
