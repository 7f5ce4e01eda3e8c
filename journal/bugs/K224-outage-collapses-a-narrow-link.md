# K224: a short outage collapsed a call on a narrow access link

Found by a model-run test of the TLS fixes. Over TLS on 256 kbit/s, one outage of 0.5 s left 7 of 8 calls at 9 to 18% of their audio for 45 s, as on 0.2.0.
Over UDP on 200 kbit/s, an outage of 0.6 s gave a gap of 2.4 s. 0.2.0 has 1.2 s, so that part was a regression.

## Cause

The silence starts a search, and since K73's fix it also overrides the holds for congestion. When the link returned, dials and copies filled it, which kept the call interrupted and the search going.

## Fix, in part

If the primary answers again after all relays were silent, the fault was the caller's own link. `AccessOutageMonitor` then ends the search and holds all recovery while acknowledgements are late.
The peer stops overriding its holds once the primaries carry both directions and the caller reports congestion.

| Case | 0.2.0 | Before | After |
|---|---|---|---|
| Real, TLS, 256 kbit/s: audio over 45 s | 9 to 18% in 7 of 8 calls | The same | 85 to 94% |
| Real, UDP, 200 kbit/s: mean longest gap | 1.25 s | 2.46 s | 1.09 s |
| Simulated, both callers on 220 kbit/s, 12 seeds: audio | 94.1% | 87.8% | 93.4% |
| The same on 170 kbit/s | 92.5% | 83.1% | 90.8% |
| The same with one caller on 170 kbit/s | 87.6% | 83.5% | 89.5% |

The run over TLS precedes the peer's rule. Over TLS, the longest gaps are still 2 to 6 s on average.

## Tests

`TlsSearchTest.EndsWhileTcpDeliversTheBacklogOfAnOutage` and `short_outage_of_a_narrow_access_link.toml` fail without the fix. `short_outage_of_a_very_narrow_access_link.toml` is expected to fail.

## Cost

A fault that needs a search waits for the end of the backlog, which is at least 500 ms over TLS or on a narrow link.

## What failed

On real TLS links of 200 and 256 kbit/s, whose results varied much between runs:

- A quarter of the dial budget left 11 to 25% of audio over 12 s.
- A fixed hold of 3 s left 2 to 14% in most runs, because the backlog outlasted it.
- Fewer TLS dials during an outage of UDP did not shorten its gap.

A hold after every outage of UDP gave 0.86 s and 90.4% in rows 2 and 5, but a gap of 2.4 s in `ShortCut.DoesNotDelayTheBypass...`. Over UDP it therefore needs a narrow link or a queue.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- At 10% random loss, TCP's stalls renewed the hold without end, and a partition silenced 10 of 12 calls in place of 1.
  Over TLS the hold now also needs a queue or a long stall, and a failed route ends it
  (`IsNotPreventedByRepeatedStallsOfAWideLink`). That left 2 and 4 of 12 in two runs, against 0 and 2 without K224's
  fix; such calls have a third of their audio either way. The original case kept 90%.
- After that repair, an outage followed by a partition on 256 kbit/s has 67% of audio: less than the 82% before it, and
  more than the 49% without the fix.

`TlsSearchTest.IsNotPreventedByLongStallsOfALossyLink` is the expected failure for a partition at 10% loss. It models that loss as consecutive stalls of 500 ms, and has no audio 2 to 4 s after the partition.

## Repeated hellos (tried, and undone)

All figures are simulated. A log of each datagram showed that a search's hellos took 140 to 200 kbit/s during the outage. Their slower pace needed a known capacity, and a link that has
narrowed while it still holds the audio has none. While nothing arrives on a network, the attempt repeated dials of other relays after 480 ms, and at the usual pace as soon as any relay is heard.

| Mean of the longest gap, ms; seeds over 1 s, of 8 | Before | After |
|---|---|---|
| `short_outage_of_a_very_narrow_access_link` | 1,160; 6 | 900; 2 |
| The same for both callers | 1,690; 8 | 960; 4 |

Those figures are with 560 ms; 320 ms gave 940 and 1,070.

No gain came from dropping retransmissions that the first feedback's queue makes late, or from dropping late audio behind 150 ms of queue in place of 300.
The remaining gaps come from the peer's duplicates through a standby, which the downlink takes for other traffic. If the SDK may use TLS, the end of the outage also completes
a TLS dial to each searched relay and one from a new port, whose replay adds to the old link's retransmissions: both callers on 170 kbit/s then have gaps of 1.7 s.

That first form delayed a failover: when all of a caller's relays crash, nothing arrives either, and `lost_first_datagram_of_a_session_*` had a gap of 1.5 s. The first three hellos of a dial were then exempt.
The first row then has 930 ms and 1 of 6 seeds, and the second 1,380 ms and 4 of 6.

A model-run test on real processes found the same delay at 8% of access loss. Even with the exemption, 2% of the dials lose three hellos at 15% (calculated), and such a search exceeds a second.
That is worse than the gap which it shortens, so the change was undone. Not tried: one budget for the repeats of all dials, which would leave a search of few relays fast.

## Pulses after the outage (tried)

A trace showed a pulse into the 250 ms of queue that the search leaves. Suppressing it changed no gap on 8 seeds (1,186 ms). The first hellos alone are 4 kB, or 190 ms of that link.
