# K117: above the audio rate, send results named the wrong packets

**Found by** a model-run test of the clients (`clients/audio_results_are_wrong_above_rate.py`).

**Symptom.** Of 750 packets, 125 got `WOVENLINE_DROPPED` and arrived, and as many got `WOVENLINE_OK` and were lost.

**Cause.** The client sent audio that its own policer had refused, and the relay's policer then dropped other packets.

**Fix.** The client drops refused audio as it does video. The relay then no longer reports that it polices, so the client itself keeps the peer's reports of that loss from starting a
recovery. The suspension of copies during an excess is gone, since no copy holds excess any more.

**Test.** `SendResultTest.AudioAboveItsRateIsDroppedBySenderAndCausesNoRecovery`. The original case has no wrong result in 750.

**Cost.** Audio above its admitted rate bursts by 600 ms at the tolerated rate, where the relay had allowed 1 s. For audio within it, see [K238](K238-audio-burst-is-dropped.md).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Sent audio above its rate through drains and crashes, over UDP and TLS. Every accepted packet arrived, and no dropped
  one did.
