# Comparing whole calls with direct WebRTC

**Problem.** Every figure so far counted synthetic packets. None said whether a user hears and sees more than in the direct WebRTC call that
they would otherwise make. The goal is half its concealed audio and frozen time, at no lower video rate.

| Decision | Rejected | Why |
|---|---|---|
| Chromium as the peer | GStreamer's `webrtcbin` | Chromium is what users run, and needs no tuning by us. |
| Our side is the softphone | Chromium through the gateway | That would stack two rate controllers. The price is that the jitter buffers differ too, so the playout delay is reported beside the concealment. |
| A socket at a relay's address joins the browsers | A TURN server | It adds no bytes, and it sees when each audio packet left, which gives Chromium's playout delay. |
| Video is counted as decoded frames | `bytesReceived` | That includes retransmissions and FEC. |
| The last 3 s are clean | | Chromium counts a freeze only at its end. |
| `webrtc_red` as a third contender | | Redundant audio is not Chromium's default, but it removes most of our advantage in audio on lossy trunks. |

## With the access controller of 0.2.1

Real processes at commit fbcbc18a, seed 1, one call of 60 s each. **The run was not valid:** other work delayed a sleeping thread by 6 to just over 10 ms at p99.
The generator had no fades yet, and `lte_outages` had 1.5 outages a minute. Cells are concealed audio in % / frozen time in % / playout delay in ms / video in kbit/s.

| Network | `wovenline` | `webrtc` | `webrtc_red` |
|---|---|---|---|
| lte | 0.14 / 1.08 / 212 / 958 | 0.08 / 0.00 / 235 / 884 | 0.05 / 0.00 / 236 / 807 |
| lte_outages | 6.09 / 32.42 / 333 / 637 | 2.99 / 3.21 / 581 / 449 | 3.15 / 4.11 / 580 / 481 |
| umts | 0.15 / 38.61 / 288 / 399 | 1.23 / 0.39 / 475 / 395 | 1.40 / 1.53 / 511 / 409 |
| weak | 0.65 / 58.22 / 303 / 140 | 1.12 / 1.82 / 463 / 193 | 0.89 / 4.07 / 542 / 176 |
| lossy_trunk | 0.18 / 1.75 / 217 / 960 | 5.45 / 9.71 / 271 / 663 | 0.49 / 15.47 / 342 / 746 |
| long_lossy_trunk | 0.43 / 2.19 / 312 / 964 | 3.34 / 11.84 / 271 / 627 | 0.69 / 20.57 / 324 / 777 |
| mean | 1.28 / 22.38 / 277 / 676 | 2.37 / 4.50 / 383 / 535 | 1.11 / 7.63 / 423 / 566 |

The ratios were 0.54 for concealed audio, **4.98 for frozen time** and 1.26 for the video rate. We first suspected the softphone, but `simulate` with one layer of
1,000 kbit/s froze alike: 32% on `umts` and 59% on `weak`. WebRTC passes a dip by delaying everything for half a second or more. Our deadline
turns the same dip into lost frames, then a key frame, and often a stopped layer.

## On the final generator

Real processes at commit 1a163b56, which has the path table and redundant audio, and still that access controller. Seed 1, one call each, valid.
Chromium's calls ran ten minutes before ours, on a busier machine: 6 to 9 ms late at p99, against 3.

| Network | `wovenline` | `webrtc` | `webrtc_red` |
|---|---|---|---|
| lte | 0.50 / 14.89 / 253 / 790 | 0.33 / 0.00 / 296 / 785 | 0.49 / 0.00 / 289 / 806 |
| lte_outages | 7.03 / 31.25 / 319 / 624 | 3.64 / 4.53 / 627 / 326 | 3.80 / 6.92 / 713 / 464 |
| umts | 0.60 / 41.58 / 320 / 372 | 0.40 / 0.55 / 286 / 415 | 0.52 / 0.00 / 307 / 397 |
| weak | 0.53 / 78.50 / 313 / 68 | 0.80 / 3.18 / 536 / 186 | 0.84 / 2.99 / 512 / 176 |
| lossy_trunk | 0.38 / 13.89 / 258 / 800 | 3.37 / 15.79 / 273 / 404 | 0.31 / 12.82 / 298 / 480 |
| long_lossy_trunk | 0.48 / 1.86 / 252 / 961 | 3.98 / 13.51 / 262 / 617 | 0.86 / 9.53 / 338 / 661 |
| mean | 1.59 / 30.33 / 286 / 603 | 2.09 / 6.26 / 380 / 456 | 1.14 / 5.38 / 410 / 497 |

The ratios are 0.76, **4.85** and 1.32, so only the video rate meets its goal. Against `webrtc_red`, concealed audio is 1.40. With outages, WebRTC conceals
half as much because it plays audio that is older than our deadline.

Not tried: the SDK and the softphone both request a key frame after a loss, which may cost two; and the softphone never lowers its resolution.
`simulate` also hands a frame to the SDK packet by packet, where `run` and the softphone hand it over whole.
