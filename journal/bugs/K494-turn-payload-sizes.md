# K494: TURN dropped payloads that were empty or over 1,468 bytes

**Found by** a model-run [audit of the TURN front](K490-turn-audit.md). No WebRTC stack that was tested sends such payloads.

| Size | Cause |
|---|---|
| Empty | A sealed payload has 1 to 1,500 bytes, and an SDK of 0.3.0 has no way to return an empty one. |
| 1,469 to 1,500 bytes | The mesh carries it, but with its header it exceeds the 1,472 bytes of every send buffer. |
| Larger | The mesh would need fragments of payloads, which wire version 3 lacks. |

**Fixed: the record.** A payload that the egress could not send still counted as on time. It now counts as missed, as does one for a client without a permission.
`TurnCall.PayloadThatCannotBeSent*` tests that. It has no cost.

**Fixed: 1,469 to 1,500 bytes,** and from 1,425 bytes in a Data indication. The relay's send batch now has room for any TURN message, which leaves in IP fragments if it must. That has no cost.
`TurnCall.LargestPayloadArrives*` tests it. On real processes, 0 of 30 payloads of 1,469 and of 1,500 bytes arrived before the fix, and 30 of 30 with it, over IPv4 and IPv6.

**Open: the other two rows.** Both are limits of the mesh's payloads, which the SDK of 0.3.0 shares. `TurnKnownIssue.PayloadAboveTheLimit*` shows them.
