# The window's cost in kernel messages

**Not in the product.** `experiments/window_headroom.patch` applies to 59ef7879. It saves about 5% of a video caller's CPU, but lengthens the gap in audio after a deep fall of capacity.

## The problem

A relay sent 83 kernel messages per video caller-second, where cb43185 sends 67. On a link without any limit, the window on video in flight holds about two frames, and cut
27 of a relay's 50 flushes a second short. Each rest left with the next acknowledgement, in a message of its own.

## Options

Simulated, with 20 calls of `capacity.toml` and video deferred as under load. `experiments/flush_accounting.patch` counts the flushes. `access_fall` has 40 cases from seed 66001.

| Option | Flushes a second: relay; SDK | Decodable video2, % | `access_fall`: bad windows, %; missed at onset, ms |
|---|---|---|---|
| Before | 77; 84 | 99.6 | 2.57; 72 |
| `batches_backlog`: held video waits for the next audio packet | Not counted | **55.6**, without the deferral | |
| The same while the backlog is under 0.4 windows | 67; 66 | **94.8** | |
| Only its pacing quantum of 10 ms | 77; 84 | 99.9 | |
| A window of 1.6 times the rate on every steady link, not 1.2 | 62; 65 | 100 | 2.92; 79 |
| 1.45 times, with the bounded wait | 60; 62 | 100 | 2.64; 78 |
| No window | 59; 62 | 100 | |
| Headroom of 2 ms at the rate at which bursts arrive, up to half of the window | 61; 66 | 99.3 | 2.60; 76 |

**The [estimate of 10 to 15%](delay-driven-ceiling.md) for `batches_backlog` was wrong.** The wait lengthens the feedback delay, so the window carries less than the video's rate.
Its simulated saving probably came in part from sending less video.

On real processes with 80 calls, the last row took 0.947 of the CPU in one valid side-by-side run, with 70 messages sent instead of 84. Received messages stayed at 200, against cb43185's 182.
On five simulated seeds it had 99.3% of video2 decodable once and 100% otherwise, against 98.3 to 100% before, so the window also costs video.

That form failed four slow tests: `Scorecard.access_fall`, and those of a weak radio link, a shared long queue and a search for a relay. Slow links cannot afford the headroom.
So the final form adds half of the window only where bursts arrive at 16 Mbit/s or more, and the link has had no capacity, standing queue or stall for 30 s.
Those four tests then pass. The scorecard's 40 cases were not repeated with it.

## Result

With the patch and the [two changes to the packet path](packet-path-stalls.md), a video caller takes **1.07, 1.09 and 1.12 times cb43185's CPU**, against 1.16 before. These are three valid side-by-side runs of real
processes with 80 calls on a busy host. Both builds send 68 to 69 messages per caller-second.

**The patch fails `AudioResumesWithinASecondOfAFallBehindALongQueue`,** with a gap of 1,026 ms. The slow tests were stopped after 1,801 of 1,909, with no other failure. We simulated a like fall, from no limit to 0.18 Mbit/s behind
a queue of 500 ms, on seeds 21 to 30:

| Jitter | Longest gap without the patch, ms | Seeds over 1 s | With the patch | Seeds over 1 s |
|---|---|---|---|---|
| None | 970 to 991 | 0 | 964 to 1,085 | 2 |
| 10 ms | 991 to 1,065 | 8 | 996 to 1,061 | 9 |

Excluding links with jitter would probably pass the test, but would leave the first row. The promise comes before CPU, so the patch can land only once such a fall has some margin. The second row shows that it has none without the patch either.

With the patch the relay still receives 199 messages against 181. The probable cause is that audio's copy makes a frame of this workload just exceed five datagrams.
