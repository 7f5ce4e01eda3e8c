# K198: reordering after a pause counted as an audio gap

**Found by** a model-run test of the SDK, as a lead: with DTX and 15% loss, `longest_audio_gap_us` was 188 ms against about 50 ms without DTX.

**Cause.** A silence was a pause only if the next sequence number ended it. If the second packet overtook the first, the time since the last report was a gap for good.

**Fix.** Such a gap stays provisional. When the first missing packet arrives, its send time shows how much of the silence was a pause.

**Test.** `CallStatisticsTest.PauseIsNoGapIfItsNextPacketIsOvertaken` had a gap of 306 ms.

**Cost.** The figure can fall again during the repair. If that packet is lost for good, its send time is unknown, and the time since the last report stays a gap.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The latest change was read only; nothing was found.
