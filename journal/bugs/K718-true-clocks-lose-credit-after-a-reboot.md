# K718: true clocks lost their credit after a reboot and a route change

**Found by** a model-run test of the deadline proof, on real processes. New long calls had no audio, for an hour or for good.

| Trigger | Cause | Fix | Test of `DeadlineProofTest` |
|---|---|---|---|
| A route change long after the reboot | A report that was a little wider than before kept the baseline pending | The trunk keeps the offset at which the baseline was reproduced, and compares later reports with that | `RouteChangeAfterARebootWithAWiderKernelBoundCostsNothing` |
| A route change before the reboot | The baseline had the earlier route's bounds | It has the current route if that is stable and differs by over 10 ms | `SmallRouteChangeBeforeARebootCostsNothing` |
| Siblings | Each announced the other's dispute as its own | A probe says that a dispute is inherited, and it is not passed on | `SiblingsDoNotSustainEachOthersDispute` |
| A route that shortens in one direction, which the property test found | With probes closer than the round trip, no exchange confirmed the shorter one | The first short exchange stays the reference | `OffsetBoundsTest` |

In `TrueClocksGiveNoFalseBoundAndEndWithCredit`, 4,000 new cases have no false bound, and 51 end without credit. 50 of those have two routes with about the same round trip; the other, seed 300302, was not traced.

**Cost.** One new field in a probe. A relay of 0.3.0 ignores it, so the loop can persist until both siblings are upgraded.

**What failed.** Giving credit after a route change *during* the reboot, if one delay or their difference is unchanged, and covering the earlier delays. It restored the credit of
`NtpConfirmsWallClockAfterRouteChange...`, but `OneProbeThatMatchesTheBaselineByChance...` then had a bound that was false by 30 ms, and a `RouteChangeTest` by 111 ms. A true clock on 330/40 ms has the timestamps of one that is 35 ms behind on 365/5 ms.
So that case stays an expected failure, which now exempts only the cost.

A first version of the first fix accepted any report once the route had changed. The property test showed a wide report that narrowed to a false time.

**What remains.** That case, and a route change that keeps the round trip and moves delay to the other direction. It has the timestamps of a standstill, so the trunk covers both for an hour.

After a reboot onto a route with another round trip, a true kernel has the timestamps of one that is off by half of it (`UndecidableDiscardTest.TrueKernelThatReboots*`). Only a sibling that has not rebooted could tell them apart,
and callers move to that sibling by themselves. With one of two relays rebooted on a trunk of 500 ms round trip, new calls had 98.7 to 99.5% of their audio, and gaps of up to 1.2 s (simulated, 3 seeds). A confirmation by the sibling was not built.

No independent test has tried this fix yet.
