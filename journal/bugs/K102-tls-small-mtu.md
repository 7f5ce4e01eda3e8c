# K102: A silently smaller MTU lost most video over TLS

## Found by

A model-run test of the clients.

## How it showed

With packets over 1,400 bytes dropped without ICMP, 21 to 32% of video arrived (`clients/tls_small_mtu_loses_video.py`).

## Cause

The video stream used full segments, and the kernel does not probe the MTU by default.

## Fix

Its segments have at most 1,220 bytes, and 536 after a stream that failed within 6 s of its dial.

## Tests

`TlsTransportQueueTest.VideoPassesAnMtuOf1280WithoutIcmp` fails without the fix, and
`VideoStreamThatFailsSoonReopensWithSmallSegments` covers a smaller MTU. The original case delivers 100% in 8 of 8
flows.

## Cost

About 1% more header bytes, and 7% with the small segments, which an early reset for congestion also selects.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- With silent MTUs of 576 and 1,000 bytes, from the start, in mid-call and with a late camera, video was whole after a
  few seconds and audio was unharmed.
