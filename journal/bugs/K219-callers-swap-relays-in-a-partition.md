# K219: callers swapped relays again and again in a partition

**Found by** a model-run test of calls under faults (`record3/callers_swap_relays_in_partition.py`). With 70 ms between the two sides, a caller moved up to 16 times,
and new calls lost up to 34 audio packets after their first second.

**Cause.** Both primaries lose their routes at the same moment, and each caller then moved to the other's relay before the news of the other's move had arrived.
Unlike the other moves to the peer's relay, this one did not make participant 1 wait. Any standby that delivered a copy of the peer's search also counted as having a route.

**Fix.** Participant 1 waits 400 ms before a move to another region, if the peer sends through its primary. While the peer's primary delivers, a standby must deliver that relay's packets.

**Test.** `PartitionRecovery.CallersWithoutARouteDoNotKeepSwappingRelays` had 76 moves before, and its bound is 40. Simulated, 16 callers made 88 moves before and 23 after; a wait alone gave 28.
On real processes, both forms of the original case pass (one run each), with at most 3 moves for a caller and 3 lost packets for a new call.

**Cost.** Video is not copied, so it waits for the move: in K216's scenario, video0 fell from 69.0 to 67.9% of the 4 s after the partition. 400 random fault scenarios broke no promise, before or after.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- 81 simulated cases and three real ones showed no regression. One-way partitions with 200 kbit/s of access still give
  gaps of about 1.2 s.
