# K892: the search for a working port overloaded packet limits and policers

Found by a model-run test of [K880's fix](K880-second-lossy-port-ends-the-search.md) on real processes. That fix caused it.

**How it showed.** Behind a firewall that passes 110 packets a second, audio fell from about 95 to 90%. A lossy policer that had been whole had bad windows.

**Cause.** A limit on packets has much loss and no queue, and does not look narrow. The caller tried five ports, with duplicates through the same limit, although its standbys shared the loss.

**Fix.** Only a caller without a link to another relay tries further ports. A standby's link samples another member of an ECMP group already.

| Simulated means | Before K880 | With K880 | Now |
|---|---|---|---|
| Firewall, missed audio, 18 seeds | 5.2% | 8.5% | 5.7% |
| Policer, bad windows, 6 seeds | 1.0% | 7.6% | 0.7% |
| Limit on the relays' hosts, missed audio, 6 seeds | 6.3% | 7.1% | 4.7% |

The longest gap under the hosts' limit is 5.2 s on one seed, against 2.3 s before K880. It was not traced.

**Test.** `TrialsOfPortsDoNotOverloadALossyPolicer` is the policer's row, with a bound of 4%. `caller_leaves_a_lossy_ecmp_member` passes 24 seeds. The real cases were not run again.

**Cost.** A caller whose primary and standbys all take lossy members stays there, as before K880. One with a single relay still tries five ports behind a limit.
