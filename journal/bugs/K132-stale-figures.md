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

## The loss of an idle link

The views showed routing's estimate, which on an idle link decays with a time constant of 20 s. After a busy period, the
many old datagrams outweigh the few new ones for even longer.

A trunk without audio now also reports the exact share of its datagrams that were lost in the last 10 s. The views and
the metric show that, and the views name the window. Routing and admission keep their estimate, and no datagram is added.

On real processes, `links` showed these percentages from a to b after 40 s of 15% loss had ended (one run each):

| Seconds after the end | 5 | 10 | 20 | 40 | 60 |
|---|---|---|---|---|---|
| c2b4848 | 11.1 | 8.6 | 5.4 | 1.9 | 0.7 |
| With the fix | 10.3 | 0 | 0 | 0 | 0 |

The figure is noisier, since the window holds only tens of datagrams. A load report grows by up to 3 bytes per trunk.
`IdleTrunkLossTest` in tests/mesh was an expected failure; `MeshViewTest` and `DashboardTest` check the label.

`LinkStatistics::lost_datagrams` was never counted, so two link tests that expect 0 could not fail. It is counted now, and they pass.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- In Chromium, on a real cluster, unreporting relays were unknown, a killed node was named and omitted sessions had
  their note, without a script error.
- The views followed idle loss within 12 s, kept a cut through a full restart, and survived a truncated history file.
