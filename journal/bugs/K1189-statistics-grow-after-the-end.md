# K1189: a replaced instance's statistics differed from its record

**Found by** a model-run check of a recorded mesh, on real processes. After a suspension of 0.7 s, in which another device took over, the SDK expected 65 packets more than `quality`.

**Cause.** The relays get the counts of the moment at which the instance stops. Packets and reports that it read afterwards still raised its own.

**Fix.** An instance that has ended counts neither.

**Cost.** None measured.

**Test.** `InstanceOrderTest.StatisticsOfAReplacedInstanceStayThoseOfItsRecord`.
