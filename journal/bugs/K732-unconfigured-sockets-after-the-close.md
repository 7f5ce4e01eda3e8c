# K732: after the close, sockets bypassed `configure_socket`

**Found by** a model-run test of the SDK on real processes. With UDP blocked and a close during an outage, each call sent about 180 packets through the default interface, and 5 of 8 hang-ups were lost.

**Cause.** No callback may follow the close, so the driver skipped `configure_socket`. But the hang-up went on opening TCP sockets, UDP ports and sockets for route lookups.

**Fix.** With that callback, each new network configures spare sockets (`SocketSource`), and nothing else is opened after the close. On Linux and Android, `connect` with `AF_UNSPEC` aborts a TCP socket and keeps its options,
so four spare sockets serve any number of dials. A dial from a new UDP port takes an existing one.

That left about 5 packets a call: the kernel's resets for the relay's segments to streams that were already closed, which have no socket and so no mark.
A configured stream now shuts down its output, and stays open until the relay closes it or 15 s have passed.

| Rejected, on paper | Why |
|---|---|
| Copy `SO_MARK` and `SO_BINDTODEVICE` | Setting a mark needs a privilege that Android apps lack, and the callback may set anything else. |
| Configure the spare sockets at the close | The network may be gone by then, which is when they are needed. |

**Cost.** With `configure_socket`, 4 more descriptors for a network with an IPv4 address, 5 for IPv6, and 10 without `bind_ip`. macOS, iOS and Windows cannot reuse a TCP socket,
so there such a call has four TLS dials for each IP family after its close; UDP is unlimited.

**Tests.** `ConfiguredSocketTest`.

## The remaining resets

On a loaded host, the original case still counted 6 packets in 4 of 7 runs. A capture of the same case with 24 calls showed that all are resets, of three kinds.

| How it showed | Cause | Fix |
|---|---|---|
| One call of 24, with a reset for each of the relay's SYN-ACKs | A dial was abandoned with its SYN under way, because another stream had delivered the hang-up. | The socket stays open until it is answered, or its last SYN is 0.6 s old. |
| One call of about 40 with that fix | A spare socket keeps the least round trip of its previous connection, so a new dial looked established, and `shutdown` aborted it. | `read_tcp_state` reports no round trip before the new connection has one. |
| 9 calls of 24 after an outage of 20 s, with 2 resets each | The caller had closed its socket after 15 s, but the relay's kernel still held that stream's output. | A relay resets a stream whose caller has been silent for 10 s. A reset gets no answer. |

With all three, 96 calls with outages of 4 and 20 s sent none (real processes, four runs).

**Cost.** With `configure_socket`, an abandoned dial keeps its descriptor for up to 0.6 s, and can cost the relay an empty connection. After the close, the next dial may wait as long for a spare socket.

**Tests.** `TlsTransportQueueTest.ConfiguredDialThatIsAbandonedCausesNoReset` failed without the first fix, and without the second. `TlsTransportTest.ServerDiscardsTheOutputOfAStreamThatHasFallenSilent` failed without the third.

**What remains.** The kernel answers any segment that finds no socket, and no socket option governs that answer, unless the host sets `fwmark_reflect`. So a reset, which has no payload, can still leave after an exit, an aborted stream,
a long outage with a relay of 0.3.0, or a dial whose first SYN-ACK was lost (the expected failure `TlsTransportQueueTest.ResetIsExpected*`). Keeping each dial open for the relay's 63 s of retransmissions would take 150 sockets in an outage.
