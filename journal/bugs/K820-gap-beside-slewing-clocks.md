# K820: a flow stays without audio beside slewing clocks

Open. **Found by** `search-faults --clock-faults`, seed 520000945: no audio for 9.7 s.

It was taken for a regression of the deadline proof. On 60 new seeds of that scenario, a gap shows on 11 with cb43185, and on 7 both with 219f7c06 and now. In the traced seed the receiver discards no packet that is in time, and
its status is `path_too_slow`: the flow does not find the one fast trunk into its region. Without the two slews, 1 of 60 seeds has a gap. Why they matter was not traced, and no fix was tried.

The test is tests/known_issues/scenarios/call_stays_on_a_slow_path_beside_slewing_clocks.toml.
