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

A flood of every peer port still causes one full restart. If a node is also down, the members keep their existing
connections and wait for it.

## Rejected

A proxy that limits connections would hide the source addresses that etcd checks against certificates.

## Test of the fix

A model-run test found a regression: with a wildcard `peer_listen` and a firewall that drops loopback connections, the
probe restarted the cluster again and again (`storage_fixes/firewall_makes_peer_probe_restart_cluster.py`). A connection
that times out now counts only after one has succeeded, so behind such a firewall the port is not monitored. The test is
`PeerLinkTest.FirewallThatDropsTheProbeOfThePeerPortRestartsNothing`.
