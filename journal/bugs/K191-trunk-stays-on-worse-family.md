# K191: a trunk stayed on a worse IP family, and switched too late

## Found by

A model-run check of callers' records against the promises.

## How it showed

After IPv4 between two dual-stack regions failed for 2 s, trunks stayed on a slower, narrow IPv6 path, and the upper video layers never
returned (`record2/trunks_stay_on_slow_family.py`). The switch itself took 1.00 to 1.08 s on links of 120 to 130 ms
(`record2/one_family_cut_exceeds_one_second.py`).

## Cause

A dial keeps the first address that answers, and only a suspect lane was dialled again, 500 ms after the suspicion.

## Fix

If a lane sheds or has a round trip over 190 ms, the end that dialled
sends single hellos to the neighbour's other address. A reply replaces the session if its round trip is clearly
below the lowest that the session has seen, so neither a queue nor an equal path causes a switch. A suspect lane to a relay with two
addresses is dialled after 200 ms.

## Tests

The first two `TrunkAddressTest`s fail without the fix.

## Cost

Between dual-stack relays, such a lane has one more handshake a minute. While the other address is silent, it sends a
hello every 0.4 s under media.

## Test of the fix

At first every lane moved to a faster address. A model-run test showed that trunks then left a clean family for one that had returned
narrow or flapping, with gaps of up to 1.6 s (`link_fixes2/dual_stack/trunks_return_to_failing_family.py`). Adequate lanes now stay.

Adequate first meant a round trip of up to 400 ms. That test then showed trunks that stayed on a family of 380 ms after an outage of 0.7 s, with flows
at 78% (`trunks_stay_on_family_of_190_ms.py`). At 190 ms, another test showed long trunks leaving a clean family for a narrow one that was a fifth faster,
so a lane that does not shed now needs a third (`LongTrunkDoesNotRiskTheOtherFamilyForASmallGain`).

## What remains

A hello shows no loss or capacity, so a trunk stays on a narrow or lossy family whose delay is no longer than the other's.
`TrunkLeavesANarrowFamilyOfEqualDelay` is expected to fail. A trunk that needs a shorter delay finds out only by moving that the faster
family is narrow or unstable. It stays there if it lost as much audio in the slower one.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- Worse than before the fix, and repaired below: a trunk leaves a clean family of 130 ms for a narrow one of 80 ms, and
  stays there with 55% of its audio.
- Found three regressions, which were then repaired: a burst of loss reverted a trunk to a narrow family, and lateness
  in one direction, or of a minority of calls, kept it on a slow one. One test had become vacuous, and was repaired.
- A trunk that had left a family during a dip of its capacity stayed in a narrow one. It now tries the former once,
  after 15 s (`DipOfTheSlowerFamily...`). If both families shed, that costs a minute in the slower one.
  Two real runs then recovered after 3 and 16 s. The script allows only 6 s.
- That try is a cost if the former family is the narrower: 71% of audio against 78%, in five noisy runs each. It was
  kept, because it ends and the earlier fault did not.

## Moves without need, and without a way back

**Cause.** Each threshold on the round trip guessed whether calls suffer, and a move was final, because a session kept no history.

**Fix.** `TrunkAddressPolicy` judges a long lane by the time that its audio packets have left, which their headers give. Its history passes
from session to session. Either end reverts a move after which it loses audio, and failures of the faster family back off the next try.

On real processes, with 130 ms over IPv6 and 80 ms over IPv4 (`last_fixes2/dual_stack/long_trunks_return_to_failing_family.py --slower`),
audio after the outage, one run each:

| IPv4 returns | Access links of 20 ms: the trunk stays | Of 55 ms: it tries IPv4 (over 23 s) |
|---|---|---|
| With 650 kbit/s | 100% (before: 55%) | 98.5%, longest gap 478 ms |
| Flapping | 100% | 91.3%: three returns in five chances |

**Tests.** `LongTrunkWithTimelyAudioStaysDespiteALargeGain`, `TrunkRevertsAMoveThatLosesAudioAndRetriesLater` and
`TrunkReturnsToAFlappingFamilyWithBackoff` fail without the fix. `TrunkAddressPolicyTest` covers a bottleneck that both families share.
`TrunkLeavesATooSlowFamilyAfterTheOutageOfTheOther` now has long access links, since its family was not too slow for its call.

**Cost.** Timely calls keep the longer delay. If both families shed audio, a trunk spends 15 s in the slower one every 16 minutes.

**What failed.** Reverting regardless of lateness returned calls with access links of 65 ms to a family on which three quarters of their audio was late.

## Three flags in place of one measure

**Found by** a model-run test of the section above, on real processes (`link_fixes3/dual_stack/`).

**Cause.** The policy knew only whether most outgoing audio was late, and whether some was lost. So a burst of repaired loss reverted an old
move to a family that had shed audio, the initiator overlooked late incoming audio, and the backoff ignored a minority of late calls.

**Fix.** A lane keeps one number, the fraction of its audio that is late (in either direction), shed or beyond repair, and remembers it of
the family that it has left. If it loses more than there, it skips the backoff, or reverts a move within its first 10 s of audio.
The rule for a shared bottleneck, with its own timer, is gone: a lane that has shed audio ignores shedding for the next 15 s.

| Script (real, 1 to 3 runs each) | Before (by its tester) | Now | 3febfcc |
|---|---|---|---|
| `loss_burst_reverts_trunk_to_bad_family.py`, audio | 92 to 93% | 99.9 to 100% | 100.0% |
| `trunk_stays_on_family_late_in_one_direction.py`, gap | 10 s or more | 0.5 to 0.6 s | 0.2 to 0.6 s |
| `backoff_ignores_minority_of_late_calls.py`, gap | 7.5 to 31 s | 0.3 to 0.5 s | 0.4 to 0.8 s |

**Tests.** `LaterLossBurstDoesNotRevertAMove`, `TrunkLeavesAFamilyThatIsLateInOneDirection` and `MinorityOfLateCallsSkipsTheBackoff` fail
without the fix. `LongTrunkDoesNotRiskTheOtherFamilyForASmallGain` had timely audio, so it never reached the threshold. It has long access
links now, and fails if a third becomes a tenth.

**Cost.** A family that turns narrow or lossy after those 10 s keeps its trunk. A loss burst within them still reverts the move, unless the
previous family lost as much audio. Late calls make a trunk return to a flapping family every time, which interrupts its timely calls too.
Only the initiator skips the backoff, so shedding at the other end waits for it.

**What failed.** Counting the 10 s only while a lane has audio gave 99.1% in one run of the loss burst, probably on a lane that its calls had
left. For a lane that shed, they now start with the move.
