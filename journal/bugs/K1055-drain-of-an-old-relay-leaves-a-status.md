# K1055: the drain of a relay of 0.3.0 leaves healthy Chromium calls `degraded`

**Found by** a model-run test of the upgrade, for 10 of 10 participants that shared the relay in one run, and 2 of 6 in another. They lost no audio.

**Cause,** from the events and the code. The old instance reports `receive_loss` after its successor's only status, and 0.3.0 lacks [K1050's request](K1050-takeover-from-a-live-shared-relay.md) to repeat that.

**Fix.** The successor repeats its status 2.5 s after the last notice of a sibling that served beside it. That also covers a relay that crashes between its status and its request.

**Test.** `TurnFailoverTest.SuccessorRepeatsItsStatusOnceTheNotices*`, which failed without the fix. On real processes with a relay of 0.3.0, 5 of 6 participants stayed degraded before it, and 0 of 4 with it.

**Cost.** One more `degraded: false` after a takeover from a live relay. The old release's false status still lasts for about 2.7 s.
