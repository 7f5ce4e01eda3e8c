# K131: A lookup showed a dead call as healthy

Found by a model-run test of the dashboard. For 12 s of total loss on both access links, the lookup had no finding.
Neither had it for 13% loss on a downlink.

## Cause

A relay described a session by its last heartbeat, without that heartbeat's age.

## Fix

The description has `silence_ms`. A silence of 2 s and a lossy downlink are findings.

## Test

`MeshViewTest.SilentCallerAndLossyDownlinkAreFindings` in tests/control.

## Cost and limits

Not fixed: if both callers are cut off, the totals and `status` show nothing until they return, because a relay cannot
tell them from callers that have gone elsewhere. Counting silent callers would make a healthy call degraded for 8 s after
such a move. `ReportKnownIssue.CallWithBothCallersCutOffIsNotCountedAsDegraded` in tests/mesh is expected to fail.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- In Chromium, on a real cluster, silent callers and a lossy downlink were findings. A lossy uplink was not.
