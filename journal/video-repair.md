# Repair for runs of decodable frames

**Problem.** One missed packet freezes a layer until its next key frame. In `video_residual_loss`, with trunks of 90 ms and 15% loss, video0 was
frozen for 9.7% of the time. All figures are simulated means of 4 to 6 seeds of that scenario.

| Change, cumulative | Decodable video0, video1, % | Frozen video0, % | Trunk bytes |
|---|---|---|---|
| 0.2.1 | 95.7, 85.1 | 9.7, by the prototype's report | 2.30 |
| Retransmissions first, twice the budget, 30 times the miss cost of video0 on an unpaced trunk | 99.0, 91.2 | 1.28 | 2.80 |
| Audio gets parity in place of copies | 99.1, 91.0 | 1.16 | 2.74 |
| No plan relies on a round that leaves under 50 ms | 99.5, 98.1 | 1.02 | 2.60 |
| Blocks of up to 110 ms, not 70 | 99.7, 98.6 | 0.70 | 2.56 |

The fourth row was the surprise. With a slack just above one round, redundancy got only the remainder, so blocks were tiny or copies were
sent. That retransmission would freeze the picture anyway. The code states it so: video relies on no round over 150 ms.

| Rejected | Result |
|---|---|
| The higher miss cost for all layers | The upper layers took video0's budget: frozen 1.7%, and `lossy_path` 1.61 bytes against 1.54 |
| 100 times for video0, and 10 for the others | Frozen 1.9% |
| Keeping the factor of 30 | Eight `lossy_path` scenarios sent 1.76 bytes, or 1.75 with it on long rounds only, against 1.63 on 0.2.1 and a required 1.7 |
| A factor of 10 | 1.71 bytes there, and frozen 0.74%. **The chosen 4** gave 1.66 and 0.93%, and now applies to long rounds only. |
| Parity from 4 bursts per block, not 8 | No gain |
| The doubled budget at any loss | 22 Mbit/s for 7 offered at 70% loss. It now ends at 30%. |
