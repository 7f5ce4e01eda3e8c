# K704: a relay whose reports were refused expired, and its live calls were released

**Found by** a model-run test of the runbook. In an upgrade from 0.2.1 that took over 20 minutes, the relays that were still old expired. `GET` gave 404 for a call with audio, and `status` said "No problems."

**Cause.** Contact meant an accepted report or a trunk. A relay of wire version 2 has neither with upgraded nodes. The same holds for a relay that has only a retired mesh key.

**Fix.** A refused report is contact (`RelayRegistry::is_refused`). Version 2 has the same MAC and starts with the sender's contact, so its sender is known. A report with an unknown key proves no sender;
it counts for the relays that advertise its source address, which can only delay an expiry. `status` names the relay and the two remedies.

**Tests.** `AbsentRelayTest.RelayWhoseReportsAreRefusedDoesNotExpireAndKeepsItsCalls` and `LoadReportCodecTest.Version2ReportNamesOnlyAnAuthenticSender`.

**Cost.** No abandoned call is released while such a relay runs, as for any running relay without reports.

**What remains.** A relay with an unknown key is not recognized behind a source NAT, or without `[tls]`, where it sends nothing to a node that cannot prove its key. Its calls are restored when it returns.

**Its tester** found that a new host which asked for an ID with a retired key kept the terminated relay of its address from being removed. Only load reports count now
(`RelayGroupTest.a_host_that_asks_for_an_id_with_a_wrong_key_does_not_keep_the_relay_of_its_address`).
