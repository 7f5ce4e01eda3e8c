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

Not built: header contexts on trunks, which would save about 28 of 170 bytes on every hop. `wire_cost_video` is unchanged, and
`repair_triples_traffic_of_thin_trunks` has 5.7 against its bound of 4.3.
