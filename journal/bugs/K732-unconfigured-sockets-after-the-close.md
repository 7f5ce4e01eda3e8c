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

The kernel can still send such a reset after an aborted stream, a longer outage or an exit, unless the host sets `fwmark_reflect`.

On a loaded host, the original case counted 6 such packets among its 4 calls in 4 of 7 runs, and none in the others. They were not traced, so resets are only the likely cause.

**Tests.** `ConfiguredSocketTest`.
