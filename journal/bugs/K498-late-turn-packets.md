# K498: a stall before the send gave a TURN client late packets

An SDK checks the deadline itself. For a TURN client the egress did, during its poll, and the rest of that poll came before the flush. On a stream, messages also waited behind the
previous write without a further check.

A datagram now carries its deadline into `SendBatch`, which reads the clock directly before each `sendmmsg`. The kernel can preempt that call between messages, so one with under 150 ms left starts a call
of its own. A stream's queue is checked when its write starts. The tests are `UdpFamilyTest.DatagramsThatExpireBeforeOrDuringAFlushAreDropped` and `TurnCall.MessagesThatExpireBehindAWriteToAStreamAreDropped`.
The saturated run of `mixed_clients` that found the fault was not repeated.

## What remains

| Stall | Packets that can be late |
|---|---|
| Between the clock reading and the kernel's send of the first message | That message, which is at most one GSO batch to one client |
| There or later in that system call, for over 150 ms, as by a pause of the virtual machine | Its other messages, at most 63 |
| In the kernel's transmit queue, in a TCP write that has started, or on the client's link | Whatever waits there |

No check can be atomic with the send. Two options would only shorten the first row, and were not built: a restartable sequence covers the few instructions in user space, and `SO_TXTIME` needs the `etf`
queueing discipline on the operator's interface.

A packet that the last check drops counts in the relay's drop counters. The quality record has already counted it as on time, like one that the client's link loses.
