# K82: stale conntrack entries cost up to 3 s in a rolling restart

**Found by** a model-run test of field faults (`field/stale_conntrack_after_relay_restart.py`).

**Cause.** A call's UDP flow no longer reached a restarted relay. TLS did, but was allowed for standbys only 2 s after the last healthy UDP link, and the link to a
draining relay counted as one.

**Fix.** A draining relay no longer counts. A relay that UDP has already failed to reach is dialled over TLS without that delay, which only guards against stalls.

**Tests.** `RelayDialTest.DrainLosesNoAudio...` and `CrashTakesUnderASecond...` failed before the fix. The original case has a gap of 29 ms.

**Without TLS.** A call had one UDP port, and its hellos kept the stale entry alive. It now changes its port when no relay has been heard for about 3 s (2 s without TLS), or only a draining one for 300 ms, and a failed relay is being redialled, and
again every 3 s. `connect` with `AF_UNSPEC` releases a port that Linux chose itself (`__udp_disconnect`), so the application's file descriptor stays.
`MiddleboxTest.CallWithoutTlsPassesAStaleNatEntryFromANewPort` failed before. Datagrams that are under way to the old port are lost. With 300 ms for all cases, a model-run test
(`call_fixes2/access/link_stall_changes_udp_port.py`) lost 50 packets in place of 30 in a stall of 0.9 s. `RelayDialTest.ShortStallOfTheAccessLinkKeepsTheUdpPort` covers that.

**Limit.** A call that works over TLS or another relay keeps its port, and stays there. Without TLS, a crash costs about 2 s if all other relays are behind stale entries.

## The limit no longer shows

A dial after a failure now takes a source port of its own. On virtual time, with the first port blocked to every other relay, a crash without TLS gave gaps of at most 300 ms, at 75 times from 0.1 to 30 s after the block.
`StaleNatEntryTest` keeps seven of them. It was not run on real processes. Only a crash in a call's first 0.6 s, on a port that never reached the standbys, took 1.3 s; a new flow has no stale entry.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated the original case, which passes.
- A stalled link changed the port needlessly, which is repaired. A blocked port is left after 1.9 s.
