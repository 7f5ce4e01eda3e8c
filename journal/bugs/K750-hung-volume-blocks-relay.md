# K750: a hung volume stopped a relay's reports, deletions and drain

**Found by** a model-run test of faults from public reports, with a FUSE mount that has no server.

**Cause.** The loop that sends reports and reads signals also wrote the clock state. The same loop read the keys and the certificate of TURN at `SIGHUP`, a control node's signal loop read its configuration,
and the exit joined the thread that writes the identity file.

**Fix.** All five use `DiskThread`: the newest task replaces one that has not started, and the exit waits at most a second for it. A reload reads on that thread, and the loop applies the result.

**Tests.** `RelayGroupTest.a_relay_reports_and_drains_while_its_writes_hang` and `nodes_stop_although_a_reload_waits_for_its_volume`; `DiskThreadTest`.

**Cost.** Three more idle threads in a relay, and one in a control node. A start still waits for the volumes that it reads.

**A fault of the fix, found by CI.** Each `SIGHUP` discarded the previous load even if it had finished, so signals under 20 ms apart starved the reload.
`ResourceLimitTest.relay_with_a_full_log_pipe_*`, which needs over 2,048 reloads, took 53 s in one run and timed out in the next. Relays and control nodes now apply a finished load before they start another. The test is unchanged.
