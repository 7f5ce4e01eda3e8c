# Loss on callers' links that the mean rate does not cause (K591 to K593)

All figures are simulated: two calls with one layer of 300 kbit/s unless stated.

## Problem

[A comparison with cb43185](bugs/K591-differential-search.md) found less video behind policers, under random loss and after regular outages. A log of one link's state every 0.5 s showed the causes.

| Bug | Cause |
|---|---|
| K593 | A frame that is sent at once overflows a policer's bucket. The test paced **and** reduced the rate, so it confirmed a limit below the demand, which stopped the layer. Three seconds later the limit had grown and was withdrawn, and frames were unpaced again. |
| K593 | Pulses lost datagrams, which started further tests and were learned as random loss. The capacity, which allows for random loss, then exceeded the policer's rate. |
| K593 | The pacer's 2 ms of credit and one datagram exceeded a bucket of 5 ms. |
| K591 | The run that raises a signal is selected for its loss, so the next run nearly always has less, as behind a bottleneck. |
| K592 | Three regular outages held a limit for 20 s. Random bursts were often regular enough. |

## Changes

If the link still delivers 60% of the rate in use, a test now starts with a *pacing round* at 1.3 times that rate. Loss that persists starts the former test. Loss that ends
leaves a limit that the media fits. Any other result dismisses the signal. Each row compares two settings of an intermediate version, as means of 4 to 8 seeds, in decodable video0.

| Change | Effect, % |
|---|---|
| No withdrawal of the limit while the link counts as policed | Policer of 1.5 Mbit/s: 13 to 69 |
| The pacing round, with that | 69 to 100, and 14 without it. 12% of loss on every hop: 93 to 99.6 |
| The loss of pulses raises no signal | Policer of 0.8 Mbit/s: 77 to 99.8, but 60 to 13 before the next row |
| Less credit behind a policer | The same: 13 to 99.8 |
| The loss of pulses prolongs the policed state | 0.3 Mbit/s, 20 ms of queue, a layer of 150 kbit/s: 15 to 23 |
| After 2 s, the video rate follows changes of 2% | The same: 7 to 23. The rate had stayed at 148 kbit/s. On a weak radio link it gave 10.25% frozen time against a bound of 10, so only steady links do this. |
| The higher threshold of c65e0040 | No gain in video beside the pacing round. Settled bad windows of `thin_access`, 40 cases: 0.42 to 0.14 |
| A packet limit is held only once it recurs | Four outages: 6 to 72. But under a true limit of 130 packets a second, bad windows rose from 15 to 20 |
| One outage counts as that recurrence | 20 to 3 |
| Other loss must be under 0.4 (now 0.3) of an outage | 15% of loss in bursts: 44 to 69 |

| Seeds 201 to 203: video0 on time; decodable, % | Before | After | cb43185, seeds 1 to 4 |
|---|---|---|---|
| Policer of 1.5 Mbit/s | 47; 17 | 100; 100 | 99; 76 |
| Policer of 0.8 Mbit/s | 79; 52 | 100; 100 | 100; 95 |
| 2 Mbit/s, 5 ms of queue | 45; 11 | 100; 100 | 98; 70 |
| 0.3 Mbit/s, 20 ms of queue | 8; 3 | 54; 19 | 68; 31 |
| 10% of loss | 98; 96 | 100; 100 | 100; 95 |
| 12% on every hop | 94; 87 | 100; 100 | 100; 96 |
| 5% in bursts of 40 ms | 82; 76 | 83; 79 | 99; 81 |
| 15% in bursts of 40 ms | 72; 57 | 80; 51 | 96; 37 |
| Four outages, 20 s | 7; 6 | 80; 70 | 99; 86 |

## What failed, and what remains

- A fixed credit of 0.5 ms capped a fast link at one datagram per wake-up. The credit is now what a datagram leaves of 4.5 ms, and at least 0.5 ms. Without that minimum, `trickle_of_packets_counts_as_an_interruption` failed.
- The pacing round first dropped the repair for unverified loss, like any test, and so doubled the time without it. `LinkWrap` found that.
- Ignoring random loss in a policed link's capacity, a pacing round on a link that is already paced, and other gains for that round had no clear effect.
- The layer of 150 kbit/s needs about 89% of the 0.3 Mbit/s in datagrams that fit its queue, which is all that media may use.
- Bursts still cause false limits.
- `thin_access` breached a promise in 2 of 20 cases from 52001, against none before, with a worst flow of 87.9%. On 20 other seeds, the worse case has 4.6% bad windows against 3.1%, and a worst flow of 95.1% against 93.6%.
  150 cases from 63001 show no regression: one breach each, and 0.13% of settled bad windows against 0.24%.
