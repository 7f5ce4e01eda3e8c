# K1056: the crash of a partitioned shared relay costs Chromium 3.8 s, without an event

**Found by** a model-run test of [K1051's fix](K1051-partition-between-turn-relays.md), in 9 of 9 calls. It precedes that fix.

**Cause,** from the sessions and the code. The standby has taken over at the partition, and the clients have returned to the old relay. The standby still counts as serving, so it makes no new offer, and its two instances hear each other.

**Open,** without an attempt or a test. The standby cannot see the crash, and could only repeat its offer while its client sends no data.
