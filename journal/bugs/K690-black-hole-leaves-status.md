# K690: `status` forgot a relay that still forwarded nothing

Calls leave a relay that acknowledges packets and forwards none, and then nothing probed it. The finding expired after a minute, so `status` showed no problem while the relay was still faulty.
It also named a repaired relay for up to a minute.

| Option | Result |
|---|---|
| Keep the finding until a probe of a later call passes the relay | Not built. A repaired relay without calls would be named for ever. |
| Probe the suspect directly | Not built as the only rule. A relay can answer its own probes and still drop what it should forward. |
| **Probe the silent route every 5 s, and the suspect directly once that route is rejected** | Named after 150 s without a call, and cleared within 7 s of the repair (simulated). |

The finding ends with an answer, or when no route reaches the relay, which `status` reports by itself. A worker keeps 16 routes, and so sends at most 3 probes a second more. When the table is full, a route
with the same suspects as an earlier one makes room, so that one faulty relay cannot hide a second.

Tests: the three of `BlackHoleStatusTest` failed before. `SilentRouteLogTest.ShortOldAndExplainedSilencesNameNoRelay` asserted the expiry, and lost that line.

A relay that no route has included since its fault is not named, and has then dropped nothing that a probe could see.
## Restarts of the witnesses

The finding was only in the memory of the relays that made it, so a rolling restart lost it. The control nodes now keep a relay's last suspects, and the leader returns them 6 s after its restart, when it has trunks.
The relay probes each directly, and names only one that stays silent. Naming them from the control nodes' memory was rejected, because nothing would clear a repaired relay.

Tests: `BlackHoleStatusTest.RestartedWitness*` and `MeshViewTest.RestartedRelayGets*`. Cost: one more optional field in the leader's reply, which relays of 0.3.0 skip.

The finding is still lost if all witnesses are replaced, or restart without a leader (`BlackHoleStatusTest.IsExpectedToForget*`), and for a relay that answers probes to itself. The next call that meets the relay finds it again.

On real processes with a black hole, no call and a rolling restart of the other three relays, `status` named it in 0 of 8 polls before and 8 of 8 after, and cleared it within 5 s of the repair (one run each).
