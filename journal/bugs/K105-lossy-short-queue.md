# K105: A lossy trunk with a short queue loses audio (open)

## Found by

An earlier model-run check of the promises.

## How it showed

Flows fall under 98% on a trunk of 5 Mbit/s with a queue of 5 ms, 15% loss and 100 ms of delay.

## Cause

Most bad windows hold the onset, where the worst flows miss 5 to 8 packets in 0.5 s, and a window may miss 5. The link carried
several times the new capacity, the queue drops audio and video alike, and the senders learn of it a round trip of 220 ms
later. The slack is about one round trip, so a retransmission is rarely in time. Later, single flows miss up to 12 packets
at once, by reading when a block of parity fails.

## What failed

Simulated, on 12 seeds of `short_queue_lossy_bottleneck.toml`:

| Attempt | Audio on time, % | Bad windows, % |
|---|---|---|
| Unchanged | 99.63 | 3.5 |
| Before the onset, copies for 10 points more loss | 99.60 | 4.6 |
| Parity for 6 points more loss | 99.61 | 4.3 |
| Parity for 10 points more during probes | 99.64 | 4.0 |
| Copies in place of parity | 97.11 | 59 |
| No padding in probes, which video needs to return | 99.68 | 3.0 |

More redundancy overflows the queue by as much as it repairs.

## Tests

That scenario is expected to fail, and `media/known_breaches.py short_queue` shows it on real processes.

## Further attempts

A scenario like that case, on six seeds, misses 3.1% of the audio in its first 1.7 s and 0.15% later. Its 20 calls use about 20 lanes, each of which learns the loss from its own few datagrams.

| Attempt | Bad windows, % |
|---|---|
| Unchanged | 8.8 |
| During the first backoff, repair assumes 18% of loss | 11.3 |
| During it, unacknowledged audio is repeated just before it expires; 25 ms earlier | 10.0; 10.0 |
| Both | 8.8 |

With the small datagrams of such thin lanes, audio and its redundancy already fill the link during the backoff.
