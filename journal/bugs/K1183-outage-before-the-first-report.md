# K1183: an outage before the first contact was missing until the first report

**Found by** a model-run check of a recorded mesh, on real processes. An instance that was offline for 4 s, and was closed 70 ms after its return, expected 2 packets of over 200.

**Cause.** The losses before the contact were estimated only from the peer's first report, which comes up to 250 ms after its first audio.

**Fix.** Until that report, the first sequence number of each layer gives the estimate, which is in `estimated_packets`. A layer of which nothing has arrived yet stays at 0.

**Cost.** None measured.

**Test.** `CallStatisticsTest.OutageBeforeTheFirstAudioCountsBeforeTheFirstReport`.
