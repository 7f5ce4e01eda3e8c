# Independent check of the promises

The lab's load generator and checker were written together with the product, so they can share its blind spots.
`tests/independent/` is a model-written check that was written from the design, the manual and the public header, without
reading the protocol code or the lab's checker. It is not part of `ctest`.

```sh
make build && tests/independent/run.py --jobs 3   # about 7 minutes; or name scenarios
```

## Method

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

## Results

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

## Failures

The files are in `tests/independent/reproductions/`, for `wovenline simulate`. Simulated figures use the lab's checker.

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

## Errors in the check itself

Each correction was applied to the stored recordings, without a new run.

- It required 98% of flows that did not exist yet in the span.
- It called alarms false that followed real loss in the warm-up or during a peer's restart. The warm-up now counts.
- It ignored the 5 s after a span without a path, even once audio had resumed, which hid F8: only a gap of exactly
  1,000 ms in the figures gave it away. The exemption now ends at the first packet.

One scenario was run twice in round 1: `last_path` first had a region without relays (F4), and now kills that region's relay.
