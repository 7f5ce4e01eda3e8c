# K580: on a busy host, the emulator delayed new TCP connections for most of a minute

At a load average of 120 on 24 cores, `HistoryTest` with five nodes timed out in 3 of 6 runs. The nodes logged timeouts to
each other for 40 to 50 s. The
three failures were the runs with 3.4.14 to 3.4.16.

## Cause

etcd binds no source address, so the emulator finds a connection's node in `/proc`. One thread searched all nodes' descriptors
for each connection. After a restart of all nodes, connections can arrive faster than that, and each timeout adds another.
This is inferred from the fix; the queue was not measured.

## Fix

One scan serves every connection that was accepted before it began. In simultaneous runs on the same cores, with those three
releases, the old emulator failed 2 of 3 times and the new one passed 3 of 3.
