# K1063: weak cellular links have bad windows

Open. **Found by** model-run replays of recorded links; [delay-driven-ceiling.md](../delay-driven-ceiling.md) has the attempts. A link that stalls for 300 ms delivers nothing in time, and video that is in its queue then delays the audio behind it.

**Test.** `weak_cellular_links` is the expected failure: 98.9% of audio and 18% of bad windows on 8 seeds, with encoders that ignore their target (simulated).
