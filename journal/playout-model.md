# The playout model against real receivers

**Problem.** The report's `concealed_percent`, `playout_excess_p50_ms` and `frozen_percent` come from a model, and goals rest on them.

**Method.** experiments/check_playout_model.py applies the model to the packet times of bench/call_quality: real processes, one call of 60 s per
network, both directions, with the access controller of 0.2.1. The softphone chooses its target delay as the model does, so for audio the
independent check is Chromium's NetEq. The machine was busy: a sleeping thread woke 6 to 10 ms late at p99. Each cell is the model, then the real receiver.

| Network | Softphone: concealed, % | Delay, ms | Frozen, % | Chromium: concealed, % | Delay, ms |
|---|---|---|---|---|---|
| lte | 0.45, 0.14 | 201, 212 | 1.4, 1.1 | 0.44, 0.08 | 184, 235 |
| lte_outages | 6.36, 6.09 | 322, 333 | 32.9, 32.4 | 3.26, 2.99 | 585, 581 |
| umts | 0.85, 0.15 | 266, 288 | 38.7, 38.6 | 3.33, 1.23 | 462, 475 |
| weak | 1.33, 0.65 | 287, 303 | 58.4, 58.2 | 3.01, 1.12 | 346, 463 |
| lossy_trunk | 0.47, 0.18 | 209, 217 | 5.7, 1.7 | 13.18, 5.45 | 192, 271 |
| long_lossy_trunk | 0.43, 0.43 | 304, 312 | 25.2, 2.2 | 12.66, 3.34 | 172, 271 |

**Findings.**

- **Delay** is 8 to 22 ms below the softphone's. NetEq holds up to 120 ms more than the model.
- **Concealment by loss and outages is right** within a tenth. The exception is Chromium on lossy trunks, where Opus's in-band FEC recovers packets that the model counts as lost.
- **Concealment by jitter is 2 to 6 times too high.** The model discards every packet of a late batch. A real buffer waits for the first, plays them all, and then catches up.
- **Freezes by undecodable frames are right** within 0.5 points.
- **Freezes by late frames are far too high:** 25% against 2.2% behind a trunk of 90 ms. The model renders a frame on completion, so each retransmission there is a
  freeze. A real player holds video for the audio's delay, which hides it.

The definitions stay, because scenarios bound them, and their concealed and frozen shares err on the strict side. Before paying bytes to lower
`frozen_percent` on a long path, look at `decodable_frame_percent`. [K1220](bugs/K1220-reports-overstate-concealment-and-freezes.md) has since added two fields that model a real player, and the script now repeats those.
