# K1124: false bounds of the property test that have no proof

Open. **Found by** `RandomClockFaultTest.FalseKernels*`. Of 100,000 new cases from seed 11000000, 154 have a false bound. 148 are of the [two undecidable kinds](K1004-undecidable-false-bounds.md#false-kernels), and these are not.

| Seed | False by | History |
|---|---|---|
| 11048891 | 3 ms | Three standstills of one relay, and a route that moves 32 ms |
| 11024408 | 8 ms | A false reboot, a restart, a route change and a false step |
| 11075244 | 17 ms | A false step, a false reboot and two route changes |
| 11012148 | 29 ms | A false step, a standstill and a reboot of each end |
| 11078876 | 56 ms | Two standstills, a false step and two route changes |
| 11012335 | 58 ms | A false reboot, a standstill and two route changes |

**Tried.** [K1121](K1121-wide-report-cancels-a-step.md) and [K1122](K1122-steps-and-standstills-beside-route-changes.md) fixed each decidable cause that 140,000 earlier cases had shown. These six came from the check of that code, and no fix for them was tried.

**Test.** `UnexplainedSeedsHaveAFalseBound*` is their expected failure, with a bound of 60 ms.
