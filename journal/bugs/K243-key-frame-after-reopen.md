# K243: after a reopen, a key frame got OK and arrived truncated

**Found by** a model-run test of the clients. It was a regression of [K34](K34-policer-resets-on-reconnect.md)'s fix.

**Symptom.** Of two key frames of 180 KB on 1,000 kbit/s, 1.4 s apart with a reopen between them, the second lost 2 of 164 packets.

**Cause.** The relay's policer survives a reopen, and the SDK's started full.

**Fix.** A process keeps the policers of its last 1,024 closed calls, and a reopened call continues its participant's.

**Test.** `CallLifetimeTest.ReopenedCallContinuesTheBurstAllowanceOnAnotherClock`. In the finder's four calls, the second frame gets
`WOVENLINE_DROPPED` and none of it is sent. K34's case still passes.

**Cost.** 0.2.0 delivered that frame, because a reopen restored the burst.

**Open.** Another process, or an instance that is opened before the previous one closes, still starts full. No message tells it the relay's
state, and another burst at the relay would exceed K34's bound. `ParticipantTest.AcceptedKeyFrameOfANewProcessArrivesWhole` is expected to fail.

## Report of its tester

- Audio stays within its limits across reopenings. Key frames were not tested.
