# The bytes of audio on a long trunk

**Problem.** `wire_cost_audio` sends 4.6 bytes per payload byte on a clean trunk, against a target of 2.2.

Computed from the wire format, for a payload of 120 bytes. The total is simulated.

| Part | Bytes | Per payload byte |
|---|---|---|
| Payload | 120 | 1 |
| Routed header, with two relays and two alternates | 36 | 0.30 |
| End-to-end tag and chunk header | 14 | 0.12 |
| Datagram headers, acknowledgements, reports and probes | about 13 | about 0.11 |
| The duplicate on the protection route, over two hops: the remainder | about 373 | about 3.1 |
| Total | | 4.64 |

A duplicate over even one hop, with no header at all, gives 2.5. So the target needs most duplicates removed. They hide a cut, which takes a round trip of
220 ms plus 80 to notice. [Without them](protection-routes.md) a relay's loss gave 6.5% bad windows, and with every second one 2.1%. They stay, and
`protect_long_paths = false` turns them off.

What bought little was the link's redundancy for an original that also has a duplicate. It is now omitted up to 2% loss on unpaced trunks that carry mostly audio.
Simulated on one seed, with the scenario's phases shortened to 2.5 to 6 s:

| | Clean | 1% loss | 15% loss | Audio on time, % | Bad windows, % |
|---|---|---|---|---|---|
| Before | 4.64 | 5.60 | 8.38 | 100.00 | 0 |
| After | 4.64 | 4.84 | 6.43 | 99.96 | 0 |

The rule does not apply at 15%, and with 60 calls that figure moved the other way, from 5.76 to 6.17. It is no gain.

That rule has since been replaced, by the changes below.

## Every byte, measured

`experiments/byte_accounting.patch` sums the bytes by purpose. All figures from here on are simulated, on seed 1 unless stated. Clean links, per payload byte,
with 200 audio calls or 50 video calls after the changes:

| Purpose | Trunk, audio | Trunk, video | Access, audio | Access, video |
|---|---|---|---|---|
| Originals, with header and tag | 1.194 | 1.033 | 1.102 | 1.032 |
| Duplicates; offers | 1.190; 0.122 | 0.035; 0.004 | | |
| IP, UDP and link headers | 0.110 | 0.040 | 0.429 | 0.050 |
| Chunk headers | 0.071 | 0.013 | 0.036 | 0.009 |
| Peer reports | 0.048 | 0.002 | 0.043 | 0.002 |
| Acknowledgements | 0.006 | 0.001 | 0.050 | 0.003 |
| Heartbeats, clocks, probes, link state, contexts | 0.002 | 0.000 | 0.023 | 0.001 |
| Padding, in runs of 12 s | | | 0.079 | |

The shares include the warm-up, and are scaled to the reported total. **The floor** with one duplicate over one hop is 2 × (120 + 12) / 120 = 2.2 with no header at all.
So audio's target needs packets without a duplicate, which are lost in a cut.

## Changes

| Change, cumulative | Clean audio | Clean video |
|---|---|---|
| Before | 4.64 | 1.26 |
| Header contexts and offers; without offers, but with the last row, audio has 3.86 | 2.87 | 1.18 |
| No copy of duplicated audio on a clean trunk (from the accounting) | 2.87 | 1.15 |
| Batches of 3 ms on long trunks, and of 4 ms for duplicates | 2.75 | 1.127 |

**Contexts** are defined in a control message, and only after 200 ms. A definition inside each packet, as on access links, would have enlarged a failover's
burst. Send times are not inferred from the arrival, because a paused relay would then expand a context wrongly for good.

**Offers.** Duplicates only after a late acknowledgement would meet the target, but by arithmetic lose 30 ms of audio in a cut and 90 ms with a region.
Offers lose none, and need no timeout. Their price is delay at a fault's onset. With a standby 62 ms from the egress, on 2 seeds:

| | Whole duplicates | Offers |
|---|---|---|
| A cut: audio on time; longest gap | 100%; 40 ms | 100%; 170 ms |
| Concealed audio over 50 s; playout excess | 0.03%; 24 ms | 0.31%; 24 ms |
| Playout excess if the cut is at 7 s of 12, when one peak sets the buffer | 26 ms | 73 ms |
| A jump to 15% loss in 12 s: audio on time; bad windows | 99.98%; 0 | 99.95%; 0 |
| A region's loss: bad windows | 2.5% | 1.25% |

That gap is no longer than a failover on a short path, so offers are the default, and `offer_duplicates = false` turns them off.
Offering every duplicate that crosses a standby was wrong: it hid callers' probes, and they never returned to a restarted relay. Now the ingress marks them.

**Blocks for audio on a busy trunk** took 1% loss from 4.35 to 3.76 in a shortened scenario. At 15% they saved 4 to 12%, but added 10 ms of playout delay, so they end at 5%.
At first they had 8% bad windows, because their parity was charged to video's empty budget. A lower failure cost for audio with a duplicate gained nothing.
Three times video's parity penalty made all of it decodable at 1% loss, for 0.014 more bytes; it was tried on one seed only, and is not in.

**Peer reports** relied on their retransmission, which waits for the block, and so cut blocks of 16 ms to 5 or 10. Since 4e3159bb they share the block's parity, and
`BusyTrunkRepairsLightLossOfAudioWithSmallParity` meets its original bound of 1.8 bytes per payload byte again. The slow tests ran only afterwards. The first full run failed
`SingleCallOnALossyTrunkMissesAlmostNoVideo` and `churn_behind_bottleneck`, which were not bisected. The former showed [a false capacity](trunk-detours.md) on one of 200 seeds. All tests pass on 84e4f8de.

## Results

Bytes per payload byte and hop, then per payload byte alone. At 15% the first depends mostly on how many flows take two hops.

| | Clean | 1% | 15% |
|---|---|---|---|
| Audio before | 4.64 | 4.74; 4.80 | 6.12; 9.19 |
| Audio after (goal) | 2.75 (2.2) | 3.40; 3.40 (2.2) | 6.69; 7.75 (3.5) |
| Video before | 1.262 | 1.360 | 1.58; 2.35 |
| Video after (goal) | 1.127 (1.13) | 1.222 (1.2) | 1.63; 1.90 (1.55) |

`repair_triples_traffic_of_thin_trunks` fell from 6.0 to 4.9 on 6 seeds, against its bound of 4.3. A miss cost of 3,000 in place of 20,000 gives 4.36, and 500 gives 3.8.
They miss 0.05% and 0.1% of the audio, and add 16 and 23 ms of playout delay, so neither was kept.
