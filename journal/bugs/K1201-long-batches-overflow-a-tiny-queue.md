# K1201: long batches of audio overflow a tiny queue

A regression against 0.3.0. **Found by** a model-run search for a scenario of [K1080's remainder](K1080-false-exemption-hides-a-bottleneck.md). All figures are simulated.

**How it showed.** The audio of 40 calls takes 70% of a long link whose queue holds 5 ms. 82% of the windows were bad, against 36% on 0.3.0.

**Cause.** Since [K108](K108-audio-overload.md), lanes fill their datagrams for up to 22 ms where audio fills a link. That overrode the short batches of a policer, and the queue held only two or three such datagrams.

**Fix.** Behind a policer, or a queue as short, the lanes keep their short batches.

| 8 seeds: audio and bad windows, % | That link | A policer of 1.2 Mbit/s for 20 calls | One of 1.5 Mbit/s |
|---|---|---|---|
| 0.3.0 | 98.0; 36 | 82.5; 39 | 98.5; 28 |
| Before | 94.8; 82 | 80.8; 32 | 97.5; 25 |
| **Short batches** | 97.3; 41 | 80.8; 31 | 97.9; 29 |
| Short batches only while no audio is shed | 97.1; 43 | 80.9; 31 | 97.0; 27 |

**Cost.** None beyond the noise of the last column.

**Test.** `CongestionRegression.AudioIsNotBatchedIntoATinyQueue`.
