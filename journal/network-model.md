# One network model for the emulator and the simulator

**Problem.** If `run` and `simulate` each implemented the link conditions, every disagreement between them could be the
lab's. The emulator carries datagrams on many threads in real time, and the simulator needs one result per seed, so a
shared model must have almost no shared mutable state.

**Design.** These were decided by reasoning; only the chosen forms were built and measured.

| State | Rejected | Chosen |
|---|---|---|
| Conditions | One mutable table with an undo log: a lock per datagram, and undoing overlapping events is error-prone | An immutable state per span of time, rebuilt from the active events. The checker looks up past times in the same timeline. |
| Outages (`burst_ms`) | A two-state chain per link: all relay pairs of two regions must see the same outage, so it would be shared | A function of seed, link and time: each slot redraws the state with a chance of 1/16, and a lookup hashes backward to the last redraw. |
| Caps | A queue of packets under a lock | One atomic "busy until" per direction (the generic cell rate algorithm), which is also the policer. |
| Order under jitter | Per region link: with thousands of datagrams a second every delay becomes the maximum, and jitter vanishes | Per source and destination, applied last. |

A first idea, to keep order on each segment and add the delays, was wrong on paper: with both segments evaluated at the
send time, datagrams sent at 0 and 1 ms that leave each segment at 20 ms arrive at 40 and 39 ms.

**Cost of the simplification.** All conditions are read at the send time, so a second cap on a path (a caller's link, then
the region link) sees the traffic before the first one has spaced it, and a cut spares what is in flight.

**Checks.** `tests/network` measures each condition against its setting: for example, 15% in 10 ms outages gives 15 ± 1.5%
and 10 ± 0.8 ms over 100 s. Of 83 re-saved forms of a scenario and of the round-trip table, none was misread. Semicolons,
tabs and trailing separators were rejected at first and are now read; the rest get an error with the line.

## Packet queues, varying caps and TCP

| Need | Chosen | Not chosen |
|---|---|---|
| A cap that varies | The rate is a hash of link and time, and a packet's finish time integrates it. Threads and machines agree without state. | Using the rate at the time of arrival: a packet behind a 600 ms queue would leave at a rate three draws old. |
| Competing TCP | CUBIC packet by packet, advanced whenever a datagram reaches the cap. It needs no timer, so `run` and `simulate` share it. At 1% loss it is within 20% of the Reno response function. | Kernel TCP through the emulator cannot be simulated. A fluid model has no bursts, and never loses the last slot of a queue to an audio packet. |
| Key frames on demand | The frames after an extra key frame shrink until it is repaid. | Without that, one request a second at a multiple of 12 is a third over the ticket's rate, and the test would measure the policer. |

The TCP model has no retransmission timeout, so after an outage it returns sooner than Linux would.

## Details of the model in 0.3.0

- **Queues.** Queued datagrams leave sooner if the cap rises, unless that was injected after they came. A fall does not delay them.
- **`competing_flows`.** They send 1,500-byte packets with CUBIC, meet the link's loss, and have its round trip plus 20 ms. They have no pacing, HyStart or retransmission timeout, and restart after 2 s without any datagram on the link.
- **Traces.** Datagrams share an opportunity or span several, and unused bytes are lost. At time zero, or at the start of its event, each caller is at an offset that depends on the seed, and is the same in both directions if the periods are equal.
