# K107: Short cuts, and severe loss with jitter, lose audio (fixed in part)

## Found by

An earlier model-run check of the promises.

## How it showed

Flows fall under 98% when the only link is cut four times for 300 ms (`media/known_breaches.py short_cuts`). All figures here are simulated.

## Cause

Audio has about 310 ms of slack there, so almost all of it could wait for the end of a cut. But a trunk resent nothing until a
probe was answered, a round trip of 80 ms after that end.

## Fix

A suspect trunk whose peer has been silent sends each audio packet once more, 12 to 17 ms before it expires. One cut now costs a flow
1.7 packets in place of 3.9. With four cuts, on 8 seeds, bad windows fell from 99 to 10%, and for video calls from 95 to 39%.

## Tests

`ShortCut.AudioIsRepeatedBeforeTheEndOfTheCutIsKnown`: its scenario misses 156 packets without the fix and 65 with it, and the bound is 100.

## Cost

A cut trunk sends its last 400 ms of audio twice. On 60 new seeds each, `trunk_fall`, `mobile_failover`, `lossy_path` and
`packet_queue` had 1.14% bad windows before and 1.13% after, and the same one breach.

## What remains

A window of 5 s may miss five packets, and four cuts still cost some flows more, so `short_cuts.toml` stays an expected failure.

The fix does nothing behind a known bottleneck. With a policer at twice the audio, the same cuts leave 86% of the audio and gaps of 2 s:
the backlog overflows it, and the capacity is then estimated at half its value, so audio is shed (`short_cuts_behind_a_policer.toml`).

`severe_loss_with_jitter`, with 45% loss, still has 2% bad windows. No change was tried for it.

## What failed

| Attempt | Bad windows, % |
|---|---|
| The repeat 3, 30 or 45 ms before the expiry | 64, 58, 97 |
| Repeats that end with the peer's first datagram, which precedes its first report by 40 ms | 48 |

## Narrow links (open)

The repeats cause the tester's lead below: with them switched off, the 2 s from a cut of a link of 1.5 times its traffic have 88% of their audio, in place of 82 (ec7ab6e: 89).
A packet is repeated on each lane that has replayed it, and the queue that this builds delays the report that ends the repeats. The link has shown no limit by then.

| Attempt | That link, % | Bad windows of `short_cuts.toml`, % |
|---|---|---|
| Unchanged | 82 | 9 |
| Repeats end half a round trip after the peer's first datagram | 84 | 15 |
| That, and none of recently replayed packets | 86 | 25 |
| A longer backoff while the loss falls behind a standing queue | 84 | Not run alone |
| No repeats | 88 | 99 |

None closes the gap, and links with spare capacity are the usual case, so the repeats stay. `short_cut_of_a_narrow_link.toml` is the expected failure.

## The budget of `short_cuts`

[K865](K865-short-cut-of-a-narrow-link.md) removed the gaps behind a policer, and most bad windows of `short_cuts`. The rest is forced. With two access links of 20 ms and no precise clock, a packet older than 353 ms cannot be
proven to be in time. That leaves 270 ms at the trunk, so a cut of 300 ms costs a flow 1.5 packets, and three cuts in one window 3 to 6, of which 5 are allowed. With `max_access_asymmetry_ms = 10`, three seeds had no bad window before that fix too.
On real processes a cut costs 2.3 packets, and the original case still fails.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- 136 simulated cuts, bursts and pauses had no violation. One lead is open: on a link of twice the audio with a 100 ms
  queue, the two seconds after a short cut had 69 and 94%, against 77 and 99.9%.
