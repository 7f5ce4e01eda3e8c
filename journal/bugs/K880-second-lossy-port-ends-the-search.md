# K880: a second lossy port ended the search for a working one

Found by a model-run sweep of the regression scenarios on new seeds. All figures are simulated.

**How it showed.** `caller_leaves_a_lossy_ecmp_member` failed on up to a third of its seeds: a caller kept 45% of loss for the whole call.

**Cause.** A quarter of the new ports take the same lossy member of the ECMP group. The caller kept that second port, and its loss then counted as proof that the
carrier was congested, which forbids another port and every trial. The failed trial also gave the carrier a backoff, which kept the caller from clean standbys.

**Fix.** A port that is as lossy as the selected one is closed, and up to five are tried, again every 32 s. The carrier's backoff does not apply meanwhile.
If the standbys share the loss from the start, the first port waits 3 s, in which the rate controller finds a policer.

**Test.** `FailoverSeedRange` with that scenario. Seed 1002 fails without the fix, and none of 24 seeds with it.

**Cost.** Up to four more handshakes and trials every 32 s on a link with over 25% of random loss.

**What failed.** Trying ports at once beside lossy standbys cost a quarter of a point of audio behind a policer (`CopiesOfAudioDoNotOverloadAPolicer`). Excluding narrow links
left 2 of 24 seeds failing, because 45% of loss looks like a narrow link for a moment.

**A later seed.** On seed 8005 the link looked narrow, so the new port got a hello every 2 s, and its handshake took 14 s at 45% of loss each way. Above 30% of loss, that dial is no longer
in the background. None of 18 seeds from 8001 fails. Behind the policer above, 8.2% of the audio is missed, against 8.0 (nine seeds).

[K892](K892-port-trials-overload-a-limit.md) has since limited the further ports to callers without another relay.
