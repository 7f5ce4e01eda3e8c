# K726: a drain by policy moved calls to paths that missed their deadline

Found by a model-run test of the runbook.

## How it showed

After `policy drain region`, calls alternated between the regions and kept half of their audio. After `policy drain link`, they stayed on a detour that lost 2 to 59%.

## Cause

The SDK could not tell a policy from a shutdown. So it moved at once, without a receipt in a new call, and both callers moved together although each had measured only its own move.
Routing assumed 290 ms for the mesh whatever the callers' links, and the policy's costs bought longer detours.

## Fix

- A relay tells its callers that a drain is optional. They then move only after a full trial with a delay of at most 330 ms, one after the other, and keep their drained standbys meanwhile.
- The ingress averages the time that each flow has left. A flow whose path under the policy leaves it less than 60 ms takes a second set of paths to its egress, which are searched, probed and
  balanced as usual, on a topology without the policy.

## Test

`PolicyDeadlineTest` and `DrainedRegionTest`. Both original cases keep 100%.

## Cost

`ServiceState` has a new field, and a relay with such flows probes two sets of paths. A move by policy takes 1 to 10 s longer. The SDK of 0.3.0 ignores the field, so
only the routes are fixed for it, and relays of 0.3.0 do not send the field. The detours around a failed hop still obey the policy for the few hundred milliseconds until the ingress has moved its flows.

## Independent test

It held for regions 70 to 170 ms away and for muted, TLS and lossy callers, and found [K837](K837-stop-after-a-policy-drain.md).

## No expected failure

What remains is in the code of the SDK of 0.3.0, which no relay can change. The simulator and `MemoryMesh` link only the current SDK, and CI builds no earlier release, so no test there can show it.
