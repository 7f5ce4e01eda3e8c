# K96: The first video over TLS delayed audio

## Found by

A model-run test of the clients.

## How it showed

On 500 kbit/s, 14 of 16 new calls had under 98% of their audio, with gaps of up to 1.4 s
(`clients/tls_first_video_delays_audio.py`).

## Cause

Until its own stream was open, video took the main stream, before the link had measured any capacity.

## Fix

Both ends hold video until its stream is open. After 1.5 s it takes the main stream, since a network may allow no second
connection.

## Tests

`TlsTransportTest.AudioDoesNotWaitBehindTheFirstVideo` fails without the fix. The original case has 100% of audio in 8
of 8 calls, with gaps under 50 ms.

## Cost

The first video on a connection waits about three round trips, so by arithmetic part of it is late from a round trip of
about 100 ms.

## Test of the fix

A model-run test found that the link took that wait for a stall, and shed video for up to 4.8 s on an uncapped link. It
now draws no conclusion from the six round trips after its first video. That case delivers all video from 1 s on, and
`NewStreamLinkTest` fails without the change. The original case keeps 100% of its audio, with gaps of up to 153 ms.
After a relay's crash, video to a TLS caller now pauses for 1.8 to 2.4 s, against 1.1 to 1.7 s. That was not traced.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Audio of new TLS calls is much better, but behind 200 to 300 kbit/s 8 of 14 calls still had a flow under 98% at first.
  The fix shed starting video for up to 4.8 s on clean links, which was then fixed. After a relay's crash, downlink
  video stops for about 2.2 s, against 1.2 s in the release.
- Starting the camera over TLS passes, as does resuming it after 12 s. A change of address stops video for about 1 s
  (once 2.8 s with saturated cores), against 1.4 to 1.7 s on ec7ab6e.
- After a relay's crash over TLS, video returned within 0.6 s on real processes.

## Video after a failover

A model-run test found that a relay's crash stopped a TLS caller's downlink video for 2.3 s, against 1.1 to 1.7 s on
ec7ab6e. Every failover from a silent TLS link limited both directions to audio, because a timeout of TCP can hide a
fall of the capacity. The probes that lift that limit now had to wait for the video stream too.

A connection that has ended is no such timeout, so its failover keeps the known capacities. The longest gap on real
processes fell to 0.6 s. `TlsFailoverTest` fails without the change. A host that dies silently still takes the slow way.
