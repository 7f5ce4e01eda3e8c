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
- Probing a lost relay's ports (9a84e14, dc71e14) released a drained relay's calls after 25 s, at an idle timeout of 10 s. It was
  withdrawn. It helps only while the host still runs, and a firewall that answers with TCP resets and ICMP errors makes a running relay
  look stopped. A model-run test released live calls that way, in one case that ec7ab6e kept. A late release loses nothing, so it is the lesser fault.

No rule keeps all three promises when a host is off. To the leader, that equals a relay that has restarted behind a partition. To that
relay, the partition equals an outage of the control nodes, during which it must carry calls.

## Test

`ReleaseModelTest` moves callers among relays that crash, drain, are partitioned or have their reports blocked, under
elections. It also checks that every call is released in time once the faults end. Single cases are
`ReleaseEvidenceTest.DrainedRegionMayHaveRestartedBehindAPartition` in tests/control,
`CallersMayHaveReturnedToADrainedRelayUnlessTheyClosedTheCall`, `CallersMayMoveTo*` and
`NewLeaderKeepsACallThatMayBeOnAnyRelayBehindAPartition`. The original case is
`admission/partition_releases_call_on_restarted_relay.py`.

## Cost and limits

While any relay is lost and not removed, every call stays whose callers vanished without closing it and whose backend
does not delete it. So does an unused or closed call if a relay in its tickets has also restarted or skipped a report.

A relay that drains for good holds the abandoned calls that were admitted with it in their tickets, until it is removed.
In a mesh with fewer than three other live relays, that includes later calls. ec7ab6e's `DrainedRelayDoesNotHoldIt` is expected to fail.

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
