# K742: a pause or drain of a TURN client's relay gave false statuses and records

A model-run test with Chromium found both. A drain that lost no packet gave three `degraded` events, a `lost` session and an incomplete record. After a pause of 5 s, the client stayed `peer_silent` for good,
and its record had 402 missed packets where the browser had 12.

Each relay plays its own instance of the participant. The old one took the peer's move to the new one for an outage, and ended without final counts. The control nodes counted the move twice, as an instance and as a failover.
The peer took it for a restart, which degrades a call for 2 s.

- An instance that does not hear the peer keeps its status while the sibling's instance is newer, or while the client has sent nothing since a stall. Payloads count by their arrival, and notices that waited through a stall are ignored.
- It ends as `moved`, with final counts up to the peer's last packet, and an estimate for the time from there to the successor's start.
- A session that lasts until a drain's timeout ends 200 ms before it, so that its record is reported.
- `takeover_count` marks the failovers that started an instance, and `is_handover` tells the peer that a drain lost nothing.

On real processes the drain now has no event and a complete record. The pause has 12 missed packets and a gap of 231 ms, against 11 and 242 ms in the browser.
Tests: `TurnFailoverTest.DrainIsRecordedAsAMoveAndDegradesNobody` and `PausedPrimaryReportsOnlyTheOutageBeforeTheTakeover`.

A first version dated the successor's start by any notice. One that had waited in the socket made the whole pause an outage. A peer with the SDK of 0.3.0 still reports 2 s of `receive_loss` after a drain.

A model-run test of the fix found drains true, and tried no pause. A rerun of the case then failed once: a check of the client had reached the resumed relay before the sibling's notice, so only data now ends the wait.
