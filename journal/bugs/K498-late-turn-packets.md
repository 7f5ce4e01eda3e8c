# K498: a stall before the send gave a TURN client late packets

An SDK checks the deadline itself. For a TURN client the egress did, during its poll, and the rest of that poll came before the flush. On a stream, messages also waited behind the
previous write without a further check.

A datagram now carries its deadline into `SendBatch`, which reads the clock directly before each `sendmmsg`. The kernel can preempt that call between messages, so one with under 150 ms left starts a call
of its own. A stream's queue is checked when its write starts. The tests are `UdpFamilyTest.DatagramsThatExpireBeforeOrDuringAFlushAreDropped` and `TurnCall.MessagesThatExpireBehindAWriteToAStreamAreDropped`.
The saturated run of `mixed_clients` that found the fault was not repeated.

## A pause between the check and the system call

`experiments/send_deadline.cc` sends datagrams without a pause, and gets `SIGSTOP` at random times. These are real processes on loopback, with three runs of 20,000 stops for each row.

| Check of the deadline | Datagrams that were late across a stop | Needs |
|---|---|---|
| The clock, directly before the call | 105, 73 and 88 | |
| **The same, and a restartable sequence that ends with the call** | 0, 0 and 0 | x86-64 and glibc 2.35, and no privilege |
| `SO_TXTIME`, and a BPF filter on the interface that drops expired packets | 0, 0 and 0 | The right to load BPF and to change the interface |
| `SO_TXTIME`, and the `etf` queueing discipline | Not run: this kernel lacks it | The right to change the interface |

The relay now uses the restartable sequence (`net/guarded_send.h`) for every batch that has a deadline. `linux/rseq.h` documents that the kernel clears a thread's `rseq_cs` field when it preempts or signals the thread
outside the section. So the relay sets that field, reads the clock, and enters a section that tests the field and makes the call. After an interruption it checks the deadlines again. The ninth attempt in a row has
no guard, because a tracer may interrupt each one. The test is `UdpFamilyTest.DatagramThatExpiresAfterItsLastCheckIsDropped`.

The BPF filter would also cover a preemption inside the call. It was rejected because the packaged relay runs without those capabilities. `tc-etf(8)` says that `etf` drops a packet whose time has passed, and has a deadline mode.
But it needs `CLOCK_TAI`, which a step of the wall clock moves, and `sch_etf.c` drops the packets of every socket without `SO_TXTIME`. Neither covers the device's queue or a pause of the virtual machine after the check.

Two earlier versions of the experiment misled. With 1,500 stops, the plain check had no late datagram either. Counting every late datagram gave 0 to 11 in 10,000 stops for each of the three checks, probably from stalls of the virtual
machine, so the count now includes only those that were created before a stop.

## What remains

| Stall | Packets that can be late |
|---|---|
| Of the kernel or the virtual machine, between the clock reading and the send of the first message. Without the guard, of the process too. | That message, which is at most one GSO batch to one client |
| There or later in that system call, for over 150 ms | Its other messages, at most 63 |
| In the kernel's transmit queue, in a TCP write that has been checked, or on the client's link | Whatever waits there |

No check of the sender can be atomic with the arrival: the machine can stop after the last one, wherever that is. Only the receiver can close this gap, as the SDK does, and a TURN client has no such check.

A packet that the last check drops counts in the relay's drop counters. The quality record has already counted it as on time, like one that the client's link loses.
