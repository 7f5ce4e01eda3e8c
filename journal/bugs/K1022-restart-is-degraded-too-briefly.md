# K1022: a restarted caller was `degraded` for under 2 s

**Found by** a model-run check of a recorded mesh, on real processes: 1,798 ms, and 1,735 and 1,955 ms in earlier runs.

**Cause.** The restarted caller learnt the status only from its peer, whose 2.3 s start when it hears the new instance. The egress withholds the peer's reports until a silent predecessor has timed out, which took 0.6 s of them.

**Fix.** The caller stays `degraded` for 2 s from the first report that shows its restart.

**Cost.** In that case it is `connected` up to 0.3 s after its peer.

**Test.** `RestartStatusTest.CallerThatHearsItsPeerLateIsDegradedForTwoSeconds`, which gave 1,720 ms without the fix.
