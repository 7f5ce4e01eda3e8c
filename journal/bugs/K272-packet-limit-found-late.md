# K272 and K867: a packet limit was found late, and random loss was taken for one

K867 is fixed. K272 is fixed except at the onset of a deep limit. [The first design](../packet-rate-limit.md) has the earlier attempts.

**Found by** a model-run test of networks (K272), and by a review of that design's limits (K867).

**How it showed.** On real processes, 2 of 32 flows had under 98% of their audio. Loss of 12% on all links of a relay stopped its video for 2 s, and two bursts limited it for a minute.

## Causes

A log of the loss in every 200 ms, with the budget turned off, showed these:

- The rule was two seconds with 8% of loss. Repair keeps audio whole at a random 30%, whereas a limit takes the callers' links or the trunks to 35 to 80% within 0.4 s. So it was both slow and too sensitive.
- Callers leave a lossy relay within 2 s, and return one by one. With under four, nothing was detected.
- The limit was taken from the received datagrams, whose share of it rises from a half to three quarters while the relay's own are dropped.
- The rule for outages never applied, because the counts that it read omit them.
- Audio's redundancy alone can fill a limit. That loss refuted it, and all video returned at once.

## Fix

Samples last 200 ms, and a limit needs loss beyond what repair is designed for; docs/cpu.md has the thresholds. The rate counts both directions. A confirmed limit keeps the
priority limit below the one that overloaded it, reacts to one sample, and is not refuted while the rate stays at it. An unconfirmed one is forgotten once the former rate passes again.

| Simulated means | Seeds | Bad audio windows, %: before, after | video0 on time, % | video1, % |
|---|---|---|---|---|
| 8 calls, all hosts at 6,000 packets a second | 12 | 3.9, 0 | 84, 83 | 60, 51 |
| 16 calls on four relays at 5,000 | 3, 6 | 20.8, 4.4 | 41, 74 | 18, 30 |
| 2 calls, one host at 1,300 | 3, 6 | 8.3, 0 | not compared, 78 | not compared, 13 |
| The real case's layout | 3, 6 | 5.6, 5.1; all at the onset | not compared, 96 | not compared, 94 |
| 8 calls, windows of 1 s | 3 | 17.4, 17.4 | not compared, 97 | not compared, 97 |
| Two bursts of 12% | 3 | 0, 0 | 83, 100 | 69, 99 |
| A lasting 15% in outages of 40 ms | 3 | 1.4, 1.4 | 74, 94 | 65, 90 |
| A lasting 30% | 3 | 0, 0 | 84, 88 | 82, 88 |

In the real case's layout, the worst flow from 10 s on had 96.3 to 99.9% before, and 98.9 to 100% after.
On real processes the case first passed 2 of 3 runs, with worst flows of 99.9, 97.2 and 98.2%. A log of a further run showed the last cause above at the first overload too: with the video
stopped, repair kept the loss at 50%, and the refutation then lasted for the whole run. Loss of over 32% now refutes a limit only at a much lower rate. The case then passed 4 of 4 runs, with 99.9, 99.1, 99.7 and 99.2%.

## What failed

- A threshold of 40% for the fast rule missed a limit that held both kinds of link at 38 to 40%.
- Taking two outages within 1.4 s for a limit. With windows of 1 s the callers' own links find it as early, so audio was unchanged, and video0 fell from 97 to 71%.

## What remains

Two samples and the round trip that stops the senders take 0.6 to 0.9 s, in which half of all packets are lost. With windows of 1 s, the first outage precedes any evidence.
`onset_of_a_deep_packet_limit` is the expected failure.

## Cost

Each worker reads the counts of its links five times a second, not once. A relay with few callers now sheds video for a limit that they used to escape by moving.

## Tests

`HostPacketLimit.*` and `PacketRateBudgetTest`. The latter's random loss rose from 15 to 25%, and the trunk's loss in `FindsALimitThatSomeCallersDoNotShow` from 10 to 50%, because the former
values required the behaviour of K867. That test now has 0.4 s in place of 2 s.
