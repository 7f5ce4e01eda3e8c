# K954: a burst of admissions is a third slower than on 0.3.0 (open)

**Found by** the benchmark of the fixes' cost: three alternating runs of `bench/admission/run.sh build --nodes 3 --sustained_seconds 4 --event_seconds 0` on an idle 32-core EPYC VM.

| Median and range | 219f7c06 | 6dbd542c |
|---|---|---|
| Burst, admissions a second, of 55,000 offered | 54,941 (47,487 to 54,944) | 35,912 (29,064 to 36,457) |
| Its median latency, ms | 15 (11 to 181) | 2,477 (1,373 to 2,644) |
| The leader's cores in the burst | 4.2 (4.0 to 4.4) | 3.0 (2.6 to 3.0) |
| p99 at 8,000 calls a second, ms | 14.4 (11.0 to 48.0) | 13.7 (12.6 to 13.7) |
| Cores at that rate: leader; follower | 1.65; 0.84 | 1.77; 1.02 |

No request failed. The cause is not traced, and the earlier measurement of the fixes did not record the burst. The leader uses less CPU while it is slower, so a wait for the service's lock, or in the forwarding, is likely.
Candidates are the work for each load report (K705, K946, K709) and the deadlines of forwarded requests (K800).
