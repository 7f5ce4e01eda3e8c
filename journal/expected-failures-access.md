# Expected failures on callers' links

Each scenario of `tests/known_issues` below ran on seeds 201 to 205 at c65e0040, simulated. The two that passed on all five also ran on seeds 1 to 12, and failed
on four each, so none became a regression test. The budgets are calculated, with about 85 kbit/s for one flow's audio on the wire.
**Only the first is physically impossible.** The others are open defects, and no new fix was tried unless stated.

| Scenario | Seeds that fail; values | Budget |
|---|---|---|
| `downloads_fill_both_access_queues` | 5 of 5; worst flow 11% | The path takes 60 of 400 ms, which leaves 340 ms for two queues that TCP fills to 300 ms each. Audio is under 2% of the 5 Mbit/s, so its rate cannot shorten them. |
| `thin_lossy_access` | 5 of 5; every window bad | Two links lose 12% each. The path takes 140 to 170 ms, the deadline proof up to 80, and a retransmission 100 to 130. One retransmission per packet gives 96.0%, and a second seldom fits. Copies do not fit 135 kbit/s. Parity would, so this is no proof. |
| `long_downloads_outlast_the_clock_samples` | 5 of 5; 91 to 97% | The path and two full queues take 330 ms, which leaves 70 ms for the proof and 300 s of drift. The audio itself is on time, so no physical limit applies. |
| `region_loss_on_narrow_access` | 4 of 5; 5 to 12.5% bad windows | A window tolerates 100 ms of missed audio. A link of 210 kbit/s replays 1.5 ms of audio per ms beside the live flow. That is tight, but no proof. |
| `short_outage_of_a_very_narrow_access_link` | 5 of 5; gaps of 1.14 to 1.35 s | None. The outage takes 0.6 s, and the link holds the audio twice. |
| `audio_returns_slowly_after_an_access_dip` | 4 of 17; at least 96.75% | The bound allows one missed packet of 50, and the sender learns of the rise a round trip, or two packets, later. A sender that dropped nothing itself could pass, so this is no proof. |
| `many_video_calls_share_a_long_queue` | 5 of 5; worst flow 89 to 97% | None. 210 kbit/s a call holds audio and its repair. |
| `video_calls_share_a_short_packet_queue` | 4 of 17; 25 to 50% bad windows | None. Audio takes a sixth of the link. |
| `repair_triples_traffic_of_thin_trunks` | 5 of 5; 4.7 to 5.1 bytes per byte, against 4.3 | None is known. |
| `video_on_lossy_uncapped_links` | 2 of 5; at least 87.5% | None. [A higher threshold for excess loss](bugs/K591-differential-search.md#partial-fix-of-k591) helped only in part. [Since fixed](access-loss-tests.md), and a regression test. |
| `video_returns_slowly_after_heavy_loss` | 2 of 5; at least 72.5% | None. [A test confirms a policer](delay-driven-ceiling.md#false-limits-after-heavy-loss) if the loss ends during it. |

`black_holes_behind_access_queues`, which combines several faults, was not examined.
