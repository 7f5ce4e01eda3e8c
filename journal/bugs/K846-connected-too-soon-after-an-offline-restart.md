# K846: `connected` came too soon after a restart in a long outage

**Found by** a model-run check of a recorded mesh, on real processes, after the fix of [K737](K737-false-connected-and-late-drops.md). Both callers were `connected` 2.3 s after an outage of 12 s in which one had reopened the call.

**Cause.** The estimated losses between two instances were all dated at the last packet of the first one, so after 6 s of outage they had expired on arrival. Only the restart itself degraded the call.

**Fix.** They are spread over the outage.

**Cost.** After such a restart, a call is `degraded` for up to 6 s, as after any other outage.

**Test.** `OfflineRestartTest`.
