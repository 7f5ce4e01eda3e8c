# K249: a caller's clock with a wrong rate lost one direction

**Cause.** The drift was taken for a step of mesh time. Under the [new proof](../deadline-proof.md) it would instead make a receiver's retained bound false.

| Option | Verdict |
|---|---|
| Compare the raw clock with the slewed one in the SDK | Rejected on paper: it misses `read_clock_us`, uncorrected hosts and relays, and a slew looks the same. |
| Estimate the rate per flow | Rejected on paper: a flow's interval is the call's whole round trip, so an error shows five times later. |
| Estimate it per link, and mark the packets | Chosen |

`ClockRateMonitor` needs three displacements of both bounds in one direction, each a sixth of the round trip. Two would take a standstill for a rate. It reads bounds that
still assume 100 ppm, so its result does not feed back. Until it decides, the receiver lets no packet count as younger than the youngest that proved its own age.

**Result.** Real processes, ±0.5 to ±2.5%: 100% of the audio and no late packet, against 0 to 82%. `ClockRateTest` checks each packet's proof, also on a relay with a wrong rate.

**Cost.** Such a caller's packets have full headers, and are lost while a link of their route is unmeasured.

**Tried against that loss.** The receiver kept the last bound of such a caller, less 10% of its age, for packets without a translation. The header has one code for a wrong rate and for a jump of any size, so
`OvercountedSuspensionOfTheSender*` then had a bound that was false by 54 ms, and `MiscountedSuspensionsBesideOtherChanges*` failed too. It was not kept. A fix needs the rate in the header, and a way to keep it across the unmeasured link. The loss ends with that link's first exchange.
