# K250: the live migration of a relay silenced long calls

If a relay's clock stands still for *P*, the offset into it falls by *P* and the offset out of it rises by *P*. Two stale bounds add up to a true one, and so do two fresh ones.
A stale incoming bound with a fresh outgoing one makes packets look *P* younger, just when those that waited leave.

| Option | Verdict |
|---|---|
| The relay advances its clock by the measured *P* | Rejected on paper: one fast clock would drag the whole mesh. |
| A new clock ID, named in each packet | Rejected on paper: a relay with only long trunks cannot prove a short standstill. |
| No translation for some seconds | Rejected on paper: a route change looks the same, and would silence new calls. |
| A link loosens its bound at once, and tightens it after all stale ones have expired | Chosen. Running calls use the receiver's retained bound meanwhile, and the margin keeps relays from expiring their packets. |

An exchange that spans the local standstill has too short a round trip, so a much shorter one must be repeated before it counts.

## What failed

`StandstillTest` found each with a standstill of 2 s, in which several requests wait in the socket.

| Mistake | Effect |
|---|---|
| A link without a wall clock claim limited its credit to the new bounds, not to both | Proven ages 0.5 ms too low, so 41 ms of slack were gone |
| A second waiting probe confirmed the first one's short round trip | Ages up to 288 ms too low |
| A neighbour's kernel report was translated by a probe that had waited | A false step, and the condition `contradicted` after NTP's correction |

On real processes with a standstill of 120 ms, one running call of six lost 3.8 s. The probable cause: each improvement of a receiver's bound restarted its confirmation, so under jitter a call of 6 s had none
confirmed. The older bound now keeps its turn (`ImprovementsDoNotPostponeTheConfirmationOfAnEarlierBound`). Two further runs had gaps of 0.18 s at most.

**Result.** Real processes, 300 ms: the longest gap is 0.17 s in place of 9 s, and no packet is late.

**It returned with the trunks' path model.** The standstill adds 300 ms to the one-way delay that the relay's trunks measure. The model took any delay above 250 ms for a queue,
inferred a bottleneck, and shed the newest calls, even those of the relay's sibling. Their callers then moved between bypasses. With that limit, five real runs had longest gaps of
0.7 to 3.8 s, and four failed. Without it, four runs had no gap. A constant delay without loss is unlikely as a queue anyway, and the tests of deep queues pass without the limit.

**Limit.** A call that starts in the second before the links notice can get a false bound. Its route withdraws that bound, but a packet of that second can be late if it really takes over 400 ms (reasoned).
