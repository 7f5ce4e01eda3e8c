# K1182: messages stayed at 1 to 2 kbit/s after an outage or a dip

**Found by** a model-run check of a recorded mesh, on real processes, in 2 of 6 runs. 3,400 bytes took 17 s after a cut of 1.5 s, on a link that carried all video again, and the later messages were still waiting at the call's end.

**Cause.** For a few seconds after such a fault the link looks as if audio filled it, so the rate may fall to 1 kbit/s ([K734](K734-messages-displace-audio.md)). Each acknowledged segment adds only 0.25 kbit/s, and a segment then takes 4 s.

**Fix.** Once the path has not looked narrow for 2 s, the rate is at least 8 kbit/s, the least of any other path.

**Cost.** On 96 links of 84 to 130 kbit/s with four queues, 164 of 2,304 windows were bad, against 162 before and 156 without messages (virtual time).

**Test.** `MessageChannelTest.RateRecoversAfterThePathHasLookedNarrow`.
