# K31: One TLS stream without a ticket dropped other callers' audio

## Found by

A model-run test of bad input and limits.

## How it showed

50 Mbit/s of one-byte datagrams on one stream left ten other TLS calls with 92 to 93% of their audio, and no drop was
counted (`input/tls_stream_fills_shared_queue.py`).

## Cause

All streams shared one queue of 4,096 entries per worker, first come first served.

## Fix

A stream may hold only as many entries as remain free, so N flooding streams leave 1/(N+1) of the queue, whether or not
they have tickets. Unauthenticated streams have a queue of their own, and are closed after 1,024 datagrams, which puts
their CPU use under the handshake budget. Drops and closed streams are counted.

## Tests

`TlsTransportTest.ClosesAnUnauthenticatedStreamThatFloods` fails without the fix;
`DatagramQueue.FloodingStreamsLeaveRoomForAnotherAndTheirExcessIsCounted` covers the shares. The original case gives
100%.

## Cost

One hash table update per TLS datagram; not measured.

## What failed

Nothing. Closing a stream at a datagram shorter than a header was not built, because five-byte datagrams would do the
same harm.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Eight clients without tickets flooded a real relay and reconnected whenever it closed them. Ten other TLS calls kept
  100% of their audio.
