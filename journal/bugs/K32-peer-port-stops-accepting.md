# K32: idle connections stopped etcd's peer port for good

Found by a model-run test of inputs and limits. After 2 s at the limit on open files, no node could join, and a short
partition never healed (`input/idle_connections_stop_etcd_peer_port.py`).

## Cause

The accept loop of etcd's TLS listener ends at its first error.

## Fix

The supervisor probes its own peer port. After five timeouts in a row the node reports the problem, hands over, and
replaces its member if the others keep their quorum. If no member accepts connections and all nodes run, all stop for a
full restart.

## Test

`NodeFaultTest.MembersWhosePeerPortsRanOutOfFilesAreRestarted`.

## Cost

A flood of every peer port still causes one full restart.

## Rejected

A proxy that limits connections would hide the source addresses that etcd checks against certificates.

## Test of the fix

A model-run test found a regression: with a wildcard `peer_listen` and a firewall that drops loopback connections, the
probe restarted the cluster again and again (`storage_fixes/firewall_makes_peer_probe_restart_cluster.py`). A connection
that times out now counts only after one has succeeded. Until then the probe alternates between loopback and the IP
address of `etcd_peer_url`; a host name there is not resolved. `PeerLinkTest` has both cases.

## While a node is down

A member can join only through an open port, and a restart of the cluster needs every node, so no node could join while
another was down. That was first held to have no fix. But a disk is distrusted only because it may have been exchanged while
its node was stopped. A node that has run the member until now can restart it in place, which is an ordinary Raft restart.
Members do so if they have a leader and a verified copy, no port is open, a node is down, and another waits to join. That
costs one election and a reload of the ledger. `NodeJoinsAfterAllPeerPortsRanOutOfFilesWhileAnotherIsDown` was an expected
failure. Newer source of etcd (`client/pkg/transport/listener_tls.go`) continues after a temporary error by itself.

A member with such a port also restarts in place once it has had no leader for five election timeouts, because a partition may have
ended its connections. `QuorumReturnsIfMembersWithStuckPeerPortsLoseTheirConnectionsWhileANodeIsDown` times out without that.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- A firewall that drops the node's probe of its own peer port causes two or three full restarts in 35 s, which the
  release does not have. The flood of connections was not repeated.
- A firewall that drops the probe on loopback no longer causes restarts. The later probe of the advertised address was
  read only.
- Read the fix, and reran the case with a firewall that drops the probe. Nothing restarted. The probe of a stuck port at
  the advertised address was read only.
- Ten rounds of restarts in place under load lost nothing. Admission paused for at most 6.4 s.

## Report of its latest tester

- Admission resumed within 1 s on three and five nodes. Before the fix, nothing was admitted for 60 s.
