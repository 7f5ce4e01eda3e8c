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

## Audio above 160 kbit/s (open)

Calculated. Segments of 536 bytes pass every MTU, but at 2% loss and 120 ms TCP then carries about 300 kbit/s, which [starved such audio](K149-small-segments-starve-audio.md). With full segments, only a stall shows a smaller MTU:
300 ms and three round trips, and then three round trips for a new stream. That exceeds 1 s from 117 ms on. A standing second stream with small segments would avoid the second part, so the limit is not physical. It was not built.
