# K167: A muted caller on TLS got little of its video

## Found by

A model-run test of the clients and connectors.

## How it showed

Behind 500 kbit/s, a caller that sent video but no audio received 0 to 42% of its video
(`sdk/tls_muted_caller_loses_video.py`).

## Cause

An acknowledgement waited for the next datagram, and each paced datagram of video renewed that wait. Over TLS, video
carries no acknowledgement.

## Fix

Over TLS, only audio starts or renews the wait of acknowledgements, probes and control messages.

## Tests

`MutedStreamLinkTest` delivers 4% of the video without the fix. The original case passes, with at least 97.8% in 10 of
10 calls.

## Cost

A muted caller sends bare acknowledgements, as one without video already did.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Muted callers and callers with comfort noise on 500 kbit/s received 92 to 100% of their video after the first seconds.
