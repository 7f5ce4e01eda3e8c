# K1056: the crash of a partitioned shared relay costs Chromium 3.8 s, without an event

**Found by** a model-run test of [K1051's fix](K1051-partition-between-turn-relays.md), in 9 of 9 calls. It precedes that fix.

**Cause,** from the sessions and the code. The standby has taken over at the partition, and the clients have returned to the old relay. The standby still counts as serving, so it makes no new offer, and its two instances hear each other.

No event was written for two reasons. Both relays listed the client in turn, and the control nodes report only the clients that a failed relay was the last to list. They also confirmed a failure only through a usable trunk of the relay's last report, so the crash of a relay without trunks had no event for any TURN client.

**Fixed: the event.** While its sibling is unreachable, a relay does not list a client whose data has stopped, and lists it at once when the data returns. Any relay that reports steadily confirms the failure of one without trunks.
`TurnSharedRelayTest.OnlyTheRelayThatGetsTheDataLists*` and `TurnCallerMonitorTest.CrashOfARelayWithoutTrunks*` failed without that.
On real processes, 3 of 3 calls had `no_relay` from the crash to the audio's return. If only one participant was sending through that relay, the event is that one's.

**Cost.** While a client's standby is down and it sends only RTCP, each such packet causes a listing. A relay without trunks whose reports stop counts as failed, even if it still serves its local calls.

**Open: the gap.** The relay that carries no media gets the same packets with and without the other's crash, until libwebrtc finds its pair silent after 2.5 s. So the crash of whichever relay carries the media is slow.
An attempt kept the clients at the standby, by not leading them back to the low pair while the sibling was unreachable. It only changed which crash that is, and was not kept. These are two real calls each:

| Crash during the partition | Without the attempt | With it |
|---|---|---|
| The primary | 1.8 to 3.7 s | No gap |
| The standby | No gap | 3.5 to 3.6 s |

`TurnSharedRelayTest.CrashAfterAReturn*IsExpected*` shows the missing takeover. A relay that is cut off from the control nodes too cannot list its clients, so its crash has no event either.
