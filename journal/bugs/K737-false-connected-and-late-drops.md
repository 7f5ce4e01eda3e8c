# K737: a false `connected` after an offline start, and `WOVENLINE_OK` without a relay

**Found by** model-run tests of the SDK and of a recorded mesh, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `connected` for 240 to 440 ms between `unreachable` and `degraded`, in 12 of 12 callers that opened offline | The status was held only for 300 ms from the start of an outage, and only in a call that had been connected. The peer needs a deadline from the contact to judge the audio. | A caller that has offered audio during an outage stays `unreachable` until it is degraded, or both receptions have been good for 700 ms. |
| Sends returned `WOVENLINE_OK` for 2.55 s without a relay, where the manual says 1.5 s | The limit was chosen for the stalls of recorded mobile links. | It is 1.5 s, unless the relay is still heard. |

With 1.5 s for a stalled uplink too, `DownlinkCarriesAudioDuringAnUplinkOutage` fell to 86.8%, below its bound of 87%. So sends still succeed for 2.5 s if only the uplink is cut
(the expected failure `SendResultTest.PacketsAreExpectedToBeAcceptedForLongerIfOnlyTheUplinkIsCut`).

No fix can meet both. The sender cannot tell a stall of its uplink from a cut before it ends. That test has a stall of 2.6 s among 1,000 packets, and permits 130 losses. The packets of the first 1.5 s expire in the queue.
Dropping the later ones loses all 130, and 2 more until the first acknowledgement returns after 40 ms: 86.8%, as measured. So the limit of 1.5 s would cost each such stall 0.3 s of audio that is delivered today,
and for those packets `WOVENLINE_OK` is the true result.

A hold of 300 ms from the contact was too short in all five tested outages. Reporting `WOVENLINE_DROPPED` while still sending was rejected, because such a packet could arrive.

A related lead was one `path_too_slow` on a path of 45 ms: the slow period started in the distant past, so a single slow first arrival sufficed.

**Cost.** After a radio stall of 1.5 to 2.5 s, the audio of its last 400 ms is no longer in the radio's queue.

**Tests.** `OfflineOpeningTest`, `SendResultTest.PacketsAreDroppedSoonAfterTheDocumentedTimeWithoutARelay` and `ReceptionMonitorTest.OneSlowFirstArrivalIsNoSlowPath`.
