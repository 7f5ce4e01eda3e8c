# K716: false kernels give late packets on an asymmetric trunk

Fixed in part. **Found by** the fault search, and shown on real processes by a model-run test: about 715 packets of 435 ms in each of three cases.

## Fixed: a true minority

Two kernels that were false from their first start outvoted a true one. A majority is evidence only against a kernel that has left an agreed time. Until three kernels of a region have agreed, or a neighbour has a
baseline, a relay's report now covers each outvoted kernel of its region that the distant ones do not exclude. The test is `MajorityThatIsFalseFromItsFirstStartDoesNotOutvoteATrueKernel`.

The cost: one kernel that is false from the first start of its region costs that region its error until it is corrected. A true relay that joins an established false region is still outvoted by the others.

## Open: nothing contradicts the kernels

| | Trunk | Kernel's error | Packet's age |
|---|---|---|---|
| A | 120 and 100 ms | 0 | 351 ms |
| B | 200 and 20 ms | -80 ms | 431 ms |

Every clock reading is the same in both, whether both ends have rebooted, or one has while the delays changed from A to B. `UndecidableKernelTest` plays both pairs, checks that their proofs are equal, and bounds the
error by 80 ms. So a rule that discards B's packets discards A's.

**Tried: no more credit than a flow needs** for its first second and 100 ms of repair (experiments/need_based_credit.patch). Simulated, three seeds each; the delay toward the receiver rises by 210 ms at 8 s.

| Rule | Audio with true clocks | Late packets with false kernels |
|---|---|---|
| The product | 100% | 2,101 to 2,103 |
| The need is measured anew on each route | 99.2 to 99.4% | 2,101 to 2,103, since the callers change their route |
| It is measured once | 71.6%, which breaks promises 3 and 4 | 0 |

Neither is kept, so their cost on world_mobile and the scorecard was not measured. `trust_wall_clock = false` remains the way to exclude this fault.

## Open: a second fault cancels the first

`FalseKernelsRarelyGiveAFalseBound` plays four random faults, of which about a fifth are false steps or reboots. 40 of 4,000 new cases have a false bound, of up to half of a trunk's asymmetry. In those that were traced, a standstill, a step or a route change of
about the error's size looks like its correction, or a report is too wide to show a step. [K1121](K1121-wide-report-cancels-a-step.md) and [K1122](K1122-steps-and-standstills-beside-route-changes.md) have fixed the decidable ones that were traced. [K1004](K1004-undecidable-false-bounds.md#false-kernels) has the proofs of the rest, apart from [K1124](K1124-false-bounds-without-a-proof.md).

Tried: each trunk also covers the last report that nothing had contradicted. That gave 18 false bounds in 2,400 cases in place of 22, and protects only until drift has widened that report, so it was not kept.

No independent test has tried this fix yet.
