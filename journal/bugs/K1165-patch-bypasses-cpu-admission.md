# K1165: `PATCH` added video without a check of the relays' CPU

**Found by** a model-run test of the control API on real processes. Two relays admitted 230 video calls by `PUT`, but 1,106 that were admitted as voice and then changed. 0.3.0 does the same.

**Cause.** A rate change checked only the audio on the links. It raised the reservation of CPU, and nothing compared that with the capacity.

**Fix.** An increase that a running primary cannot reserve gets 429 `relay_capacity`. A decrease always passes.

**Test.** `PlacementTest.RateChangeGetsOnlyTheCpuThatAnAdmissionWould`.

**Cost.** A call on a full relay cannot add video, even if another relay has room, because a reservation does not move. For the same reason, a call whose primary is down is not checked.

**Its tester** saw the limit hold, except on a relay that the policy drains (550 of 550 changes passed). That now counts too.
