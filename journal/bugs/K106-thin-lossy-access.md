# K106: Lossy access links lose audio (fixed in part)

## Found by

An earlier model-run check of the promises.

## How it showed

Flows fall under 98% on access links of 135 kbit/s with 12% loss (`media/known_breaches.py thin_lossy_access`). Tracing
showed the same without any cap: audio calls whose links begin to lose 15% had bad windows on 15 of 24 seeds. All figures
here are simulated, with access links of 40 ms and a trunk of 60 ms.

## Cause

The onset of loss starts a loss test, which slows the link to about 180 kbit/s. Without video, that removes only copies,
just when they are needed. With its 14 to 45 samples, the test also took random loss for a policer on a third of the links,
which then stayed limited for seconds. Behind a real policer the opposite happened: the test's floor kept the copies, so the
loss stayed and was taken for random.

## Fix

A link without video or a limit expects at least 15% loss. A signal beyond that is strong evidence, so its test may remove all copies.

| Access links, 16 seeds | Audio on time, % | Bad windows, % |
|---|---|---|
| No cap, 15% loss | 99.54 to 99.93 | 3.7 to 0 |
| The same in bursts of 20 ms | 99.26 to 99.64 | 10.4 to 2.1 |
| No cap, 25% loss | 98.81 to 99.40 | 31 to 4.4 |
| 500 kbit/s, 12% loss | 99.64 to 99.92 | 2.9 to 0 |
| 300 kbit/s, 12% loss | 99.17 to 99.44 | 8.6 to 2.9 |
| 200 kbit/s, 12% loss | 96.38 to 96.25 | 84 to 85 |
| Policer of 110 kbit/s, 1% loss | 76.6 to 95.5 | 100 to 93 |
| Policer of 160 kbit/s, 4% loss | 93.5 to 97.4 | 82 to 67 |
| Policer of 220 kbit/s, 4% loss | 99.55 to 99.46 | 1.8 to 3.7 |

## Tests

Both tests of `LossyAccessLink` fail without the fix.

## Cost

The last row above. On 200 new seeds each of the scorecard's five access families, bad windows went from 0.48 to 0.50% and
breaches from 0 to 1. That scenario has 98.1% of its audio with and without the fix, over 24 other seeds.

## What remained after that fix

The original case still fails, at 85%, and `thin_lossy_access.toml` stays an expected failure. Its slack of 170 ms is one
round, so a retransmission is rarely in time. Original audio takes 81 kbit/s and a copy of each packet 58, so at most 93% of
the packets can have one. Each link then misses 2.2%, and the call gets at most 95.7%. Only an erasure code across packets, which
the wire format does not have within a datagram, could reach 98%.

## What failed

| Attempt | Original scenario | Elsewhere |
|---|---|---|
| Learn any loss without a queue as random | 85.9% | As good without a cap, but 87.8% behind the policer of 160 kbit/s |
| No copy of a retransmission | 85.1% | |
| Copies in place of all retransmissions | 85.3% | |
| Keep three times the audio during a loss test | Not run | 0.8% bad windows without a cap, and 87.7% behind that policer |
| Expect 15%, with the old floor | Not run | 87.3% behind that policer |
| For comparison, a controller that is told the capacity and the loss | 90.7%, and 92.4% with copies only | |

## Test of the fix

A model-run test of the SDK found that the fix also cures calls with DTX at 15% loss: 13 of 32 flows had been under 98%, and now none of 96 is.

Another found a regression on real processes. When loss rose from 10 to 45% for 3 s, the test removed the repair, and that window had 93 to 95% in place of 98.5%.
A link with 4% of known random loss now keeps the old floor (`LossyAccessLink.RiseOfKnownRandomLossLeavesRateForRepair`). Over 12 s of such a run,
audio is 99.1% before the fix, 97.1% with its first version and 99.4% now. A threshold of 6% gave 98.6%.

## Pauses at 25% loss (fixed in part)

With DTX, a false verdict of a policer limited the link to a mean rate that included the pauses, so speech was dropped. Such a limit now never lies below 1.2 times the rate between the pauses.
A floor on the test's own rate alone gained nothing certain.

In `SpeechPauseTest`, audio rose from 98.5 to 99.5%, and the worst flow from 89.7 to 96.7%, which that test reports as an expected failure. A floor of 1.6 gives every flow 98%,
but would exceed real policers that hold the audio. On real processes, 6, 9 and 11 of 32 flows missed over 5 packets before, and 1, 2 and 6 after.
The worst flow had 86.9% before and 95.3% after. DTX behind a real policer was not measured.
Calls without pauses have the same results behind nine policers, and in 60 seeds each of `thin_access` and `access_fall`.

## A rise from 5 to 45% loss (open)

The link has often learned less than 4% by then, so its test removes the copies. Every setting that helps it costs more behind a real policer, which the promises cover:

| Setting, 8 or 12 seeds | That rise, % | A policer of 110 kbit/s after 5% loss, % |
|---|---|---|
| ec7ab6e | 93.9 | 63 |
| Unchanged | 92.9 | 91 |
| Known loss from 3.6, 3 or 2% | 94.0, 96.2, 98.1 | 87, 80, 70 |
| A floor of 1.5 times the audio from 2% | 95.1 | 68 |

`rise_to_severe_access_loss.toml` is the expected failure.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- On real processes, a rise from 10 to 45% loss gave 98.8%, against 99.2% before the fix, and one from 5% gave 95.1%,
  against 96.1%.
- DTX behind real policers of 85 to 170 kbit/s was at most 0.6 points below the earlier code in 11 cases.

## Parity on narrow links (second fix)

All figures are simulated: both callers' links have 40 ms of delay, 15 ms of jitter and 100 ms of queue from 2 s on. Audio takes 85 kbit/s.

The original scenario had 84%, although datagrams could now carry parity. A sweep showed 94% with only 5% of loss.

**Cause.** A log of each repair plan and datagram showed four.

1. The repair policy planned copies while the loss was rising, which the estimate of a thin link does for 8 s. The credit paid for a copy of every fourth packet, which repairs a quarter of the loss.
   Reports and retransmissions that would be late took copies from the same credit.
2. Parity stopped whenever two acknowledgements were lost, or the transmission of its own datagrams looked like a queue. Packets without parity are outside the code.
3. The capacity was 105 to 115 kbit/s. Datagrams that were lost behind the bottleneck did not count, and the last and noisiest sample of each queue stood.
4. At the onset, the link's own overflow could count as other traffic. It then sent 440 kbit/s of copies for 3 s, because so much loss leaves no consecutive datagrams to refute that.

**Fix.** A narrow link without video spends its credit on parity alone, with a least ratio that keeps every packet covered. The throughput also comes from the gaps between consecutive datagrams,
and is averaged behind a short queue of audio. A queue that loses 30 points more than the random loss may be the link's own whatever came before.

| Link, loss, trunk: audio in the whole run; from 6 s on, % | Before | After |
|---|---|---|
| 135 kbit/s, 5%, 10 ms | 97.5; 97.8 | 99.0; 99.6 |
| 135 kbit/s, 5%, 60 ms | 94.4; 94.4 | 98.3; 99.1 |
| 170 kbit/s, 5%, 60 ms | 97.8; 98.2 | 99.0; 99.6 |
| 135 kbit/s, 12%, 10 ms | 88.9; 88.1 | 93.7; 94.5 |
| 170 kbit/s, 12%, 60 ms | 91.4; 92.6 | 95.9; 97.9 |
| 220 kbit/s, 12%, 60 ms | 96.6; 97.8 | 98.6; 99.5 |
| `thin_lossy_access` | 83.8 | 91.0 |

Alone, on the second row from 6 s on: parity gave 98.0, and the gaps 94.8.

Until the capacity is known, a standing queue of 40 ms holds the redundancy of audio alone to its own rate. That gained 0.5 points on the fifth row.

**Test.** `LossyAccessLink.ParityRepairsAudioOnALinkWithoutRoomForCopies`.

**Cost.** Such a link is kept about 90% full, which adds its transmission time to the delay.

**What failed.** The same behind a policer (89 to 83%), and the least ratio on a link without room for it (89 to 60% on 90 kbit/s). Dropping retransmissions that the added delay makes late,
fewer bare acknowledgements, and rates from only the datagrams that waited gained nothing beyond noise. Rates from the few gaps of an overflow cost calls on a shared link 1.3 points.

[K912](K912-parity-overflows-a-narrow-link.md) has since narrowed this fix and removed the rate from gaps and the rule for severe loss. The first three rows now have 98.3; 99.2, 97.0; 98.3 and 98.8; 99.6, and the last 88.4.
[K913](K913-tls-trial-overflows-a-narrow-link.md) is a further cause of the original case.

**Open.** `thin_lossy_access` stays an expected failure. Given the true capacity, no pulses and the best of five settings, parity reached 94.2% on such a link. The median packet arrives after about 200 ms, and the proof of the deadline
discards from about 295 ms, so parity has four datagrams, with room for half a symbol each.

The expected failure of `SpeechPauseTest` passes on 20 of 20 seeds, with worst flows of 99.4% or more, and is now a regression test. Which change cured it was not traced.

On real processes the original case still fails. In one run each, its worst window rose from 24 to 76%, and its longest gap fell from 1.17 to 0.24 s.

A second real run, after the later changes of K912, had a worst window of 40% and a gap of 1.09 s.

A third real run, after K1060, had a worst window of 61% and a gap of 0.35 s.
