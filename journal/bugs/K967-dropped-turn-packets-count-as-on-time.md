# K967: a TURN record counted packets as on time that the relay had dropped

**Found by** a model-run review, and listed with [K717](K717-open-turn-limits.md).

**Cause.** The relay counted a packet when it queued it. The driver could still drop it: at its last check of the deadline, for a full socket buffer, or behind a backlog of a TCP or TLS stream.

**Fix.** The driver hands the first two bytes of each such payload back to the call's worker (`TurnServer::record_dropped_message`), which takes it out of the on-time count. The RTP payload type gives its layer.

A tag on each datagram was rejected on paper, because it changes every `DatagramSink`.

**Tests.** `TurnCall.PayloadsThatTheDriverDrops*` and `UdpFamilyTest.DatagramsThatExpire*`. They use the new interface, so they were not run without it.

**Cost.** One byte written for each delivered packet, and a handoff for each dropped one.

**What remains.** Such drops change the packet counts, but not the status, the gaps or the bad windows. A packet that is late after it has left still counts as on time.
