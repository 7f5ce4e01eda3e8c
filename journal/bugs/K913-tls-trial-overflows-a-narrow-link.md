# K913: trials of TLS overflowed a narrow, lossy link

**Found by** the original case of K106 on real processes, whose worst window had 24 to 33% of its audio where the simulation had about 80%. The simulated callers had no TLS.

**Cause.** A degraded call with over 12% of loss dials its relay over TLS. TCP hides the loss, so that path gets a trial, whose duplicates are exempt from the network's budget.
They overflowed the queue, and the downlink, which does not see them, measured a capacity of 40 to 80 kbit/s and shed audio.

**Fix.** A link whose own queue has shown within 5 s that it holds the audio, and little more, dials no TLS for its loss. So does one whose queue has yet to measure a capacity, which gained 2 points at the fall. A policer or a capacity below the audio still gets the trial, and so does an outage.

| Simulated with TLS, 12% of loss: audio, % | Before | After, with K912's fix |
|---|---|---|
| 135 kbit/s | 79.6 | 86.8 |
| 170 kbit/s | 89.7 | 94.3 |
| 220 kbit/s | 96.5 | 98.0 |

**Test.** `LossyAccessLink.NarrowLinkGetsNoTrialOfTls`.

**Cost.** A call stays on UDP if only UDP is lossy on a link under about 400 kbit/s.
