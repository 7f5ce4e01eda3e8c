# K120: `quality` was that of one session, and appeared in mid-call

Found by model-run tests of admission and of the clocks. After an outage of 2 s, participants had a record while they
still talked. After a restart, the API gave 100% for a call whose last session got 91%.

## Cause

Every lost session was published, and the store kept the one with the most packets, although counts restart with each
SDK instance.

## Fix

A redial continues its session's record at the relay. Records name their instance, and `ParticipantQuality` sums the
newest counts of each. A new primary reports the caller's arrival with its failover count, so a timeout with a lower
count is not the end. Listing each participant's primary in every slice was rejected, because it costs memory for every
call on every node.

## Test

`CallQualityTest` in tests/control. The original cases are `admission/quality_is_published_in_mid_call.py`,
`admission/quality_omits_session_after_restart.py` and `clocks/quality_record_of_ended_session.py`.

## Cost and limits

One more record for each failover. A participant that closes or times out and then rejoins shows its total so far. Older
SDKs send no instance, so their restarts are not summed.

## Test of the fix

A model-run test found that a call with one primary of ec7ab6e was counted twice, and that a session which arrived after
the call's record was not added. A record without an instance now continues the newest one, and the totals stay for 10
minutes while a relay's reports are missing. The written record still lacks such a session.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Compared quality with the SDK's counts across outages, failovers and rejoins. With new relays they agree, apart from
  what a replaced or offline instance could not report. A call that spans the relays' upgrade was counted twice, a
  regression.
- The cases of the relay upgrade and of the late session now give exact totals.
