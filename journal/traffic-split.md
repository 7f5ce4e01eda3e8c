# Traffic split

Its rules were later replaced; see [herd.md](herd.md).

**Problem.** In `herding_small` the direct link collapses from 240 to 20 Mbit/s. The best detour holds 40% of the flows,
and no relay knows any capacity. A window is bad after 100 ms of lost audio. All figures are simulated.

## Where the flows go

| Policy | Moves per flow (most) | Video frames complete once settled | Bystanders' frames |
|---|---|---|---|
| Always the best path (`always_best_path`) | 33.1 (46) | 50.4% | 73.2% |
| **Spread evenly, then correct by the shed share** | 1.2 (3) | over 97% | over 97% |

Filling the best detour first, until it sheds, was not built: it finds the capacity only by hurting the bystanders.

With all paths overloaded, the first version oscillated (14 moves of one flow in 30 s, in the unit test's fluid model),
because an emptied path looked free and three paths moved their whole excess onto it. Remembering what a path carried
at its overload, and moving only a quarter of any difference beyond that, gives at most 3.

An idle trunk of the same region pair also looks free. In `capacity_fall`, flows moved onto it with all their video.
Relief now never crosses the bottleneck's region pair, and idle trunks inherit the pair's limit.

## The first 300 ms

Moving flows cannot save the audio that was sent before the collapse was noticed.

| Step | Bad windows, `herding_small` | Bad windows, one 5 s window around the collapse |
|---|---|---|
| Move when the priority limit falls below audio | 22.7% | 59% |
| Copy unacknowledged audio to detours at that moment; spread the detours; stop copying to the standby for a merely late probe | | 12% |
| Trigger on the loss of the last 30 ms too | 0.1% and 2.5% (two seeds) | 0.4% to 10.5% |
| **Trigger when acknowledgements lag 80 ms behind the round trip** | 0% (three seeds) | 0% (three seeds) |

I expected the first acknowledgement after the collapse to report the loss, at about 170 ms. Half of the trunks learned
of it only at 360 ms or later, because the reverse direction had collapsed too and one trunk could lose every datagram
for a whole round. The lag needs no acknowledgement at all.

In the first version all copies took one detour, with further copies to the receiver's standby. That put 33 Mbit/s of
audio on a trunk that needed 4, and overloaded the detour.

## Unequal detours

In `scenarios/extra/herding_uneven.toml` the even spread puts twice its capacity on the shortest detour. That counts as
a collapse, so the bystanders leave it too, and 92% of their frames are complete. I tried letting even collapsed paths
wait 10 ms per ms of extra delay, and trusting advertised headroom during hold-down. Bystanders stayed at 92.3%, and
`herding_small` got worse (1.68 moves per flow, 7.7% queue drops), so both were reverted. Moving audio first and
[ramping the video](failover-load.md) keeps the bystanders on their path, and raised the settled frames from 94.8% to 98.4%.
Their own frames stay at 92.5%, because the ramp still overshoots the detour and the link sheds all flows alike.
