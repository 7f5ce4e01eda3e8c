# K1020: events and sessions were dated early by the host's slew since boot

**Found by** a model-run check of a recorded mesh, on real processes. Status events preceded the callers' statuses by up to 350 ms, and some preceded the call's opening.

**Cause.** [K708's fix](K708-false-record-times.md) adds the wait for the next load report to each age. The workers stamp with `CLOCK_MONOTONIC_RAW`, and the reporter subtracted that from `CLOCK_MONOTONIC`.
The two differ by all that NTP has slewed since the boot: 296 ms on the test host, and a minute after a month at 23 ppm (calculated). So the events of two relays could be in the wrong order by that much.
With the opposite sign, the wait counted as zero, which undid that fix. No release had the bug.

**Fix.** The reporter passes the workers' clock. No other reading of `CLOCK_MONOTONIC` in `src/runtime/relay/` is compared with a worker's time.

**Cost.** None.

**Test.** `RecordTimeTest` runs a cluster whose raw clock is 60 s behind. Without the fix, the session started 60 s early.
