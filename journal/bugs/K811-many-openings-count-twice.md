# K811: `quality` counted an opening twice in a call with more than 16 openings

Found by a model-run test of the SDK under random faults. A participant that opened a call 21 times in 3 s had 1,640 packets on time; the nodes said 1,651 and 2,670.

**Cause.** Past 16 instances, the oldest was added to the next one and forgotten. A standby's repeat of its record then counted as a new instance,
and a repeat of the next one's record replaced the sum.

**Fix.** The first element holds the sum, and records of it and of the last 1,024 merged IDs are ignored. Instances with final counts are merged first.

**Cost.** Four bytes for each merged instance. Final counts that arrive after their instance was merged are ignored, so `quality.is_complete` stays false.
The IDs are not in a rewritten `live-sessions`, so a repeat that arrives after the node's restart can still count twice.

**Test.** `ParticipantQualityTest.RepeatedRecordsOfManyInstancesCountOnce`. The random run was not repeated.
