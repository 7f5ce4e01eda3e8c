# K869: callers repeat their hellos across a cut

All figures are simulated, on `unconfirmed_copies_end_early_behind_a_shedding_trunk`.

**Found by** a model-run comparison with cb43185: 2.92 access bytes per payload byte against 2.82, and a bound of 2.92, which 18 of 32 seeds missed.

**Cause.** A trace by datagram showed that hellos to the other region were 9% of all bytes. Each caller dialled two relays there, every 80 ms and then every fifth of the dial's age.
The first six cover random loss. Later ones only poll a cut link, whose end the trunks notice first.

**Fix.** After six hellos, a dial to a remote relay that is not the primary doubles its interval, up to 2 s. The mean is 2.86, and none of 24 seeds misses the bound.
Half the dial's age from the start gave 2.87, and only two fast hellos in a second dial 2.85. The rest of the difference to cb43185 was not traced.

**Test.** `ShortCut.RecoveryBehindACutKeepsItsBoundOnBytesOnFurtherSeeds`. Before the fix, four of the seeds 1 to 8 missed the bound.

**Cost.** A standby in another region attaches up to about 0.8 s later after a cut ends.
