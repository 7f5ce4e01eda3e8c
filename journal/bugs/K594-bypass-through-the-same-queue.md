# K594 and K630: a call beside TCP on a trunk with a long queue

All figures are simulated. One call with a layer of 300 kbit/s shares a trunk of 2 Mbit/s, and its queue of 200 ms, with two TCP flows.

**Problem.** Both callers bypassed the trunk over their links to each other's relays, which cross the same queue. A line for each change of a caller's plan showed why:
those links had round trips of 370 to 470 ms, and often a queue delay of 0. They were dialled through the full queue, so their shortest round trip includes it.

**Fix.** While its route is narrow, a caller also takes a remote link with a round trip over `kMaxLinkDelay` to share the bottleneck. It neither sends on it nor offers it to the peer.

Each option ran 36 times: delays of 15, 40 and 70 ms, one and two relays in a region, and seeds 1 to 6. Other changes to trunks and egresses landed between the fourth and the fifth row.

| Option | Runs under 99.5% of audio | Worst, % |
|---|---|---|
| cb43185 | 0 | 99.9 |
| Before | 16 | 95.0 |
| Only a degraded call bypasses over a remote link. Four of 64 runs of the bypass scenarios then failed, against none. | 0 | 99.9 |
| The sender checks the round trip of its own link | 1 | 99.0 |
| The same, on the later base | 4 | 86.4 |
| No bypass at all | 1 | 86.4 |
| The round trip counts in `shares_bottleneck`, on any route | 1 | 88.8 |

Wrong guess: that the sender's check suffices. A sender also bypasses through the peer's remote link, which only the peer measures.
The fix is the last row, limited to narrow routes so that other calls keep their distant standbys. With 70 ms and one relay in a region, on seeds 1 to 30:

| | cb43185 | Before | After |
|---|---|---|---|
| Seeds under 99% of audio | 0 | 21 | 4 |
| Worst, % | 99.8 | 66 | 61 |

## K630

Seeds 2, 10, 17 and 29 still delivered 61 to 94%, with `clock_uncertain`, although no caller moved. After later changes to trunks, all of seeds 1 to 100 deliver at least 99.5%, and none
reports that status. No change was aimed at it, and the one that ended it was not isolated. `call_beside_tcp_on_a_long_full_trunk` is now a regression test.

With a delay of 110 ms, one of 12 seeds still shows it (98%; cb43185 has 100% on all). A line for each packet's proven age gave the cause. The trunk opens behind the full queues, so even its
fastest exchanges are queued, and by unequal amounts. The credit ends at the midpoint of those bounds, which cost one direction 57 ms until a faster exchange came, 10 s later.
That limit is what keeps a false wall clock harmless on a symmetric path, and a queue that never drains cannot be told from the path's delay. So it stays.

The first test of K594 required 99% of the audio, and so failed for K630. It now checks on the same seeds that neither caller bypasses, and fails without the fix.
