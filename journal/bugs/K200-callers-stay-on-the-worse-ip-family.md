# K200: after an outage of one IP family, callers stayed on the worse one

**Found by** a model-run check of the record of calls (`record2/callers_stay_on_slow_family.py`): no audio for 12 s after IPv4 had returned, or no top video layer for good.

**Cause.** The first answer chose a link's family, and a link that was acknowledged was never dialled again.

**Fix.** A primary whose family costs the call something sends the other a hello every 2 s, and moves after the trial that also leads from TLS to UDP. The standbys follow.

| Cost | Condition of the move |
|---|---|
| The path is too slow | It saves 40 ms |
| Video is limited, and a failure forced the call onto this family | It adds at most 20 ms. After further failures it waits 1 to 16 minutes |
| Three suspicions in a second | No move was forced in the last minute |

**What failed.** The first fix always returned to the family that had failed. A model-run test (`call_fixes2/access/call_returns_to_bad_family.py`) found that calls then left faultless IPv6 for flapping
or throttled IPv4, with 60 to 95% of their audio.

**Tests.** `DualStackTest`. Its two cases of a slow family failed before the first fix, and `CallerDoesNotLeaveAFaultlessFamily...` before the second. In the original case, audio and all layers return.

**Cost.** One hello every 2 s while that cost lasts.

**Limit.** A call that starts on a narrow but timely family stays on it.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- After the repair of a regression, 5 of 5 calls on a flapping family and 31 of 32 on a throttled one had all their
  audio.
