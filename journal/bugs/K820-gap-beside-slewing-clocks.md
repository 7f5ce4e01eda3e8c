# K820: a flow stays without audio beside slewing clocks

Open. **Found by** `search-faults --clock-faults`, seed 520000945: no audio for 9.7 s.

It was taken for a regression of the deadline proof. On 60 new seeds of that scenario, a gap shows on 11 with cb43185, and on 7 both with 219f7c06 and now. In the traced seed the receiver discards no packet that is in time, and
its status is `path_too_slow`: the flow does not find the one fast trunk into its region. Without the two slews, 1 of 60 seeds has a gap. Why they matter was not traced, and no fix was tried.

The test is tests/known_issues/scenarios/call_stays_on_a_slow_path_beside_slewing_clocks.toml.

## The trace

The clocks are not the cause. The trunks into the region have 90 ms of jitter, and their controller infers a capacity of 0.2 to 0.4 Mbit/s, although they have no cap. The fast trunk then counts as full, and the ingress keeps some
flows on routes of over 400 ms. The scenario now fails on 5 of 72 seeds, which change with any timing. Its expected failure passes on its three seeds; the longest gap of the others, 9.7 s, exceeds that test's bound.

After the reboot, the slow trunks advertised half of their round trip, 220 ms in place of about 400. Advertising the longer delay by the wall clocks even without credit corrected that figure, but the flows still took those routes:
5 of 48 seeds failed against 4, so it was not kept. Left to try: tell that jitter from a queue, or move no audio to a route that misses its deadline.

## The test

`jitter_hides_the_one_fast_trunk` is the same network without any fault of a clock, and shows the bug on 6 of 100 seeds. It is the expected failure now, and tries up to 60 seeds. The first scenario shows it on 4 of 40, but not on its three seeds, which keep their bounds in `FormerIssue`.
