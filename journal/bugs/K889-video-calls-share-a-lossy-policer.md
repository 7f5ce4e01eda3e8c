# K889: a failover across a policer misses a promise on some seeds (open)

Found by model-run sweeps of the regression scenarios. All figures are simulated.

**How it shows.** Video calls without a home relay share a lossy policer, and 6 of 18 seeds have a window under 98%.

**Cause.** Audio is lost when video starts or ramps on the new links, whose sum no controller sees. On one seed the relay's estimate of the downlink fell to 49 kbit/s, below the audio.

**What failed.** See [the attempts on second faults](../second-faults.md). Nothing has been tried since.

**Test.** `SecondFaultScenario` bounds the number of failing seeds.
