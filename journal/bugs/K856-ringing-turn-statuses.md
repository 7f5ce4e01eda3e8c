# K856: a ringing call between a TURN client and an SDK had false statuses

A model-run test let a browser's offer go unanswered for 14 s while the callee's SDK was attached. The TURN participant had `send_loss` throughout, and the SDK often had `connected` for 3.8 s and then `peer_silent`.

The ringing instance sends no reports, and took the SDK's report of silence for loss. It now has no `send_loss` until 1.2 s after its first report. And the SDK's probes reached the standby through the primary, which looked like a primary
without the client, so the standby took over and reported. It no longer does while the client has no permission there. Test: `TurnRingingTest.NeitherParticipantHasAFalseStatus`.

No independent test of this fix has been made.
