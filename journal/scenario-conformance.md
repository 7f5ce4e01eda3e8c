# The lab against the scenario format

**Problem.** Results are also checked on scenarios that we do not have, so every sentence of the format matters, not only
those that the bundled files use. We read the loader, the network model, both drivers and the checker against it, and
played one scenario with unusual values for most keys (fractions, `count = 0`, names with spaces, five control nodes, a
three-sided partition) through `run` and `simulate`.

| Found | Effect | Now |
|---|---|---|
| Control nodes knew no region without relays | `simulate` counted its calls as refused, and `run` stopped at the 400 | Their configuration states the delay of that region's links |
| The shortest path ran through such a region, and was empty for two of its callers | `excess_latency` too high, by 25 and 30 ms in the test | A path has at least one relay, and only regions with relays forward |
| Callers that can reach no relay at all | Refused, or an error in mid-run | Rejected when the file is read, with line and key |
| A dot in the name of a group or window | Rejected | The longest matching name is taken |
| `windows.NAME.groups.NAME.calls` | Rejected | The calls requested in the window |
| `until_s` on a `rebind` | Ignored silently | The earlier address returns |

**Telling the control nodes a delay** comes close to letting them read the scenario. The alternatives were worse. Without a
delay, placement has no neighbour to choose. Sending the nearest region's name in the request would hide the caller's real
region, and so the link that its audio must fit. Only links that no trunk can measure are configured, and never a capacity.

**A wrong guess.** The SDK counts `expected_packets` from the first sequence number that it hears, and we suspected the
report. The checker never reads that count: it joins the sender's record with the receiver's. Only the SDK's statistics
and what relays derive from them leave out packets lost before the first one.

**Files as people save them.** Of 26 rewritten forms of a scenario and 58 of a round-trip table (byte order marks, line
endings, separators, quoting, title rows and so on), none was misread or crashed the loader. Every rejection named its line.
