# K1145: the pause of a shared relay counts twice if only one TURN client follows its standby

**Found by** a model-run test of [K1054's fix](K1054-isolated-standby-reports-a-false-outage.md), and it precedes that. Chromium and Firefox shared a relay that was stopped for 8 s, or 400 packets.
Their complete records had 463 to 1,016 missed packets. The gaps and the events were true.

**Cause,** from the counts on virtual time and the code. Chromium's new instance estimates the packets before its first contact, and the old one counts them too when it resumes.
Firefox's instance estimates the old instance's silence when it first hears the new one, and then gets the old one's count as well.

**Open.** An attempt dropped the new instance's estimates once the old relay's notices had returned. That passed on virtual time. Of two real calls, one had 457 and 446 missed packets, and the other 840 and 930.
It was not kept: it also drops the estimates of later outages, and leaves the peer's count. That one needs `ReceptionMonitor` to withdraw its estimate for an instance that is heard again, which was not tried.

`TurnSharedRelayTest.PauseIsExpectedToCountTwice*` shows Chromium's count.
