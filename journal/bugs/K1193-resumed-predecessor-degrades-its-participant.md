# K1193: a replaced instance that resumes leaves its participant `degraded` (open)

**Found by** a model-run check of a recorded mesh, on real processes. A device was suspended for 12 s while another took over. It resumed at a relay of another region, which reported its `peer_silent`. That stayed the last event of a connected participant.

**Cause.** As in [K965](K965-replaced-instance-degrades-its-participant.md), whose fix holds only a first status of `no_relay`.

No fix was tried. Holding `peer_silent` likewise would delay that event by up to 2 s, also for callers that were not replaced.

**Test.** The expected failure `ReplacedInstanceStatusTest.ReturnFromASuspensionIsExpectedToDegradeTheParticipant`.
