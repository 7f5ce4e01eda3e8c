# K168: Video that resumed over TLS lost its key frame

## Found by

A model-run test of the clients and connectors.

## How it showed

After a pause longer than a firewall's idle timeout, 0.5 to 1 s of video was lost
(`sdk/tls_idle_video_stream_is_dropped.py`).

## Cause

An idle video stream sent nothing, so the firewall dropped its state.

## Fix

The streams of video and of copies send a TCP keepalive after 2 s of silence.

## Tests

`TlsTransportTest.IdleVideoStreamExchangesKeepalives` fails without the fix. In the original case 8 of 8 key frames are
whole.

## Cost

Up to four small packets every 2 s for an idle stream. One lost keepalive can close it, and the next video then opens
another.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Video over TLS was resumed after pauses with 10% loss and with a short outage, once each, with gaps like those of the
  release or shorter. A firewall's idle timeout was not tried.
