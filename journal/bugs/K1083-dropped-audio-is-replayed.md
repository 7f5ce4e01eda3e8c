# K1083: audio whose send returned `WOVENLINE_DROPPED` was delivered

Found by a model-run test of the core on real processes.

**How it showed.** One to five such packets arrived when a caller left a throttled uplink.

**Cause.** The history for replays took each packet before the link refused it, and the next failover sent it.

**Fix.** A packet that no link accepts leaves the history. Video is handed over from the link's own queue, which holds only accepted packets.

**Test.** `RelayDialTest.ReplayOmitsAudioThatWasReportedAsDropped` fails without the fix.

**Cost.** Those few packets are now lost, as the application was told.
