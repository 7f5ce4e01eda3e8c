# Reception counters and true records (K241, K256 to K258)

## Problem

Reports had 16-bit sequence numbers from a random start, and a second message with totals on request. The receiver mixed what it knew with
what it guessed, in one class of 31 fields, and a record did not say which was which. Only a hang-up delivered final counts reliably.

| Case, on real processes | cb43185 | Now | The change that does it |
|---|---|---|---|
| `quality` in mid-call after a failover | 6 of 6 | 0 | The heartbeat that claims a primary has the new failover count |
| Short after a deletion | 24 of 24 | 0 | Every end repeats its final counts until they are confirmed |
| Short after a suspended process is replaced | 8 of 12 | 0 | The same |
| That of an earlier call of the ID | 200 | 404 | A reload that skips batches forgets the names |
| A route to a dead relay | 3 of 3 runs | 0 | A route counts once two heartbeats show delivery |
| A session on a standby that only confirmed the close | 3 of 3 runs | 0 | Counts without a session |
| A relay's pause in a session | 5 of 6 | 0 of 12 | Sessions are dated by the caller's uptime |
| No freeze for a frozen picture | 6 of 6 | 0 | `DecoderModel` |

## Estimates

The plan was never to estimate. But the SDK promises that an outage counts while it lasts, and the alerts rest on that: with exact counts
alone, a call that is cut until its end is 100% on time. So `ReceptionCounters` is exact and monotonic, and the estimate is a separate,
labelled figure. Because an estimate can be withdrawn, the control nodes keep the snapshot with the highest uptime of each instance,
not the maximum of each field.

The packets that were lost before a late first contact are exact in total, but not split at the end of the set-up. A history of counts at the
sender would split them, at about 1.5 KB a call and a request. It was not built: a one-way outage needs the estimate anyway.

The audio gap had three rules for pauses, reordering and backlogs. One replaces them: a span that its packets cannot fill contains a pause.

A bad window with all audio on time had been seen once. One cause is a window that is judged by the estimate while the peer is muted
in a cut. It is now withdrawn. Whether the original observation had that cause is not known.

`is_complete` needs to know of every instance. Reporting the start of every session would give each of 1.5 million live calls an entry
on every control node. So only a successor reports its start, if its relay or its peer knows of a predecessor.

## A crash after the confirmation

A primary confirms a close up to 0.5 s before its next load report. A crash in between lost the final counts of 5 of 1,766 participants.

| Option | Verdict |
|---|---|
| Confirm after a control node has acknowledged | A close would depend on the control nodes, and outlast an exiting process. |
| A standby reports if the primary becomes unreachable | Misses a quick restart, and a primary that is cut off from the control nodes and crashes later. |
| Every relay that gets the `Detach` reports the counts | Chosen. It costs one record without a session for each standby; that load was not measured. |

If all of a caller's relays crash, the peer's `peer_restart_count` still shows how many instances ran. One that no relay reports
clears `is_complete` and counts in `omitted_sessions`. Before, an earlier instance's counts passed for the complete total.

### If the relays of both callers crash

No report shows any session then, and the record equalled that of a call that nobody joined. Its `is_complete` now needs positive evidence.

| Evidence | Verdict |
|---|---|
| The leader saw the call listed as active | Rejected on paper: followers write records too, and a short call may never be listed. |
| The relays report at the time of the deletion | Rejected on paper: they may have restarted between the hang-up and the deletion. |
| No gap in the reports since the participant's last known session, or else since the admission | Chosen. It needs a lower bound on the admission time on every node: 8 bytes a call, in memory only. |

After a close, only the relay that reported it must be continuous; otherwise all relays of the ticket. The answer errs toward unknown: an unanswered
call is incomplete if it preceded the node's start or a spare relay is down. In the benchmark, none of 320,000 records was incomplete across a leader's crash.

## Freezes

Payloads are opaque, and existing applications mark no key frames.

| Option for unmarked video | Verdict |
|---|---|
| No figure | Changes the field's type, for all existing applications. |
| The frame after a request is a key frame | Wrong for an encoder that ignores requests, whose freezes are the longest. |
| A frame of several packets and 2.5 times the recent mean | Chosen, and labelled as estimated. A stream without such frames counts as independent frames, which is the earlier rule. |

The ratio finds [only half of the key frames of real encoders](bugs/K258-unmarked-key-frames.md), so it is lower after a request.

## Key-frame requests

The same model requests a key frame once the packet after a gap is past its deadline, unless a key frame has followed or the application has asked.
Simulated, mean of 3 seeds. The lab's application makes its own requests in all rows.

| Scenario | Layers | video0 frozen | video0 decodable kbit/s | video1 decodable kbit/s | Audio on time |
|---|---|---|---|---|---|
| video_residual_loss | None | 1.54% | 396.9 | 455.0 | 100% |
| | video0 | 1.01% | 398.1 | 456.3 | 100% |
| | All (chosen) | 0.99% | 398.3 | 467.8 | 100% |
| Recorded mobile links | None | 18.49% | 240.0 | 285.1 | 99.52% |
| | video0 | 16.33% | 245.2 | 284.3 | 99.49% |
| | All (chosen) | 16.40% | 245.0 | 290.2 | 99.54% |

## Cost

Simulated, against the commit before. No promise was broken in 150 new seeds of the fault search, before or after. On two seeds each of mobile_access,
deadline, wire_cost_audio and capacity_fall, false and missing statuses stayed at 0. The bytes of wire_cost_audio went from 6.23 to 6.24 per payload byte.

On real processes, two runs with 194 calls, reopenings and 12 relay faults had 742,277 deliveries, and no wrong count, status or record.

## Complaints of a record checker that are not false answers

A model-written checker compares the SDK's figures and the records with the packets of a mesh under random faults. These kinds of complaint remain.

| Complaint | Evidence |
|---|---|
| Too few or too many expected packets, or such a gap, in an outage that lasts from the opening or until the end | The difference is in `estimated_packets`. The peer paused, spoke or was suspended in that time, and nothing that said so had arrived. |
| An instance that is offline throughout, or hears no report, expects no packet of a layer | It has [the input of a call that nobody joined](undecidable-statuses.md), or of a peer without video. |
| One node has `is_complete = false` | It [missed records](bugs/K1184-needless-incomplete-records.md) of a relay that crashed during its own fault, and the call began while its ledger lagged. |
| `GET` returns other tickets than `PUT` | The region of their relays was down, for which docs/control-api.md promises new ones. |
| A message is `UNKNOWN` a second after the peer's move | The successor took 1.1 s to connect, so the message had gone to the older instance. |
