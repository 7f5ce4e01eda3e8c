# K888 to K891: failovers that still miss a promise

Found by model-run sweeps of the scenarios and by `search-faults`. All figures are simulated, after K880 to K887.

| Bug | Rate | What the trace shows | Expected failure |
|---|---|---|---|
| K888: a call starts in a draining region, and the link to its standby slows | 2 of 100 seeds, 1.3 and 1.7 s | The caller's other relays are behind the same slow link, and it reaches another region after 1 s. Packets without a proof give a receipt with a delay of 0, so it also selects a pair at 630 ms. Two attempts are below. | `black_hole_slow_neighbour` |
| K889: video calls without a home relay share a lossy policer | 6 of 18 seeds, as before | Audio is lost when video starts or ramps on the new links. On one seed the relay's estimate of the downlink fell to 49 kbit/s, below the audio, and was 60 after 7 s. [Earlier attempts](../second-faults.md) failed, and nothing new was tried. | `SecondFaultScenario` |
| K890: windows under 98% in the random search | 5 of 5,500 seeds from 5000001 and 6000001, and no gap over 1 s | See below | `remote_video_calls_share_a_narrowed_link`, `move_onto_a_link_with_a_small_mtu` |
| K891: a call on a narrow link starts just before its region crashes | 10 of 24 seeds, up to 2.1 s; 9 and 2.9 s before K880 to K887 | Seed 11 of `world_mobile` had one such gap of 1.5 s. The link is not yet known to be narrow, so duplicates, probes and hellos queue 200 ms. The first clock samples wait in that queue, and the audio is then late by its proof. A reduced scope for such a call left 4 of 18 seeds failing, against 5, and was not kept. | `new_narrow_calls_lose_their_region` |

| Seed | Trace |
|---|---|
| 5001452 | The receiver's downlink of 1.5 Mbit/s has a queue of 300 ms for half a second. |
| 5002392 | The video of eight calls on remote relays fills one queue of 300 ms, which no relay sheds for. |
| 5002785 | The proven age of a flow rises from 120 to 450 ms for half a second, while its true delay stays 85 ms. |
| 6000748 | A trunk with 15% of bursty loss slows to 152 ms in one direction. Not traced. |
| 6001931 | A new link with an MTU of 576 loses a quarter of its datagrams for over a second. |

A further trace of K888 showed a caller that kept a primary with a round trip of 540 ms for 2.5 s. Two valid pairs took turns as its replacement, and each turn restarted the wait for the selection.
Counting that wait from the first replacement changed none of the figures of 100 seeds, of which one had a gap of 1.05 s. A receipt of 370 ms for packets without a proof lowered the mean of their longest gaps from 303 to 288 ms, and that gap
to under 1 s. It did not help K891, with 19 of 48 seeds as before. One seed is no evidence, so neither was kept.
