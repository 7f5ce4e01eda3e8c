# K149: over TLS, 1 to 2% loss starved audio of high rates

**Found by** a model-run test of the SDK (`sdk/tls_loss_starves_high_rate_audio.py`): 58 to 86% of 256 kbit/s audio at 2% loss and a round trip of 120 ms.

**Cause.** Random loss bounds TCP's rate in segments, and audio streams had segments of 536 bytes whatever their rate.

**Fix.** Above 64 kbit/s, the segments grow in proportion to the ticket's audio rate.

**Test.** `TlsTransportTest.SegmentHoldsTwoAudioPacketsOfAHighRate` fails without the fix. The original case has 99.4 to 100%.

**Not fixed.** The size follows the rate with which the caller opened the call, not a later change or a higher rate of the peer. Audio above the bound of full segments still starves.
