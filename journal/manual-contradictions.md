# Contradictions and lost promises in the manual of 0.3.0

A model's reading of the manual found twelve contradictions, and promises of 0.2.1 that had vanished when the manual was shortened. Each was settled by the code and the test that is named here, not by a new measurement, unless a figure is given.

| Contradiction | What holds | Evidence |
|---|---|---|
| Is every datagram on port 7000 authenticated? | Region probes and STUN are answered without a credential. | protocol.md, `StrangerLimiter` |
| When is an unused call released? | After 120 to 171 s, unless a relay lacks reports. An expiry ends that wait. | `AbandonedCallTest`, `RelayMembershipTest` |
| Who needs an ICE restart? | Every client but Chromium, and Chromium once its standby is gone. | `TurnUnsteeredClientTest` |
| When does a metered network carry media? | Audio from the first overdue acknowledgement, video after the failover. | tests/mesh/two_networks_test.cc |
| Do the remaining calls stay whole in a CPU shortage? | That is the promise. Its breaches are K110 and K701. | `CpuShortage` |
| From which round trip does a search over TLS take over 1 s? | It is under 1 s at 120 ms and over it at 160 ms, so both pages were true. | `TlsSearchTest` |
| How long does a fall behind a trunk's long queue cost? | See K103. | `deep_trunk_queue` |
| The gap with two networks | 330 ms, the larger figure. | results.md |
| Do the lab's TCP segments meet `mtu`? | No. | lab.md |
| Scenarios of the scorecard | 10 families of 200. | scorecard.py |
| 255 or 256 regions? | 256 in both the control nodes and the relays. | `kMaxRegionCount`, `kRegionIndexCount` |
| The goal for calls per core | 4.5 times coturn, the later and stricter one. | |

These still held, and the manual states them again:

| Promise | Test |
|---|---|
| A deleted call attaches only until its revocation arrives | `LoadReportTest` |
| An abandoned call is released within 51 s after the timeout; 0.2.1 said 46 s | `AbandonedCallTest.IsReleasedAfterTheIdleTimeoutAndNotWhileRinging` |
| A stalled leader is replaced after 1.5 s and an election timeout; slow is an `fsync` of over 100 ms | `SupervisionTest.CrashedEtcdIsRestarted...`, `.LeaderWithASlowDisk...` |
| A rolling restart loses no audio | `test_a_rolling_restart_of_the_debian_package_loses_no_audio` |
| A full region spills within 75 ms | `CapacityUnderFaultsTest`; no test has the limit itself |
| The ledger is verified every 10 minutes | `DamagedDiskTest`; no test has the interval |
| No node creates a cluster by itself, and etcd never outlives its node | `SupervisionTest.EmptyNodesAreLive...`, `ChildProcess.DiesWhenItsParentGetsSigkill` |
| 4,096 connections without a token; the API token opens no internal path | `Http.StrangersHaveTheirOwnLimit...`, `ApiTest.BackendTokenOpensNoInternalPath...` |
| `ca.key` goes to no host; `*.previous`; `--check` of certificates; mode 0700 | `InitTest`, `NodeFaultTest` |
| A paused layer leaves the target; closing does not wait for the network | `CApiTest.PausesLayers...` checks only that the layer stops; `HangUpTest` |
| The gateway's exit status 2 and its logs; bit-exact video | `GatewayTest.BadArguments...`, `EndToEndTest.FfmpegMedia...` |
| Exit status 1 without a complete view; the dashboard's mark after 3 s | `test_a_cut_link_is_told...`, `test_old_data_is_marked...` |
| `cluster.json` is rewritten; `report.html` needs no network | `test_events_act_on_the_processes...`, `ReportPageTest` |

Not restated, because they were not checked: the times of the fallback to TLS, `failover_count` in a drain, the holdover of a relay without NTP, the owner of a key file, and the table of metrics.
