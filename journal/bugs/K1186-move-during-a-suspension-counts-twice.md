# K1186: a move of the peer during a suspension counted the outage twice

**Found by** a model-run test of the SDK, on real processes. A caller that was stopped for 10 s, while its peer moved to another device, expected 1,650 packets of 1,154.

**Cause.** The older instance's packets were estimated until the successor was heard. But the successor's first packets had waited in the socket, so its exact count covered the same time.

**Fix.** The estimate ends at the send time of the successor's first packet. Its uptime gives that time once later packets have narrowed the bounds of the successor's start.

**Cost.** None measured.

**Test.** `CallStatisticsTest.MoveOfThePeerDuringASuspensionCountsEachPacketOnce`.
