# K1191: a new instance turned a time without frames into a freeze

**Found by** a model-run test of [K1180's fix](K1180-freezes-around-pauses-and-starts.md), on real processes, and before that fix too. A sender that replaced its instance, and offered no frame for 4 s, gave a freeze of 4 s.

**Cause.** The new instance's layers have no decodable frame, so its reports did not keep the picture up to date.

**Fix.** The video counts as stopped while that instance has offered none, as it did after a handover.

**Cost.** After a restart whose first report precedes its first frame, the picture has a second to start, as in a new call.

**Test.** `FreezeRecordTest.NewInstanceOfTheSenderThatOffersNoFrameIsNoFreeze`.

**What remains.** A new receiver counts a freeze if the sender has offered video earlier, and does not answer its request for a key frame (the expected failure `FreezeRecordTest.NewReceiverIsExpected*`). It has no picture in that time,
and takes the last frame for [a lost only frame](K733-no-key-frame-is-requested.md). No fix was tried.
