# K149: over TLS, 1 to 2% loss starved audio of high rates

**Found by** a model-run test of the SDK (`sdk/tls_loss_starves_high_rate_audio.py`): 58 to 86% of 256 kbit/s audio at 2% loss and a round trip of 120 ms.

**Cause.** Random loss bounds TCP's rate in segments, and audio streams had segments of 536 bytes whatever their rate.

**Fix.** Above 64 kbit/s, the segments grow in proportion to the ticket's audio rate.

**Test.** `TlsTransportTest.SegmentHoldsTwoAudioPacketsOfAHighRate` fails without the fix. The original case has 99.4 to 100%.

**Not fixed.** The size ignored a later change and a higher rate of the peer, until [K987](K987-patch-keeps-small-segments.md). Audio above the bound of full segments still starves.

## Test of the fix

A model-run test found a regression (`media_fixes/small_mtu_stops_high_rate_tls_audio.py`): the small segments were also what passed a silent MTU of 576, so calls of
128 kbit/s lost all audio there. Full segments are now used only above 160 kbit/s, where a packet does not fit a small one, so lower rates behave as before the fix. A stream with
full segments that stalls for three round trips and 300 ms is redialled with small ones. `AudioOfAHighRateFallsBackToSmallSegments` fails without that.

That case has 100% again. At 256 kbit/s, an MTU of 576 from the start gives 100%, and one in mid-call costs about 1.1 s of audio, which it did not before the fix.
A rerun of the original case had one of 8 flows at 96.1%, and the others at 98.5% or more: 2% loss at 120 ms remains marginal for TCP at this rate.

An outage of a second counted as such a stall too (`late_fixes/short_outage_shrinks_tls_segments.py`). A stall is now no evidence of a small MTU within 1 s of an unanswered
SYN, and that case has 98.1 to 100% (one run). `AudioOfAHighRateKeepsFullSegmentsAfterAnOutage` fails without that. A first attempt kept small segments only if the
next dial succeeded. It failed, because that dial came after the outage.

A model-run test of that found that a SYN in flight counted too, which delayed the fallback at a small MTU by up to 5.8 s (`last_fixes2/small_mtu_after_outage.py`). The answer must now
be overdue. `TlsOutageTest.SynInFlightDoesNotPostponeTheFallbackToSmallSegments` fails without that.

An outage that ended with a smaller MTU still waited out that second, and then the backoff of its dials. Now a replacement whose SYN was answered and whose handshake stalls is
evidence at once, and the fallback dials without backoff (`TlsOutageTest.OutageThatEndsWithASmallMtuCostsOneStall`). The longest gaps after the outage, on real processes, in seconds:

| Round trip, ms | 20 | 40 | 80 | 120 | 180 |
|---|---|---|---|---|---|
| ec7ab6e (one run) | 0.2 | 0.4 | 0.7 | 0.6 | 1.6 |
| Before (two runs) | 1.5 | 1.9 | 2.0 | 2.2 | 2.6 |
| Now (two runs) | 0.8 | 0.9 | 1.1 | 1.6 | 2.2 |

That is what a small MTU costs without an outage, since only a stall shows it. So the script still fails at 180 ms, and that test reports the stall as an expected failure.
The case of the plain outage still passes, with a mean of 99.1%.

## Repair of the faster fallback

A model-run test found that a second outage, 0.15 s after the first, stalled the replacement's handshake and so shrank the segments of 10 of 12 calls (`tls_fixes3/tls_faults.py`).
That evidence is removed, and only the dial without backoff remains. Its test replaces the one above (`TlsOutageTest.FallbackAfterAnOutageDialsWithoutBackoff`).
The gaps of the table are now 1.3, 1.5, 1.7, 2.1 and 2.3 s, so most of the extra second remains.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Found a regression: over TLS with a silent MTU of 576, calls admitted at 128 kbit/s got 0 to 57% of their audio,
  against 100% on ec7ab6e.
- The small MTU passes. One outage of 1 s is taken for a small MTU, after which 256 kbit/s at 2% loss mostly has 41 to
  93% of its audio, as on ec7ab6e. This is open.
- Reran the case with a small MTU, which had 100%. The limit after a short outage was read only.
- Two outages 0.15 s apart shrank the segments of 10 of 12 calls at a full MTU. That evidence was then removed.
- After the repair, two outages leave 99.8% of audio.

`TlsOutageTest.SecondOutageDuringTheReplacementsHandshakeIsNoSmallMtu` fails without that repair.

## Links near the audio's rate

[K1062](K1062-copies-collapse-a-narrow-tls-link.md) fixed most of the collapse above that rate. `tls_collapses_at_the_audio_rate` is the expected failure for the rest.
