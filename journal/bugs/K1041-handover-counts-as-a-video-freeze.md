# K1041: a TURN client's handover counted as a video freeze of its peer

**Found by** the model-run [rolling restart of four clients](../turn-rolling-restart.md): freezes of 3.0 and 3.4 s in records with all video on time. The capture had no pause of over 0.3 s.

**Cause.** The receiver follows only the sender's newest instance. That one reports from its start, while the client sends through the former one until it has changed its pair.

**Fix.** The report of a handover that has no video yet stops the freeze timer (`DecoderModel::record_sender_report`).

**Test.** `TurnFailoverTest.DrainIsNoVideoFreeze` had a freeze of 1,230 ms without the fix.

**Cost.** A real freeze in that time is not counted. An SDK of 0.3.0 still counts the false one.
