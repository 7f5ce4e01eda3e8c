# K842: the softphone played nothing after its peer moved to a device with another clock

**Found by** a model-run test of the clients, on real processes. With the new clock 3 s ahead or 20 s behind, all audio was concealed and no frame was decoded for 15 s or more, while the SDK was `connected`.

**Cause.** Both receivers order and schedule by the sender's capture time, and kept the last played time and the transit times of the previous clock.

**Fix.** They start anew when the transit time changes by over 500 ms, which the SDK's deadline rules out for one clock.

**Cost.** A smaller change still costs up to that much audio, or delay.

**Test.** `SoftphoneClock.PlayoutContinuesAfterTheSendersClockChanges`.
