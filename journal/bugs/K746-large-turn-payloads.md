# K746: payloads above the path's MTU never reached a TURN client

A model-run test sent payloads of 1,449 to 1,468 bytes between two IPv6 clients, and none arrived. A smaller MTU lowered the limit in both families. The relay's socket forbids fragmentation, because the link layer finds its own MTU,
and a TURN client has no such layer.

`SendBatch` now allows fragmentation around each run of TURN datagrams above 1,232 bytes. The socket's options are switched, because in the probe mode a control message does not suffice. That costs two system calls for such a run, or six on an
IPv6 socket, and nothing for browsers, which stay below that size. Test: `SendBatch.OnlyDatagramsWithADeadlineAreFragmented`.

Payloads that are empty or above 1,468 bytes are still dropped, as the documents say. No WebRTC stack that was tested sends them.

No independent test of this fix has been made.

**Below an MTU of 1,260.** A model-run test then lost all payloads of 1,200 bytes over IPv4 with an MTU of 1,200, because IPv6's minimum was the threshold for both families. For IPv4 it is now 576 bytes.
Small datagrams share the system call of large ones, so a flush with video costs two more `setsockopt` calls. `SendBatch.DatagramsWithADeadlineCrossASmallIpv4Mtu` failed without the fix.
