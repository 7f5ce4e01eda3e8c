# K131: A lookup showed a dead call as healthy

Found by a model-run test of the dashboard. For 12 s of total loss on both access links, the lookup had no finding.
Neither had it for 13% loss on a downlink.

## Cause

A relay described a session by its last heartbeat, without that heartbeat's age.

## Fix

The description has `silence_ms`. A silence of 2 s and a lossy downlink are findings. If both callers are cut off, neither can report that it is
degraded, so relays also count their silent primary callers. `/v1/mesh` has `silent_callers`, and `status` and the
dashboard list them as a problem. They are not counted as degraded, because a relay cannot tell them from callers that
have gone elsewhere.

## Test

`MeshViewTest.SilentCallerAndLossyDownlinkAreFindings` and `SilentCallersAreAProblem` in tests/control, and
`LoadReportTest.CountsCallersThatAreBothCutOffAsSilent` in tests/mesh.

## Cost and limits

`status` has that problem for up to 8 s after a failover that the former primary did not hear of. A relay drops a session
after 10 s of silence, and then counts its caller no more.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- In Chromium, on a real cluster, silent callers and a lossy downlink were findings. A lossy uplink was not.
- Silent callers show in `status`, and a cut trunk in `/v1/mesh`. The part on unreporting relays was read only.
