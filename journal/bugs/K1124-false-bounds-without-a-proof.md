# K1124: false bounds of the property test that have no proof

Open. **Found by** `RandomClockFaultTest.FalseKernels*`. Of 100,000 new cases from seed 11000000, 154 have a false bound. 149 are of the [two undecidable kinds](K1004-undecidable-false-bounds.md#false-kernels), and these are not.

| Seed | False by | History |
|---|---|---|
| 11048891 | 3 ms | Three standstills of one relay, and a route that moves 32 ms |
| 11024408 | 8 ms | A false reboot, a restart, a route change and a false step |
| 11075244 | 17 ms | A false step, a false reboot and two route changes. The last sample differs from the baseline by 30 ms, but the retained bounds match it. |
| 11012148 | 29 ms | A false step, a standstill and a reboot of each end. The last baseline is made from a claim that covers both times. |
| 11012335 | 58 ms | A false reboot, a standstill and two route changes. A report narrows just after a route has imitated a standstill. |

**Tried.** [K1121](K1121-wide-report-cancels-a-step.md) and [K1122](K1122-steps-and-standstills-beside-route-changes.md) fixed each decidable cause that 140,000 earlier cases had shown. A sixth case of this check, 11078876, was fixed too. Three of these five were traced, and no fix for them was tried. The earlier code has the same false bounds.

**Test.** `UnexplainedSeedsHaveAFalseBound*` is their expected failure, with a bound of 60 ms.
