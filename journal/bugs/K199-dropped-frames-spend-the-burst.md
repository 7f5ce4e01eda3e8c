# K199: dropped frames spent the SDK's burst allowance

**Found by** a model-run test of the SDK, as a lead.

**Symptom.** A key frame within the documented burst got `DROPPED` if the previous one had been dropped during an outage.

**Cause.** The policer was charged before the checks for a shed layer, a missing relay and a frame too large for the uplink.

**Fix.** It is charged last. A second policer still bounds the demand that the video allocator sees, so shedding is unchanged.

**Test.** `SendResultTest.DroppedFrameLeavesTheBurstAllowanceForTheNextKeyFrame` fails without the fix.

**Cost.** One more token bucket update per frame.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The latest change was read only; nothing was found.
