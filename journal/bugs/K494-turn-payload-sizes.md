# K494: TURN drops payloads that are empty or over 1,468 bytes

**Found by** a model-run [audit of the TURN front](K490-turn-audit.md). No WebRTC stack that was tested sends such payloads.

| Size | Cause |
|---|---|
| Empty | A sealed payload has 1 to 1,500 bytes, and an SDK of 0.3.0 has no way to return an empty one. |
| 1,469 to 1,500 bytes | The mesh carries it, but with its header it exceeds the 1,472 bytes of every send buffer. |
| Larger | The mesh would need fragments of payloads, which wire version 3 lacks. |

**Fixed: the record.** A payload that the egress could not send still counted as on time. It now counts as missed, as does one for a client without a permission.
`TurnCall.PayloadAboveOneDatagramIsNotOnTimeInTheRecord` failed without that. It has no cost.

**Open: the drop.** Larger buffers for every `DatagramSink` would move the limit by 32 bytes and leave the other two rows, so that was rejected on paper, and not built. `TurnKnownIssue.PayloadAboveOneDatagramIsDropped` shows it.
