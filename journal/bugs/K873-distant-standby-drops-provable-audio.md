# K873: a distant standby dropped audio that its caller could prove

**Found by** the scenario `extra/calls_on_wide_clock`, which missed 2 s of one flow's audio on its own seed after an unrelated change of timing.

**Cause.** The sender chose the receiver's standby in its own region as the egress. That relay was 220 ms from the receiver, charged the round trip of 440 ms, and dropped each packet as expired. The receiver had retained a bound through its primary,
and would have paid only the 220 ms. The heartbeat's `max_downlink_cost` of [K821](K821-standing-queue-silences-downlink.md) describes the primary's link alone.

**Fix.** A standby charges half of its round trip for audio that would otherwise have no time left. The receiver checks the deadline as before.

**Test.** That scenario has 99.53% of its audio without the fix, and 100% on seeds 1 to 6 with it.

**Cost.** A distant standby may send audio that its caller then discards.
