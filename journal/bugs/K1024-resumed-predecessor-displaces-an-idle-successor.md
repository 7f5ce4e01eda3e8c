# K1024: a resumed older instance displaced an idle successor

**Found by** a model-run test of the SDK, as a lead from the code. On virtual time, the peer of a healthy muted call became `unreachable`, and then `degraded` for 2.3 s.

**Cause.** An older instance becomes the peer's current one after 300 ms without a packet of the newer. An idle instance reports only every 375 ms. Each such change also abandons the messages that are under way.

**Fix.** The timeout is 780 ms if the newer instance has sent only reports for 1.5 s.

**What failed.** With 780 ms for every instance, or for every one without media, a TURN client lost 0.4 s more audio when its stalled primary resumed (`TurnFailoverTest.StalledPrimaryDeliversNothingThatItsStandbyHas`).

**Cost.** If an idle successor dies while its predecessor runs, the predecessor is taken up to 480 ms later.

**Test.** `IdleSuccessorTest.ResumedPredecessorDoesNotBecomeCurrent`, which failed without the fix.
