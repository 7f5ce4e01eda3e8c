# K6: A partition released a live call on a relay that had drained and restarted

Found by a model-run test of admission. A region's only relay got SIGTERM and started again behind a partition. It
carried the call while GET gave 404, and the call ended when the partition healed.

## Cause

A completed drain counted as permanent proof that the relay has no callers.

The same test's lead was confirmed in a unit test: a new leader does not know which relays last listed a call, so it
released one that was on a partitioned relay outside its tickets and regions.

## Fix

Any relay accepts any ticket, and a caller that has attached can learn of any relay. So a call is released only if all
known relays have reported it absent at one time. A relay that returns from a gap must first have reported for as long as
the gap, up to the idle timeout, because it may have carried the call until then.

The one exemption is a vacant call: this leader admitted it or saw it closed, no relay has listed it since, and no
report of a relay in its tickets was skipped since. Its callers can know only those relays. Each of them must report it
absent, even one that has drained. So that a drained relay does not hold later calls too, new tickets omit it.

## Stopped relays

That rule broke the promise that unused calls are released: unlike in ec7ab6e, a drained relay held the calls whose tickets
listed it, and any dead relay held all calls whose callers had vanished. Two tests had been reversed for it.

No rule on reports alone can repair that. A relay that has stopped, and one that has started again behind a partition, send
the same reports, including any final one. Their hosts differ, so the leader now probes each lost relay's ports once a
second. Closed ports count as a report without calls, with the same wait after a gap. To limit the harm of a false answer,
a crashed relay still holds the calls that are likely to use it, as in ec7ab6e.

A firewall must not pass for a stopped relay. UDP must be refused from the relay's own address, which excludes routers, and
TCP by a reset, which excludes a plain `reject` rule (Linux queues an ICMP error for a SYN in `tcp_v4_err`). A relay that
has run without reports may have another address, so its probes do not count.

A model-run test found two ways around the first version (`control_fixes3/running_relay_looks_stopped.py`). One closed address
of a dual-stack relay sufficed; now all that the leader can route to must be closed. Without `tls_fallback` the kernel resets
TCP anyway, so a `reject` rule for UDP sufficed; such a relay now says so in its reports, and its probes do not count. A
leader that has had no report of it, or only those of ec7ab6e, does not know that.

The same test found that a relay on the leader's host uses up the stopped host's ICMP rate limit with its redials, so that
releases took 173 to over 267 s (`control_fixes3/icmp_rate_limit_holds_calls.py`). TCP resets now bridge such gaps, but count
only once a later probe gets both answers. That alone failed 2 of 4 runs, so the interval is random too. It also found that
the last answer of a host that then went off held all later calls of its region. Stopped relays now decide for a region
only if all its relays have drained.

## What failed

- Holding only the calls of a region without a reporting relay misses a partition of one host.
- Holding only calls that vanished within 15 s of the relay misses later moves.
- Exempting calls that were admitted after the loss, while another relay of that region reported, depends on what relays
  offer to callers. A pause of 3 s made them offer the lost relay (`last_fixes/short_pause_offers_partitioned_relay.py`).
  Those rules also took absences at different times for proof, a late record of a close for the newest event, and a call
  for unused across a gap in its relays' reports. They released a live call in 104 of 1,000 seeds of the model
  below, even without the next case. That case alone failed 78 seeds. The present rule fails none.
- Exempting a drained relay of the tickets releases a call whose callers first join on it after it has restarted behind a
  partition: the reports equal those of an unused call. Having standbys list such a call helped only if the callers
  reached one. Having a restarted relay refuse callers until it has reported was rejected, because it would starve
  admitted calls whenever the control nodes are down.

## Test

`AbandonedCallTest.DrainedRelayDoesNotHoldIt` and `ReleaseEvidenceTest.DistantRelayThatDiedEarlierHoldsNoCall` have their
original assertions again, with hosts that answer. `PortProbeTest` and `LostRelayTest` use real sockets. On real
processes with an idle timeout of 10 s (`admission3/stopped_or_isolated_relay.py`), a drained relay's calls were released
after 25 s, and never before the fix. A call on a relay that restarted behind a `drop` or `reject` rule stayed; ec7ab6e
releases it behind `drop`.

`ReleaseModelTest` (2,000 seeds passed with the probes) moves callers among relays that crash, drain, are partitioned or have their reports blocked, under
elections. It also checks that every call is released in time once the faults end. Single cases are
`ReleaseEvidenceTest.DrainedRegionMayHaveRestartedBehindAPartition` in tests/control,
`CallersMayHaveReturnedToADrainedRelayUnlessTheyClosedTheCall`, `CallersMayMoveTo*` and
`NewLeaderKeepsACallThatMayBeOnAnyRelayBehindAPartition`. The original case is
`admission/partition_releases_call_on_restarted_relay.py`.

## Cost and limits

Still open, without a possible fix: a relay whose host is off or drops the probes could be carrying calls. Until it is
removed, every call stays whose callers vanished without closing it and whose backend does not delete it. So does an unused
or closed call if a relay in its tickets has also restarted, stopped or skipped a report. After a drain, it also holds the
abandoned calls whose tickets list it; in a mesh with fewer than three other live relays, that includes later calls.
`ReleaseEvidenceTest.DrainedRelayWhoseHostIsOffIsExpectedToHoldEarlierCalls` shows it.

A relay looks stopped if its own host's firewall blocks its reports and trunks, and answers the leader with TCP resets and
ICMP errors. Calls that only it carries can then be released
(`FirewallThatImitatesClosedPortsIsExpectedToReleaseALiveCall`). For a leader without an IPv6 route, false answers over IPv4
suffice. A model-run test showed that in 2 of 2 runs, in which ec7ab6e kept the call. Requiring both families would hold
calls after every drain in such a mesh.

A drained relay with `tls_fallback = false` holds calls like one whose host is off, unlike in ec7ab6e.

By reading, a close also counts if a second instance of the same ticket runs on a lost relay.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Killed, drained and paused relays and leaders under live and unused calls in three runs. No live call was released,
  and every unused or closed one was. The original case passes.
- The original case passed before the last change to the release rules; that change was read only.
- A rolling restart and a rolling upgrade released every abandoned call within 21 s at an idle timeout of 10 s, and no
  live one. Live calls are still released if they start while a partitioned relay's only sibling is paused for 3 s, and
  later reach only that relay, as in the release.
- With the rule that every relay must report, timed and random faults released no live call. Once, a closed call stayed
  admitted while a distant relay was dead. Two tests were reversed on purpose, so more abandoned calls stay.
