# K101: A key frame over 64 KB was cut off over TLS

## Found by

A model-run test of the clients.

## How it showed

Of 110 packets of a frame, 55 to 75 arrived on a perfect link (`clients/tls_key_frame_truncated.py`).

## Cause

Every stream dropped what exceeded 64 KiB, and a link over TLS retransmits no media.

## Fix

The video stream takes 1.5 MiB, the most video that a link queues. The link's wait for acknowledgements bounds what
follows a frame.

## Tests

`TlsTransportTest.LargeKeyFrameArrivesWholeBeforeAndAfterItsStreamOpens` fails without the fix. In the original case 12
of 12 frames are whole. The fixture now authenticates its video stream, whose backlog exceeds the limit on
unauthenticated datagrams.

## Cost

Up to 1.5 MiB of memory for a caller whose frames are that large.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Key frames of 100 and 200 KB arrived whole over TLS in both directions, 12 of 12, and left audio whole on a link of 3
  Mbit/s.
