# Design decisions

Each entry has the problem, the options with their figures, and what failed. Older entries describe designs that newer ones replaced.
Single bugs are in [bugs/](bugs/README.md), with one table of all since 0.3.0. A hash that is not in the history names a draft of release 0.3.0; the series from a8dfa972 to 72c126b7 holds the sum of those drafts.

## Wire and keys

- [Wire version 3: numbered fields](wire-version-3.md)
- [Wire version 2: the routed header, large frames and the upgrade](wire-version-2.md)
- [Cipher backend](cipher-backend.md)
- [Framing, acknowledgements and storage of a link](link-framing.md)

## Deadline and clocks

- [The deadline proof from link to link](deadline-proof.md)
- [The cost of the deadline proof](deadline-proof-cost.md)
- [Expected failures that concern clocks](expected-failures-clocks.md)
- [Mesh time](mesh-clock.md)
- [Mesh time as UTC within the kernel's bound](kernel-clock-bound.md)
- [Mesh time across restarts](clock-restarts.md)
- [Naming the time scale](time-scales.md)

## Repair

- [Repair on one hop](link-repair.md)
- [Audio's redundancy inside later datagrams](audio-redundancy.md)
- [Repair for runs of decodable frames](video-repair.md)
- [The form of protection routes](protection-routes.md)

## Callers' links

- [The access controller for fading links](access-controller.md)
- [A rate ceiling in place of the fading mode](access-ceiling.md)
- [A ceiling that follows the mean queue delay](delay-driven-ceiling.md)
- [Loss on callers' links that the mean rate does not cause](access-loss-tests.md)
- [Expected failures on callers' links](expected-failures-access.md)
- [Audio around an outage of the uplink](uplink-outages.md)
- [Rate control on callers' links](access-rate-control.md)
- [Random loss and stalls that looked like congestion](false-signals.md)
- [Recognising a shared queue](shared-queue-overflow.md)
- [TLS over TCP as a second transport](tls_fallback.md)
- [Congestion over TLS](tls-congestion.md)

## Trunks

- [One model for a trunk's capacity, loss and delay](trunk-path-model.md)
- [Probes, detours and TCP on trunks](trunk-detours.md)
- [Expected failures of trunks, herds and audio overload](expected-failures-trunks.md)
- [Source ports of a trunk (K270)](trunk-source-ports.md)
- [The bytes of audio on a long trunk](trunk-bytes.md)
- [The link's figures up to release 0.1.0](link-figures.md)
- [One model for a trunk's loss, and what a cut or a herd leaves behind](trunk-loss-model.md)
- [Congestion control](congestion-control.md)
- [The first half second of a bottleneck](congestion-onset.md)
- [The first second of a trunk's bottleneck, and trunks beside TCP](trunk-onset.md)
- [One rate controller per region pair](region-pair-controller.md)
- [Sharing knowledge between the trunks of a region pair](region-pair-sharing.md)
- [Shedding audio](audio-shedding.md)
- [The mesh's own traffic on a narrow link](mesh-overhead.md)

## Routing

- [Neighbour plan](neighbour-plan.md)
- [Link-state dissemination](link-state-dissemination.md)
- [Path search](path-search.md)
- [Traffic split](traffic-split.md)
- [Moving a herd](herd.md)
- [Which routing rules are needed](routing-ablation.md)

## Failover

- [One table of paths in place of the relay selector](candidate-pair-table.md)
- [A silent link: fading radio or dead relay](silent-links.md)
- [Comparing pairs with unequal evidence](unequal-evidence.md)
- [A second fault after the loss of a region](second-faults.md)
- [What failover still misses](expected-failures-failover.md)
- [Failover: who holds the state, and what to do on long paths](failover.md)
- [The load that failover puts on a narrow detour](failover-load.md)
- [What the random-fault search found, and the caller's search for other relays](relay-search.md)
- [One relay selector in place of the caller's recovery rules](relay-selector.md)

## SDK and records

- [One order of a participant's instances (K247, K252 to K254)](instance-order.md)
- [Reception counters and true records (K241, K256 to K258)](reception-counters.md)
- [What callers and operators are told](call-status.md)
- [Statuses that no node can know](undecidable-statuses.md)
- [The SDK's platform layer](platform-layer.md)
- [Measuring the nearest region](region-measurement.md)
- [Wake-ups of a muted call](idle-calls.md)
- [Data messages](data-messages.md)
- [A browser behind the gateway](webrtc-gateway.md)
- [A TURN server in the relay](turn-front.md)
- [Moving an unmodified Chromium to its standby](turn-failover.md)
- [One WebRTC video stream on a narrow trunk](turn-congestion.md)
- [TURN clients during the stall of one worker](turn-worker-stall.md)

## Relay and CPU

- [The threads of a relay, and what they send each other (K260)](relay-threads.md)
- [A stalled worker must not take down the calls of the others](lane-failover.md)
- [Placing calls and lanes by load](worker-placement.md)
- [TLS streams on the workers](tls-on-workers.md)
- [A caller's CPU after wire version 3](cpu-after-wire-3.md)
- [Whether a video caller can cost 0.65 of cb43185](cpu-roofline.md)
- [Where a relay's time goes](where-the-time-goes.md)
- [The window's cost in kernel messages](window-headroom.md)
- [What is left in the relay's own code](packet-path-stalls.md)
- [Expected failures that concern CPU](expected-failures-cpu.md)
- [A cost model for a relay's CPU (K261)](cpu-cost-model.md)
- [Shedding for CPU by demand and supply](cpu-shedding-model.md)
- [A host's limit on packets per second (K272)](packet-rate-limit.md)
- [CPU overload](cpu-overload.md)
- [Calls per relay core](forwarding.md)
- [Rewriting the packet path](packet-path.md)
- [How far the packet path can go on sockets](packet-path-floor.md)
- [When a worker wakes](worker_loop.md)

## Control and operation

- [The ledger: one log with rolling checkpoints](ledger-format.md)
- [Restarting etcd members without trusting their disks](etcd-supervision.md)
- [Who leads the control nodes](control-leadership.md)
- [Control nodes under partial failures](control-partial-failures.md)
- [When to refuse a call](admission-capacity.md)
- [Admission throughput](admission-throughput.md)
- [Relay IDs from the ledger, and expiry](relay-membership.md)
- [Traffic policy](traffic-policy.md)
- [No silent limit (K260)](fixed-limits.md)
- [The event stream](record-stream.md)
- [Operator tools](operator-tools.md)

## Lab

- [One network model for the emulator and the simulator](network-model.md)
- [The link emulator](emulator.md)
- [Callers' TCP on emulated links](callers-tcp-in-the-lab.md)
- [Generated radio links](generated-links.md)
- [The playout model against real receivers](playout-model.md)
- [The simulator's engine](simulator-engine.md)
- [The simulator at 150,000 calls](simulator-at-width.md)
- [How the checker records a run](checker-record.md)
- [The lab against the scenario format](scenario-conformance.md)
- [Scenarios on several machines](several-machines.md)
- [Release 0.3.0 on real machines](scale-on-real-machines.md)
- [The loss of the largest region](region-loss-at-width.md)

## Measurements and reviews

- [Baseline](baseline.md)
- [Comparing whole calls with direct WebRTC](call-quality-benchmark.md)
- [Fuzzing behind the authentication, and what CI checks](fuzzing-and-ci.md)
- [Independent checks of the promises](independent-check.md)
- [Faults against the last changes of 0.3.0](faults-against-the-last-changes.md)
- [Checks and costs of the fixes since 0.3.0](checks-after-0.3.0.md)
- [Trial as a new user](new-user-trial.md)
- [Measurements for release 0.3.0](results-of-0.3.md)
- [Measurements for release 0.2.0](release-measurements.md)
- [Scenario results of releases 0.2.0 and 0.2.1](results-of-0.2.md)
- [Review of changed tests](test-review.md)
- [Review of the tests that changed with wire version 3](test-review-wire-3.md)
- [Review of the tests that changed with the redesigns](test-review-redesigns.md)
- [Combining the redesigns of wire version 3](combining-redesigns.md)
