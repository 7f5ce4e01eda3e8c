# K132: The dashboard and `status` showed stale or partial figures as current

Found by a model-run test of the dashboard. Figures of a relay that had not reported for 34 s were current. A share
covered a whole outage of the page's node. Partial sums were totals, a killed node was not named, and omitted sessions
had no note.

## Cause

A relay counted as known while the mesh reached it, and the page kept its previous counters at any age.

## Fix

A running relay without a current report is `unknown`, with null figures. The page shows no sum over an unknown relay
and no share across an outage. It names its node on any connection error, and has the note.

## Test

`MeshViewTest.FiguresOfARelayWithoutACurrentReportAreUnknown` in tests/control, and `DashboardTest` in Chromium.
All four dashboard tests added since ec7ab6e were seen to fail with its scripts, while the four older ones passed.

## Cost and limits

Such a relay's `state` in `/v1/mesh` was `ready`.

Open: the loss figure of an idle link follows a change slowly. Such a link has few datagrams, so `LossEstimator` averages
over 20 s. A shorter memory would give routing a noisier figure, and was not tried.
`ReportKnownIssue.LossOfAnIdleTrunkOutlastsTheFault` in tests/mesh is expected to fail.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- In Chromium, on a real cluster, unreporting relays were unknown, a killed node was named and omitted sessions had
  their note, without a script error.
