# K44: the join timeout ended joins that would have finished

Found by a model-run test of the storage. A paused peer or a link of 2 Mbit/s blocked a rejoin
(`storage/frozen_node_blocks_rejoin.py`, `storage/slow_link_blocks_rejoin.py`).

## Cause

etcd waited for the paused peer, and the timeout assumed 20 Mbit/s.

## Fix

A join asks no other follower ([K43](K43-stale-member-list-blocks-rejoin.md)), and its timeout is extended while etcd
writes files.

## Test

`PeerLinkTest.JoinThatMakesProgressOutlastsItsTimeout`.

## Cost

A slow join delays others, so it still ends after 5 minutes plus the database's time at 1 Mbit/s.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case of the paused node passes; the slow link was not run.
