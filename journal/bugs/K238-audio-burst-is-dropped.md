# K238: an audio burst within the admitted rate was dropped whole

**Found by** a model-run test of the clients. It was a regression of [K117](K117-audio-results-above-rate.md)'s fix.

**Symptom.** When ffmpeg remuxed Ogg pages of 1 s into a gateway, 350 and 424 of 600 packets arrived. 0.2.0 delivered all.

**Cause.** The client's policer allowed 0.75 s where the relay's allows 1.25 s, and refused a frame as a whole.

**Fix.** The client polices audio by packet, and audio within its admitted rate may use the relay's whole burst. A lasting
excess still leaves the relay 0.5 s for packets that the uplink bunches. Raising both limits would have changed the relay's documented one.

**Tests.** `SendResultTest.AudioBurstsWithinTheAdmittedRateArriveWhole` and `OnlyTheExcessOfAnAudioBurstIsDropped`.
On real processes, the finder's six calls deliver everything, and K117's case has no wrong result in 750.

**Cost.** By reading: if the uplink bunches a burst of nearly 1.25 s with other audio, the relay can drop packets that got `WOVENLINE_OK`.

## Report of its tester

- The fix holds on real processes, and no regression showed.
