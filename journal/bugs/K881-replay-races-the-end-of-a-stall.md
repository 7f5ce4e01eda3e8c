# K881: a replay raced the end of a radio's stall

Found by a model-run sweep of the regression scenarios on new seeds. All figures are simulated.

**How it showed.** `fade_after_a_short_stall_gets_no_replay` failed on 6 of 12 seeds, with flows at 92%.

**Cause.** After a stall, all links answer within a few milliseconds. If a standby came first, even by 2 ms, the caller replayed 140 ms of audio to two relays,
into a link that barely held the audio once.

**Fix.** New audio takes the standby at once, as before. The replay waits one audio interval for the selected link, as far as the deadline of its oldest packet allows.

**Test.** `FailoverSeedRange` with that scenario: 0 of 12 seeds fail, and three of its six did before.

**Cost.** After a relay's crash, the replayed audio arrives up to 22 ms later. Narrow links and long routes do not wait.
