# The access controller for fading links

Its fading mode and burst rate were later replaced; see [access-ceiling.md](access-ceiling.md).

The former controller took a capacity as constant until a queue disproved it, which fails on cellular links.
[Its replacement](../docs/access-links.md) uses each datagram's arrival time. Figures are simulated, except in the last paragraph.
`experiments/access_controller_variants.patch` has the rejected designs.

## Results

On the four traces used for tuning (one LTE, one UMTS and two weak links):

| Controller | 5 s windows under 98% | Lowest layer decodable | Video, kbit/s |
|---|---|---|---|
| Former | 16 to 17% | 66% | 180 |
| Prototype with a second controller for radio links | 4.2% | 82% | 157 |
| That prototype with all its options, including an audio rate target | 3.0% | 90% | 165 |
| This one, over its last revisions | 4.6 to 6.5% | 87 to 91% | 163 to 186 |

The whole product before and after, so other changes of this release contribute:

| Test | 5 s windows under 98% | Lowest layer decodable | Lowest layer, kbit/s |
|---|---|---|---|
| Five traces held back from tuning | 2.0 to 0.8% | 88 to 98% | 260 to 235 |
| `real_links` | 6.8 to 1.7% | 83 to 96% | 241 to 218 |
| `real_links_outages` | 33.0 to 32.5% | 70 to 81% | 208 to 175 |

On up to eight unseen seeds of each of the scorecard's six access families, audio is about as good as before, without a breach. The video
that returns after a fall, a packet queue or competing flows is 89 to 94%, against 100% before.

The goal of 0.5% is not met. The code is not smaller either: about 2,700 lines and 225 constants, against 2,529 and 219.

## Variants

| Variant | Result |
|---|---|
| A time-based share of the capacity, with frequent pulses | 17.1% of windows bad on seven traces, against the former 9.5%. Pulses above unproven estimates caused most of the difference. |
| Thresholds that scale with the current jitter | A fade raises the jitter and hides itself: 10.0%, against 6.5% with the jitter's lasting minimum. |
| A fixed share of the capacity on fading links | 6.5% at 158 kbit/s, against 6.6% at 197 kbit/s with increase and backoff. |
| A window that is 30 ms longer | 1.5 points more bad windows. |
| 90% instead of 60% of the capacity | 2.1 points more, for 49 kbit/s. |
| Dropping audio that is predicted to be late on fading links | 0.7 to 1.2 points more. |
| Attributing a queue by packet pairs, burst rate, or a fit of the own share | 43 to 64%, 84 to 88%, and 95% of the video that fits beside TCP. |
| The maximum of the burst rates as the capacity | Overestimates: 86 to 90% of video on generated cellular links, against 96% with smoothing. |
| Dropping a call's first audio after 40 ms | Nearly full trunks stay overloaded after a cut on 8 to 20 of 48 seeds, against 1 to 3. |
| No batching of audio | 90 to 92% of audio on links of 75 to 80 kbit/s, against 98 to 99.6%. |
| A constant recovery budget behind long queues | A gap of 1.6 s on a throttled link, against 0.1 s. |

## Next

An audio rate target needs a field in `SendTarget`, a downlink limit in the peer's report and a new C function.
ECN counts fit a new extension frame.

Eight real video calls behind 5 Mbit/s with a 50 ms queue leave flows at about 90% of their audio; the simulator does not reproduce it.
Overflow loss grows too slowly to raise `OverloadLimiter`'s signal, and is learned as random loss, up to 18%. Capping that estimate
beside other traffic (`experiments/shared_queue_random_loss.patch`) gave worst flows of 83, 96 and 96% on an overloaded host, and 97.5 and 99.4%
on a less loaded one. With `kCrossTrafficFactor` at 1 too, one run gave 99.5%. Neither is in the product yet.
