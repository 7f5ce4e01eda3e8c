# K263: with etcd 3.5, half-open connections stopped admission for 166 s

The Raft streams of etcd 3.5.16 have no read timeout. When a firewall drops the packets of established connections, members wait for TCP's
keepalive. The supervisor did nothing while every member ran, because it took that state for a partition.

## Fix

A member without a leader opens new connections to the others' peer ports. If those reach a quorum for 5 s plus two election timeouts, the
network is not at fault, and it restarts on its own disk. That is safe, because this process has run the member on that disk until now. The 5 s
leave time for etcd 3.4 to replace its streams by itself, and for an election after a real partition. The time doubles with each restart.
The rule is for each member, so it also covers one follower whose connections alone are half-open; that case was not run.

Real processes in network namespaces, three nodes, Debian 13's etcd 3.5.16, one run each:

| | Longest time without an admission |
|---|---|
| 0.2.1 | 60 of 60 s |
| With the restart | 14.8 s |

`PeerLinkTest.AdmissionResumesAfterAFirewallDropsTheEstablishedConnections` shows the bug only with etcd 3.5 first on `PATH`.
`StaleConnectionMonitorTest` runs everywhere. conda-forge ends at 3.4.16; `debootstrap --download-only --include=etcd-server trixie` gives a
package whose program runs on Debian 12.

Cost: the node loads its ledger again after the restart.

## Rejected, and not built

- Refusing etcd 3.5 excludes Debian 13.
- Closing only the sockets needs `CAP_NET_ADMIN`, or `pidfd_getfd` on the child.

## What remains

The 15 s stay, and `StaleConnectionMonitorTest.HalfOpen*` is the expected failure for the 7 s before the restart. A shorter wait would restart members of etcd 3.4 that are about to recover, and those in an ordinary election.
