# K255: call records or their sessions were lost, while `status` showed no problem

| Cause | Fix | 0.2.1 | Now |
|---|---|---|---|
| A live call has a history entry from its first failover, and the table held 500,000. | The limit is twice `max_calls` plus 500,000. Entries that only wait for late sessions may use half, so live and just-deleted calls always fit. | 234,092 of 640,000 records missing when 320 relays restart under 1.5 million calls (virtual time) | 0 missing, 0 incomplete |
| Any report 2 s after a deletion counted as complete, but a relay that was cut off gets the revocation only in the reply to that report. | The 2 s count from the relay's last overdue report. The entry then stays for 10 minutes, because the relay may have a backlog. | 10 of 16 records lacked a session (real processes) | 0 of 16 |
| A failed write dropped its records, and only logged that. | Records wait in a queue of 256 MiB. `status` and a metric show the failure or a hung disk, and a `LimitCounter` an overflow. | No sign in `status` or the metrics | Both show it, and the records are written after the repair |

A revocation can also be lost without any late report, with its leader. So a complete entry now stays until 15 s after the deletion, and is
written again for a session that raises the number of sessions which the counts prove.

Wrong guess: treating every call with an overdue relay as incomplete until the 15 s had passed. It delayed records that an existing test
expects after 2 s of timely reports. Waiting and retaining are separate questions.

Rejected, and not built:

- Keeping every entry for 10 minutes: 4.8 million entries at 8,000 calls a second.
- Counting each session without an entry as lost. A relay repeats sessions that a node already has through a peer, so that gives false alarms.

Tests: `CallHistoryTest.SessionOfAReopening*`, `CallHistoryTableTest`, `ApiTest.CallRecordsResumeAfterAFailedWrite`.

A node still loses the records beyond that queue (`UnwrittenRecordsTest`, an expected failure). With a disk that takes nothing and bounded memory, it can only drop them or stop admitting calls. The other nodes have them.
