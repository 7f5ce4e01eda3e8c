# K805: `GET /v1/regions` gave 200 with no regions after a restart

**Found by** a model-run test of the control API: for 0.3 s in each restart, and throughout a loss of the quorum. It also listed "(unknown)" beside a relay without reports.

**Cause.** The list was the ledger's directory, loaded or not, with its placeholders.

**Fix.** The list adds the relays that report, and skips placeholders. Without a current ledger, a node answers 503 in its first 2 s and while it knows no relay. That is the only cost.

**Test.** `ConnectivityTest.NodeThatRestartsWithoutAQuorumListsAllRegionsOrNone`.

**Its tester** saw 503, then only the reporting regions for 0.3 s, then all, and never an empty list.
