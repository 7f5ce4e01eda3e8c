# A rate ceiling in place of the fading mode

**Problem.** The [first controller for fading links](access-controller.md) had less video than 0.2.1, and froze far more than Chromium.
Figures are simulated unless marked. *Tuning set* is the recordings lte1, lte4, umts2, weak1 and weak2, five video calls each, seeds 1 and 2.
*Generated* is the `lte`, `umts` and `weak` models with one layer of 1,000 kbit/s. Bad windows vary by about 0.5 points between equivalent builds.

## Attribution

We logged each link's true rate and queue, the controller's state and each frame's fate, and plotted single flows. The plots showed in minutes what means had hidden.

| Finding | Evidence |
|---|---|
| The burst rate of small frames measured a radio's slots | Every few seconds the media rate fell to about 100 kbit/s on a link of 700. |
| Pulses ignored the window and started from stale rates | Both audio gaps of one weak1 flow began with a pulse into a fade. |
| Over half of frozen time was video that expired in a send queue | 10.4 of 12.0 points on weak1, 10.5 of 18.9 on weak2. A stall of either direction stopped the video of both. |
| Encoders that followed their target were stopped | Frames from before a fall were charged at the new rate: 4.7 of 11.2 points of frozen time on generated LTE. |
| The wait for a slot was taken for other traffic | The window then widened during a fade. |
| Failover replayed audio into the fade | Audio alone had 5.8% bad windows on weak1. The path table now waits for a standby's answer. |

## What each change gave

Each row compares two builds of one intermediate version, so rows do not add up.

| Change | Effect |
|---|---|
| `RateCeiling` for the fading mode, and no burst rate in the capacity | Tuning set: lowest layer 172 to 229 kbit/s, but bad windows 5.5 to 7.3% (seed 1) |
| The other direction's delay widens the window | Frozen 8.4 to 7.2%; generated 12.1 to 8.8% |
| Expiry drops the layer's queue and requests a key frame | Frozen 1.6 points lower |
| The target drains the backlog in 125 ms, not 500 | Frozen 1.5 points lower |
| Audio at 20 kbit/s while video is at its minimum | Bad windows 7.7 to 6.2%; no gain on generated links |
| The own share's error includes the fit's residual | Frozen 5.8 to 5.3% |
| No burst rate in the classifier | Fitting video beside TCP 90.6 to 92.5% |
| No repeat at a timeout on a stalling link without loss | Bad windows 5.4 to 4.5% |
| A stalling link's window follows the rate in use | Bad windows 6.0 to 4.5% |
| A brief dip stops no upper layer, with a higher stall threshold | `cellular` fitting video 83 to 95% |
| A former primary paces its backlog | Gaps over 1 s after a deep fall: 6 of 8 seeds, then none. A wider window later brought the gap back to about 1 s. |
| Other links' bytes are not charged below the audio's rate | A link stayed at 40 kbit/s for 9 s after a dip: 2 of 4 seeds failed, then 0 of 6. |
| One loss threshold, also beside other traffic (K91) | Eight calls behind a 20 ms queue: worst flow 96.2 to 98.8%. Real, with 50 ms: 97.0 to 99.8%, one run each. |
| The softphone halves its resolution | At 60 kbit/s VP8 skipped six or more pictures in a row, and now two. |

## What failed

`experiments/access_ceiling_variants.patch` has most of these behind switches.

| Variant | Result |
|---|---|
| A ceiling that decays during every standing queue | The best on radio links (4.2% bad windows, 3.0% frozen), but jitter and key frames cut the fitting video of steady links to 60 to 93%. |
| Capacity that grows without proof while video fills it | 8% more video, 0.9 points more frozen, and 2 points less on steady links |
| Pacing at 1.35 to 1.5 times the capacity | 3 to 8% more video, about 1 point more bad windows |
| Pulses up to the whole ceiling | 1.5% more video for 2 points of bad windows |
| Pulses from the recent rate; a window that shrinks with the delay; a floor for the window | No clear effect |
| Calling every queue the call's own | Fitting video beside TCP 28% |
| Immediate key frames for upper layers | On a path with 100 ms of slack they expired too, four times a second. |
| Capping the learned random loss beside other traffic | No gain alone |

Random two-level designs over 16 to 34 constants, with each run paired with its opposite, gave all main effects from 200 to 400 short runs. They showed one
trade-off: 10% more video costs about 0.5 points of bad windows. No single constant escaped it.

## Results

| Test | Bad windows, % | Frozen, % | Layers, kbit/s |
|---|---|---|---|
| Tuning set | 5.0 to 5.7 | 8.4 to 5.5 | 173 and 132, to 219 and 159 |
| Five other recordings, seed 3 | 0.67 to 0.33 | 3.5 to 3.6 | 223 and 227, to 256 and 276 |
| Generated | 4.3 to 5.6 | 8.9 to 8.0 | 336 to 439 |
| `real_links`, seed 7701 | 2.6 to 2.5 | now 3.6 | now 251 and 264 |
| `real_links_outages`, seed 7701 | 32.5 to 32.1 | now 19.4 | now 222 and 201 |

**The gain is video, not audio.** The conditions that protect steady links, such as the ceiling's least delay and the two stalls before a link counts as stalling,
gave back about half of the gain in frozen time, and all of that in bad windows. Those links are tested with encoders that ignore their target, for which a
15% lower rate stops a layer. The next step is to tell both links whether the encoder follows its target, and to use the first failed variant for one that does.
The remaining bad windows are fades to a third or less within 200 ms; about 4 in 10 of those that we inspected had a pulse in flight.

Simulated encoders follow the new audio target, which the C API does not report yet. Real apps therefore lack its gain, about 1.5 points on the tuning set.

The code has 2,576 lines, against 2,529 in 0.2.1. `OverloadLimiter`, `AccessRepair` and `StreamPolicy` were not ablated.

`draining_standby_carries_the_call_until_it_is_replaced` passes by its seed: with and without this change, audio after the failover is under 98.5% on 10 of 40,
because an audio-only link does not find its policer.

## Against Chromium

Real processes, seed 1, one call each, **on an intermediate version, and not valid**, because the machine delayed threads by over 10 ms at p99.
Cells are concealed audio in % / frozen time in % / playout delay in ms / video in kbit/s.

| Network | `wovenline` | `webrtc` |
|---|---|---|
| lte | 0.34 / 2.17 / 242 / 780 | 0.52 / 0.00 / 332 / 762 |
| lte_outages | 7.07 / 17.08 / 301 / 497 | 3.78 / 5.16 / 719 / 311 |
| umts | 0.78 / 2.19 / 266 / 368 | 0.43 / 0.77 / 336 / 391 |
| weak | 0.45 / 3.86 / 280 / 167 | 0.58 / 1.47 / 414 / 185 |
| lossy_trunk | 0.38 / 4.64 / 271 / 758 | 3.66 / 10.84 / 279 / 354 |
| long_lossy_trunk | 0.38 / 1.28 / 261 / 943 | 3.20 / 9.04 / 274 / 574 |

The ratios are 0.77, 1.14 (4.85 before) and 1.36. Without `lte_outages`, where Chromium plays media that is older than our deadline, the first two are 0.28 and 0.64.
