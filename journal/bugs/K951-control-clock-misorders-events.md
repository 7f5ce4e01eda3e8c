# K951: a control node with a false wall clock left connected callers `degraded` in the event stream

**Found by** a model-run test that set one node's clock 60 s ahead. A reader that changed nodes and ordered the statuses by `time`, as documented, ended with 4 of 4 participants degraded.

**Cause.** Each node dated events and records by its own clock.

**Fix.** A node takes the relays' time if a majority of the known relays and itself differs from it by over 1 s in one direction (`RecordClock`). It uses the latest estimate of the last minute, because a stall of either side makes an estimate early.

**What failed.** The first version took the upper median of the running relays, as tickets do. Its tester set one relay of two an hour ahead, and all three nodes then misdated 80 of 80 events.

**Tests.** `CallRecordTest.NodeWhoseClockDiffersFromThoseOfTheRelaysUsesTheirTime`, which failed without the fix, and `RecordClockTest`.

**Cost.** If most relays agree on a false time, records have it too. Errors under 1 s remain.

The finder's script passes on real processes with the fix (one run).
