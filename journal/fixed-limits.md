# No silent limit (K260)

## Problem

Five tables overflowed at or near the customer's size, and none said so: the relay directory, the call histories, the mailbox, the exempt lanes and
the trunks within a region. Each had been sized alone, with its reason in a comment.

## Mechanism

A `LimitCounter` is a constant beside the limit, with a name and a sentence on its effect. It registers itself, and one monitor in each process turns
its count into a log line, a metric and a field of the node's inventory, which load reports and `/v1/status` already carry.

| Rejected, and not built | Why |
|---|---|
| Passing a counter object to each table | Routing and link tables are four constructors deep. The cost of adding a counter decides whether one is added. |
| One enum of all limits | Every layer would depend on it, and a control node could not describe the limit of a newer relay. |

The cost is a count for each process, so nodes in a simulation share it, and logic must not read it. `status` shows an overflow for 10 minutes,
since a total would stay a problem until the next restart. An overflow that harms nothing is not counted: a dead relay's outbox is always full.

## The limits

The constants were listed by a search of `src/` without `lab/`, for names with `Max`, `Capacity`, `Limit`, `Size` or `Count`; in `link/`, `client/` and
`clock/` only for the first two. Needs are computed, not measured, for 1.5 million calls, 8,000 of which end each second, 9,400 callers on a relay,
1,000 relays in 40 regions, and 64 workers. docs/limits.md has the values of the counted ones.

| Counter | Need | Suffices |
|---|---|---|
| `call_histories`, `incomplete_call_records` | 1.62 million after a restart of the fleet | From `max_calls`; it was 500,000 |
| `unwritten_call_records` | 3 MB between two writes | Yes; 16 s of a failed disk |
| `released_calls` | Calls that are neither deleted nor closed, for 24 h | From `max_calls`: 46 a second by default |
| `relay_directory`, `routed_relays` | 1,000, and those replaced in 20 minutes | Up to 2.4 replacements a second |
| `regions`, `former_regions` | 40 | Yes |
| `relay_updates` | 100 between two reports | Yes |
| `inspected_calls` | An operator's few | Yes; it was 16 |
| `trunk_history` | 63,000 | Yes |
| `unstored_requests`, `unforwarded_requests` | 500 for an append of 10 ms at 50,000 a second | Yes |
| `outgoing_requests` | 500 in flight over 250 ms, on 512 connections, with 512 waiting | Yes, with no margin in the connections |
| `http_connections`, `http_body_bytes` | 1,000 relays, 3,000 of peers, and the backends; 50 MB when 1,000 relays fetch a member list | Yes |
| `caller_sessions` | 28,000 with standbys | From `capacity_callers` |
| `tls_streams` | Depends on the callers' networks | **Only while at most 14% of 28,000 attachments use TLS** |
| `pending_handshakes`, `new_calls_per_report` | 28,000 and 9,400 | Yes |
| `caller_locations` | 36,000 hang-ups in 3 minutes, over all workers | Yes |
| `pending_session_records` | 30,000 in 10 minutes without a control node | Yes |
| `relay_handoff_bytes`, `relay_thread_messages` | Only a stalled thread | Yes |
| `region_relays`, `advertised_trunks`, `exempt_trunks` | 25, 63 and 1 in equal regions | Up to 320 relays in a region |
| `region_pair_lanes` | 1,600 for 25 trunks of 64 lanes | Up to 50 such trunks |
| `bottlenecks` | 1,560 region pairs | Yes |

| Without a counter | Why |
|---|---|
| `kMaxLoadReportSize`, 2 MiB | A full relay's backlog of 16 slices takes under 0.5 MiB, and records are sent in parts. Beyond it the relay logs a 413, and `status` names the relay. |
| Sessions, instances, routes and degradations of one record | For each call. The record counts what it omits, or sums it. |
| `max_quality_records`, `max_call_records_mib`, `max_calls` | Configured; the last gives 429. |
| Listings, diagnostics and searches in progress | The request gets 503, which has a metric. |
| Unsaved sessions, 65,536 | The whole file is then rewritten. |
| Sizes of configuration, state and live-session files | An error when the file is read. 1.5 million calls need under 1 GiB of the last one's 4. |
| Queued log lines, 2,048 | `wovenline_log_dropped_lines_total`. A log line about it would be dropped too. |
| Revoked calls, recent participants, hellos, notices, detours, path requests, gaps, report series | Caches: a miss repeats work or a request. |
| Deferred sends, 60,000 for each worker | Further packets leave at once. |
| Region indexes in routing, 256 | `regions` is reached first. |
| Paths, trials, searches and examined links | Budgets of work for each egress or poll; the search continues later. |
| Queues, stores and windows of a link | For each link. A trunk lane's 128 MiB hold 400 ms of 2.5 Gbit/s, which is what one core forwards. |
| Batches of sockets and pollers | The rest follows in the next batch. |
| Everything in `client/` and `sdk/` | For each call or app, independent of the mesh's size. |
| Fields of the wire format and of requests | Checked at the input, with an error. |
