# K1028: a video packet that was discarded at the handoff caused no key-frame request

**Found by** a model-run check of a recorded mesh, on real processes. After the receiver's pause of 0.3 s, video0 had lost one packet, and stayed undecodable until the next periodic key frame 3.3 s later.
The pause began when that packet was due, so the cause is inferred from the times, and was then reproduced on virtual time.

**Cause.** The driver checks the deadline again just before the callback. A packet that failed that check was taken out of the counts, but stayed delivered in the decoder model. A TURN session shares that code.

**Fix.** The model takes it for a loss, so it requests a key frame and counts the freeze.

**Cost.** None measured.

**Test.** `VideoFreezeTest.PacketThatIsDiscardedAtTheHandoffIsALoss`, which failed without the fix.
