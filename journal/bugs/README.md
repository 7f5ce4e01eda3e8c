# Every bug since 0.3.0

The results are model-labelled from the linked files. "Impossible" rests on a budget, a pair of cases with the same observations, or an argument, as the file says. "In part" means that the original case passes or is better, and that the last column stays open.
The [README](../../README.md#known-issues) describes each open case. Files up to K701 precede 0.3.0.

- K702 and up were found on 0.3.0 or later: 179 fixed, 51 fixed in part, 9 tried and failed, 3 shown impossible, 13 not tried.
- The numbered rows are the 139 cases that 0.3.0's own journal, tests and documents knew, which partly overlap those: 21 fixed, 55 fixed in part, 13 tried and failed, 12 shown impossible, 38 not tried.
- The audit's items are what loosened tests, lucky seeds and reworded limits hid in 0.3.0: 16 fixed, 24 fixed in part, 2 tried and failed, 6 not tried.

| Bug | What | Result | Fix, or what remains |
|---|---|---|---|
| [K702](K702-expiry-erases-drain-rule.md) | A relay's expiry erased its drain rule | Fixed | |
| [K703](K703-java-confirms-messages-that-nobody-got.md) | Java confirmed messages that no application got | Fixed | |
| [K704](K704-refused-relay-expires.md) | A relay whose reports were refused expired, and its live calls were released | Fixed in part | A relay with an unknown key behind a source NAT, or without `[tls]`: not tried |
| [K705](K705-event-stream-skips-events.md) | The event stream skipped events without `has_gap` | Fixed in part | A crashed relay's last half second: impossible |
| [K706](K706-falsely-complete-records.md) | A record said `is_complete` and lacked sessions | Fixed in part | A relay that crashes before its first report: impossible |
| [K707](K707-rolling-restart-loses-records.md) | Events and records were lost although a node ran throughout | Fixed in part | A crashed relay's open sessions: not tried. Over 256 MiB of failed writes: impossible |
| [K708](K708-false-record-times.md) | A stalled disk or a paused relay falsified a record's times | Fixed | |
| [K709](K709-healthy-caller-stays-degraded.md) | A healthy caller stayed `degraded` in the event stream | Fixed in part | A restart of all control nodes at once: not tried |
| [K710](K710-one-node-blocks-event-readers.md) | One dead or stalled node stopped the event readers of the others | Fixed | |
| [K711](K711-damaged-record-and-history-files.md) | A damaged record file failed all lookups, and a damaged trunk history crashed the node | Fixed | |
| [K712](K712-bound-outlives-a-callers-clock-move.md) | A receiver's bound outlived a move of a caller's clock | Fixed in part | The cases of [K1004](K1004-undecidable-false-bounds.md): impossible |
| [K713](K713-replay-after-a-senders-standstill.md) | Audio from before a sender's standstill arrived seconds old | Fixed | |
| [K714](K714-disputed-report-given-to-callers.md) | A relay gave its disputed time to callers | Fixed | |
| [K715](K715-false-bound-outlasts-its-evidence.md) | A false bound outlasted a correction, or arose just after a standstill | Fixed in part | The fix can silence long calls: impossible to avoid |
| [K716](K716-false-kernels-on-an-asymmetric-trunk.md) | False kernels give late packets on an asymmetric trunk | Fixed in part | Kernels that nothing contradicts: impossible |
| [K717](K717-late-packets-on-a-slow-turn-link.md) | A TURN client got packets late if its link took over 20 ms | Fixed in part | A delay after the relay's last check: impossible |
| [K718](K718-true-clocks-lose-credit-after-a-reboot.md) | True clocks lost their credit after a reboot and a route change | Fixed in part | Route changes with the timestamps of a false clock: impossible |
| [K719](K719-jitter-taken-for-a-standstill.md) | Jitter made `status` name true clocks as faulty | Fixed | |
| [K720](K720-standstill-taken-for-a-queue.md) | A relay's standstill made admission refuse calls | Fixed | |
| [K721](K721-replaced-relays-end-calls.md) | Replacing relays ended live calls | Fixed | |
| [K722](K722-ticket-lists-dead-relays.md) | `GET` returned tickets that listed only terminated relays | Fixed | |
| [K723](K723-full-link-keeps-callers.md) | Behind a full link, callers could not change their relay | Fixed in part | A trunk that audio fills: tried and failed |
| [K724](K724-messages-starve-beside-video.md) | Behind a full link, no data message arrived although video did | Fixed | |
| [K725](K725-added-network-is-not-dialled.md) | A network that was added during an outage was not dialled | Fixed | |
| [K726](K726-policy-drain-misses-deadline.md) | A drain by policy moved calls to paths that missed their deadline | Fixed | |
| [K727](K727-new-session-forgets-the-path.md) | A lane's move or a key rotation forgot the path's MTU, loss and port | Fixed | |
| [K728](K728-lane-moves-never-settle.md) | Under a constant load, a lane moved every 5 s | Fixed | |
| [K729](K729-stalled-worker-keeps-only-lane.md) | A stalled worker kept a trunk's only lane | Fixed | |
| [K730](K730-live-call-gets-call-ended.md) | A live call got `call_ended` | Fixed in part | A successor that is slow or offline: impossible |
| [K731](K731-hang-up-never-arrives.md) | A hang-up never arrived | Fixed in part | A restart of all control nodes at once: not tried |
| [K732](K732-unconfigured-sockets-after-the-close.md) | After the close, sockets bypassed `configure_socket` | Fixed in part | The kernel's resets: impossible |
| [K733](K733-no-key-frame-is-requested.md) | No key frame was requested, and `quality` showed no freeze | Fixed | |
| [K734](K734-messages-displace-audio.md) | Messages displaced audio, and stayed slow after an outage | Fixed in part | Single windows at 96%: tried and failed |
| [K735](K735-message-to-a-turn-participant-has-no-result.md) | A message to a TURN participant got no result | Fixed | |
| [K736](K736-false-freezes-windows-and-gaps.md) | `quality` omitted a freeze, invented bad windows, or halved a gap | Fixed | |
| [K737](K737-false-connected-and-late-drops.md) | A false `connected` after an offline start, and `WOVENLINE_OK` without a relay | Fixed in part | `WOVENLINE_OK` for 2.5 s: tried and failed |
| [K738](K738-silent-peer-wakes-metered-network.md) | A silent peer kept the metered network awake | Fixed | |
| [K739](K739-client-timers.md) | aiortc calls ended after 300 s, and an idle libnice client got no packets | Fixed | |
| [K740](K740-ice-restart.md) | An ICE restart ended a call, or restored no standby | Fixed in part | Clients that do not leave their nominated pair: tried and failed |
| [K741](K741-shared-relay-crash.md) | The crash of a relay that both TURN participants shared gave no event | Fixed | |
| [K742](K742-turn-move-records.md) | A pause or drain of a TURN client's relay gave false statuses and records | Fixed | |
| [K743](K743-libnice-release.md) | libnice's gathering counted as a hang-up | Fixed | |
| [K744](K744-audio-classification.md) | DTMF travelled as video, and retransmissions and data channels as audio | Fixed | |
| [K745](K745-failover-without-udp.md) | Without UDP, Chromium needed 3 s to leave a dead relay | Fixed in part | A peer without a TCP or TLS candidate: tried and failed |
| [K746](K746-large-turn-payloads.md) | Payloads above the path's MTU never reached a TURN client | Fixed | |
| [K747](K747-ignored-options.md) | `policy --config FILE drain ...` drained another mesh | Fixed | |
| [K748](K748-repeated-init-with-a-group.md) | `init` failed at its second run if there was a relay group | Fixed | |
| [K749](K749-admission-ignores-policy.md) | Admission ignored the stored policy | Fixed | |
| [K750](K750-hung-volume-blocks-relay.md) | A hung volume stopped a relay's reports, deletions and drain | Fixed | |
| [K751](K751-mesh-views-queue.md) | `GET /v1/mesh` was queued without a limit | Fixed | |
| [K752](K752-restart-forgets-drains.md) | After a restart of the control nodes, a drained region never expired | Fixed | |
| [K753](K753-region-without-relays.md) | A region without relays became unknown, was served from far away, or kept its rules | Fixed | |
| [K754](K754-dial-keeps-replaced-secret.md) | Reloaded keys were not used | Fixed | |
| [K755](K755-status-hides-problems.md) | `status` said "No problems." beside a cut link, a full region or an expiring certificate | Fixed | |
| [K756](K756-false-figures-in-views.md) | The dashboard and Grafana showed false figures, and hid drains | Fixed | |
| [K800](K800-late-forwarded-requests.md) | Requests that a follower had answered with 503 undid later changes | Fixed | |
| [K801](K801-key-of-another-type.md) | A certificate was accepted with a key of another type | Fixed | |
| [K802](K802-early-reload-ends-node.md) | `SIGHUP` in a node's first milliseconds ended it | Fixed in part | A signal in the dynamic loader: impossible |
| [K803](K803-patch-repeats-transport.md) | A `PATCH` that repeated `"transport": "turn"` got 400 | Fixed | |
| [K804](K804-init-asks-for-a-restart.md) | The restart that `init` named for a changed `[[nodes]]` ended the quorum | Fixed | |
| [K805](K805-empty-region-list.md) | `GET /v1/regions` gave 200 with no regions after a restart | Fixed | |
| [K806](K806-detour-through-drained-region.md) | Admission counted a detour through a drained region | Fixed | |
| [K807](K807-live-call-of-an-expired-relay.md) | A live call got 404 once its cut-off relay had expired | Fixed in part | Callers that move behind a partition: not tried |
| [K810](K810-event-log-housekeeping.md) | The event log kept empty files, filled a small disk for good, and forgot no replaced node | Fixed | |
| [K811](K811-many-openings-count-twice.md) | `quality` counted an opening twice in a call with more than 16 openings | Fixed | |
| [K820](K820-gap-beside-slewing-clocks.md) | A flow stays without audio beside slewing clocks | Tried and failed | |
| [K821](K821-standing-queue-silences-downlink.md) | A standing queue silenced a downlink whose audio was provable | Fixed | |
| [K830](K830-unreachable-family-takes-dials.md) | Relays of an IP family that the caller lacked took all its dials | Fixed | |
| [K831](K831-relay-lists-ignore-ip-family.md) | Relay lists ignored the caller's IP family | Fixed | |
| [K832](K832-drained-transit-overloads-a-link.md) | A region's drain by policy pushed its transit calls onto a full link | Fixed | |
| [K833](K833-drained-callers-overload-links.md) | A region's drain by policy moved its callers onto full links again and again | Fixed | |
| [K834](K834-remote-callers-sustain-an-overload.md) | Callers on remote relays keep their shared link overloaded | Tried and failed | Undone |
| [K835](K835-video-offload-makes-audio-late.md) | Flows were offloaded for their video to a detour that missed their deadline | Fixed | |
| [K836](K836-drain-takes-a-slow-remote-link.md) | A drain moved callers to a long lossy link while a near relay was being dialled | Fixed | |
| [K837](K837-stop-after-a-policy-drain.md) | A stop after a drain by policy lost audio, and ringing callers ignored the policy | Fixed | |
| [K838](K838-second-network-is-not-searched.md) | A caller whose relay had no route never searched on its second network | Fixed | |
| [K840](K840-child-of-fork-hangs.md) | A child of `fork` could hang, or end its parent's call | Fixed | |
| [K841](K841-turn-receiver-never-expires-a-video-gap.md) | The proxy of a TURN client never expired a gap in video | Fixed | |
| [K842](K842-softphone-is-silent-after-a-change-of-clock.md) | The softphone played nothing after its peer moved to a device with another clock | Fixed | |
| [K843](K843-seventh-network-evicts-links.md) | With 7 or 8 networks, the relay kept evicting a call's links | Fixed | |
| [K844](K844-hang-up-dials-only-the-tickets-relays.md) | After its ticket's relays were replaced, a caller's late hang-up never arrived | Fixed | |
| [K845](K845-record-names-a-route-that-delivered-nothing.md) | A call record named a route that delivered no audio | Fixed in part | A briefly used route can be missing: tried and failed |
| [K846](K846-connected-too-soon-after-an-offline-restart.md) | `connected` came too soon after a restart in a long outage | Fixed | |
| [K850](K850-isolated-standby.md) | An isolated standby took over a healthy TURN call | Fixed | |
| [K851](K851-declined-turn-video.md) | A TURN peer's video ignored `wovenline_set_layer_subscribed` | Fixed | |
| [K852](K852-standby-discards-audio.md) | After a short stall of Firefox's relay, its standby discarded the peer's audio | Fixed | |
| [K853](K853-shared-relay-drain.md) | The drain of a relay that two Chromium clients shared interrupted their call | Fixed | |
| [K854](K854-rejoin-after-client-crash.md) | After a crash, Firefox could not join its call again as the offerer | Fixed | |
| [K856](K856-ringing-turn-statuses.md) | A ringing call between a TURN client and an SDK had false statuses | Fixed | |
| [K857](K857-checks-without-media.md) | After the crash of Firefox's relay, its peer heard nothing while both statuses were healthy | Fixed | |
| [K858](K858-turn-session-misses-hang-up.md) | A TURN client stayed `peer_silent` after a hang-up that no report had told | Fixed | |
| [K859](K859-local-turn-deadlock.md) | TURN participants at one relay kept sending to a relay that had restarted | Fixed | |
| [K860](K860-deep-access-fall-gap.md) | A deep fall of an access link leaves gaps over 1 s | Fixed | |
| [K861](K861-severe-loss-with-jitter.md) | Severe loss with jitter is taken for a bottleneck | Fixed | |
| [K862](K862-capacity-rises-after-a-cut.md) | One report after a cut raises a trunk's capacity | Fixed | |
| [K863](K863-shared-queue-taken-for-tcp.md) | Calls take each other's queue for that of TCP | Fixed | |
| [K864](K864-overflow-taken-for-random-loss.md) | Calls take the overflow of a short shared queue for random loss | Fixed | |
| [K865](K865-short-cut-of-a-narrow-link.md) | A short cut of a narrow link costs more audio than on 0.2.1 | Fixed in part | Slightly worse than on 0.2.1: tried and failed |
| [K866](K866-bursts-limit-access-video.md) | Bursts of loss on a caller's link limited its video | Fixed in part | A layer that barely fits: tried and failed |
| [K867](K272-packet-limit-found-late.md) | Random loss was taken for a packet limit | Fixed | |
| [K868](K868-copies-before-an-overflow.md) | Copies of audio fill the queue at TCP's start | Fixed | |
| [K869](K869-hellos-across-a-cut.md) | Callers repeat their hellos across a cut | Fixed | |
| [K870](K870-one-false-kernel-silences-a-region.md) | One false kernel silences its region's long calls, and `status` named the true ones | Fixed in part | `status` is true; the audio: tried and failed |
| [K871](K871-reboot-forgets-a-dissenting-kernel.md) | A reboot let false kernels outvote a true one | Fixed | |
| [K872](K872-routes-prefer-a-disputed-trunk.md) | Routes preferred a trunk whose short delay could not be proven | Fixed | |
| [K873](K873-distant-standby-drops-provable-audio.md) | A distant standby dropped audio that its caller could prove | Fixed | |
| [K880](K880-second-lossy-port-ends-the-search.md) | A second lossy port ended the search for a working one | Fixed | |
| [K881](K881-replay-races-the-end-of-a-stall.md) | A replay raced the end of a radio's stall | Fixed | |
| [K882](K882-trials-block-the-recovery.md) | Trials and their backoffs blocked the recovery | Fixed | |
| [K883](K883-calls-stay-on-a-slow-route.md) | Calls stayed on a route at or beyond the deadline | Fixed | |
| [K884](K884-offload-waits-after-a-false-alarm.md) | Flows stayed on a narrowed trunk after its false alarm | Fixed | |
| [K885](K885-new-flow-takes-a-collapsed-link.md) | A new flow took a collapsed link that others had left | Fixed | |
| [K886](K886-bypass-of-a-deliberate-detour.md) | Callers bypassed a detour over the link that it relieved | Fixed | |
| [K887](K887-failing-link-stops-the-test-of-egresses.md) | While its link failed, a caller tested no other egress | Fixed | |
| [K888](K888-failover-bugs-left-open.md) | A call that starts in a draining region loses audio if the link to its standby slows | Tried and failed | |
| [K889](K889-video-calls-share-a-lossy-policer.md) | A failover across a policer misses a promise on some seeds | Not tried | |
| [K890](K890-bad-windows-in-the-random-search.md) | About one in 1,000 random scenarios has a window under 98% | Not tried | |
| [K891](K891-new-narrow-call-loses-its-region.md) | A call on a narrow link starts just before its region crashes | Tried and failed | |
| [K892](K892-port-trials-overload-a-limit.md) | The search for a working port overloaded packet limits and policers | Fixed | |
| [K895](K895-closed-session-reports.md) | A replaced session of a lane lifts its region pair's limit | Fixed | |
| [K910](K910-random-loss-on-a-capped-link.md) | Random loss on a capped link reduced video to nothing, again and again | Fixed | |
| [K911](K911-limit-below-the-audio-rate.md) | A new link's limit stayed below the rate of audio | Fixed | |
| [K912](K912-parity-overflows-a-narrow-link.md) | The parity of K106's fix overflowed narrow links | Fixed in part | Up to a point on single links: tried and failed |
| [K913](K913-tls-trial-overflows-a-narrow-link.md) | Trials of TLS overflowed a narrow, lossy link | Fixed | |
| [K925](K925-shed-callers-leave-late.md) | Calls stay silent at a relay that lacks CPU, while another has some to spare | Fixed | |
| [K926](K926-packets-wait-for-a-stalled-worker.md) | Each stall of a lane's worker costs other workers' calls 100 ms of audio | Fixed | |
| [K927](K927-admission-ignores-recurring-steal.md) | Admission fills a relay between the dips of its CPU supply | Fixed | |
| [K928](K928-starved-relay-notices-late.md) | A starved relay with few calls notices its shortage late | Fixed in part | A starved relay in transit: traced, not tried |
| [K940](K940-misspelt-required-key.md) | A misspelt required key was reported only as missing | Fixed | |
| [K941](K941-isolated-standby-beside-an-sdk.md) | An isolated standby still took over if the peer was an SDK | Fixed | |
| [K942](K942-primary-returns-from-an-outage.md) | A TURN client's former primary falsified its status and record after a network outage | Fixed | |
| [K943](K943-takeover-hides-a-crashed-instance.md) | `quality` was complete and perfect after the crash of a relay that two TURN participants shared | Fixed | |
| [K944](K944-drain-loses-audio-of-an-sdk-peer.md) | Each drain of a Chromium client's relay lost up to 0.7 s of an SDK peer's audio, unreported | Fixed | |
| [K945](K945-ticket-names-one-relay-of-a-family.md) | After one relay stopped, IPv6-only callers could not open an admitted call | Fixed | |
| [K946](K946-standby-listing-defeats-the-hold.md) | A live call behind a partition was released if its standby had listed it last | Fixed in part | A restart of all control nodes at once: not tried |
| [K947](K947-drained-region-hides-siblings.md) | Calls in a drained remote region lost all audio when one of its relays stopped | Fixed | |
| [K948](K948-unanswered-takeover.md) | A standby that never heard its TURN client called it healthy, and defeated the hold of its call | Fixed | |
| [K949](K949-counts-without-a-session.md) | A new control node called a partial `quality` complete | Fixed | |
| [K950](K950-relay-list-lacks-the-other-family.md) | A caller on IPv4 learnt of no IPv6 relay for its second network | Fixed | |
| [K951](K951-control-clock-misorders-events.md) | A control node with a false wall clock left connected callers `degraded` in the event stream | Fixed | |
| [K952](K952-muted-restart-is-connected.md) | A muted caller that restarted in an outage was briefly `connected` | Fixed | |
| [K953](K953-escaped-quotes.md) | `status` printed `\'` for an apostrophe | Fixed | |
| [K954](K954-slower-burst-of-admissions.md) | A burst of admissions was a third slower than on 0.3.0 | Fixed in part | Some percent of a burst's rate |
| [K960](K960-cut-to-a-healthy-turn-relay.md) | A cut between Chromium and its healthy primary cost 4 to 6 s, and `quality` hid it | Fixed in part | No status shows a client's own uplink loss: not tried |
| [K961](K961-ice-restart-to-other-relays.md) | An ICE restart out of a drained region gave a false outage of 12 s | Fixed | |
| [K962](K962-ringing-client-holds-a-drain.md) | A ringing TURN client held a drain until its timeout, and was recorded as lost | Fixed | |
| [K963](K963-brief-connected-at-a-late-contact.md) | An online peer and a muted opener were briefly `connected` after an offline opening | Fixed | |
| [K964](K964-gap-of-batches-and-windows-of-a-suspension.md) | `quality` hid the gap of a sender of batches, and invented bad windows | Fixed in part | Pauses of TURN clients and of the SDK of 0.3.0, which report none |
| [K965](K965-replaced-instance-degrades-its-participant.md) | A replaced device that came back online left its participant `degraded` in the event stream | Fixed | |
| [K966](K966-voice-calls-drop-rtcp.md) | Voice calls over TURN dropped RTCP, and recorded it as lost video | Fixed | |
| [K967](K967-dropped-turn-packets-count-as-on-time.md) | A TURN record counted packets as on time that the relay had dropped | Fixed | |
| [K980](K980-delayed-opening-hides-a-degradation.md) | A call that opened while reports were delayed stayed healthy in the event stream | Fixed | |
| [K981](K981-turn-status-after-a-cut-and-a-restart.md) | TURN participants kept `no_relay` if the control nodes restarted while their relay was cut off | Fixed | |
| [K982](K982-capacity-of-drained-relays.md) | `status` counted drained relays in a region's capacity | Fixed | |
| [K983](K983-shed-callers-wait-on-very-lossy-trunks.md) | Shed callers do not bypass trunks that are full and lose 80% (partly fixed) | Fixed in part | Gaps of up to 2.5 s: not tried |
| [K984](K984-earlier-drains-delay-the-next.md) | Earlier drains by policy delayed a caller's move out of the next region | Fixed | |
| [K985](K985-other-ports-hide-a-blocked-relay.md) | Trunks from other source ports hid a relay whose listening port was blocked | Fixed in part | A trunk that is on another port already, and a mesh of two relays: not tried |
| [K986](K986-slow-fallback-at-a-remote-relay.md) | The fallback to TLS takes over 1 s at a relay of another region | Tried and failed | |
| [K987](K987-patch-keeps-small-segments.md) | Over TLS, audio that a `PATCH` had raised, or that only the peer sent, starved under loss | Fixed in part | The onset of loss |
| [K1000](K1000-standstill-cancelled-by-tolerances.md) | A relay's standstill was cancelled by another change of about its size | Fixed | |
| [K1001](K1001-two-moves-between-exchanges.md) | Two moves of clocks between two exchanges of a caller's link hid each other | Fixed | |
| [K1002](K1002-packets-wait-through-a-short-standstill.md) | Packets that waited through a receiver's short standstill were delivered late | Fixed | |
| [K1003](K1003-small-steps-of-a-trunks-delays.md) | Steps of 10 ms in a trunk's delays gave long calls gaps of 3.5 s | Fixed | |
| [K1004](K1004-undecidable-false-bounds.md) | The false bounds that no protocol can avoid | Shown impossible | |
| [K1005](K1005-wide-report-ends-a-baseline.md) | A report that covered a false time ended a baseline | Fixed | |
| [K1006](K1006-cancelled-shifts-stay-charged.md) | Route changes that had cancelled stayed charged for an hour | Fixed | |
| [K1007](K1007-standstill-soon-after-a-route-change.md) | A relay's standstill soon after a change of a trunk's round trip is not found | Fixed in part | Within 1.5 s of the change: impossible |
| [K1008](K1008-standstill-after-a-faster-route.md) | A faster earlier route hid a receiver's short standstill | Fixed in part | A route that has itself slowed: impossible |
| [K1020](K1020-events-are-early-by-the-slew-since-boot.md) | Events and sessions were dated early by the host's slew since boot | Fixed | |
| [K1021](K1021-opening-hides-its-own-degradation.md) | A degraded participant was healthy in the event stream | Fixed | |
| [K1022](K1022-restart-is-degraded-too-briefly.md) | A restarted caller was `degraded` for under 2 s | Fixed | |
| [K1023](K1023-call-without-audio-is-degraded.md) | A call without audio was `degraded` when its peer resumed | Fixed | |
| [K1024](K1024-resumed-predecessor-displaces-an-idle-successor.md) | A resumed older instance displaced an idle successor | Fixed | |
| [K1025](K1025-loss-hides-the-nearest-region.md) | Loss hid the nearest region | Fixed | |
| [K1026](K1026-deleted-call-gets-ticket-expired.md) | A deleted call first reported `ticket_expired` | Fixed | |
| [K1027](K1027-replaced-instance-counts-its-successors-time.md) | A replaced instance counted its successor's time as an outage | Fixed in part | An instance that is closed offline: not tried |
| [K1028](K1028-discarded-video-packet-gets-no-key-frame.md) | A video packet that was discarded at the handoff caused no key-frame request | Fixed | |
| [K1029](K1029-hang-up-dials-one-relay-at-a-time.md) | A hang-up is slow if the caller has just lost its home region | Fixed in part | Without UDP, or after a longer outage: not tried |
| [K1030](K1030-no-relay-while-a-standby-answers.md) | `no_relay` while a standby answered | Fixed | |
| [K1040](K1040-ice-restart-behind-a-nat-pool.md) | An ICE restart gave no standby behind a NAT that maps each socket to another IP address | Fixed | |
| [K1041](K1041-handover-counts-as-a-video-freeze.md) | A TURN client's handover counted as a video freeze of its peer | Fixed | |
| [K1042](K1042-reconnection-is-briefly-healthy.md) | A TURN client that reconnected was reported as healthy before its audio returned | Fixed | |
| [K1043](K1043-new-connection-at-an-unknown-sibling.md) | A new connection at another relay gave a false outage of 20 s | Fixed | |
| [K1044](K1044-turn-quality-is-complete-after-a-crash.md) | A TURN participant's `quality` was complete although a crash had lost a part of it | Fixed | |
| [K1045](K1045-replaced-standby-takes-over.md) | A standby that a later credential had replaced took over beside the new one | Fixed | |
| [K1046](K1046-both-participants-leave-a-region.md) | An ICE restart out of a drained region failed if both participants had to move | Fixed | |
| [K1047](K1047-turn-downlink-bytes.md) | Every session of a TURN participant had `downlink_bytes: 0` | Fixed | |
| [K1048](K1048-failover-without-the-peers-media.md) | A relay's crash cost Chromium up to 3.7 s if its peer was muted or shared the relay | Fixed in part | Incomplete records lack the gap, and an isolated relay gives a false event |
| [K1049](K1049-ice-restart-beside-an-sdk.md) | An ICE restart never moved a Chromium client whose peer is an SDK participant | Fixed | |
| [K1050](K1050-takeover-from-a-live-shared-relay.md) | After a takeover from a live shared relay, both participants stayed `degraded` | Fixed | |
| [K1051](K1051-partition-between-turn-relays.md) | Chromium calls in one region lost up to 3.7 s of audio when a relay's trunks returned | Fixed | |
| [K1052](K1052-listener-loses-its-allocation.md) | A listener without ICE got nothing after the end of one of its allocations | Fixed | |
| [K1053](K1053-cut-during-a-hold-is-a-gap.md) | A cut of a TURN client on hold gave its record an audio gap | Fixed | |
| [K1054](K1054-isolated-standby-reports-a-false-outage.md) | An isolated standby reports a false outage if Chromium's peer does not follow a takeover | Fixed | |
| [K1055](K1055-drain-of-an-old-relay-leaves-a-status.md) | The drain of a relay of 0.3.0 leaves healthy Chromium calls `degraded` | Fixed | |
| [K1056](K1056-crash-of-a-partitioned-shared-relay.md) | The crash of a partitioned shared relay costs Chromium 3.8 s, without an event | Fixed in part | The gap: tried and failed |
| [K1060](K1060-tolerated-queue-makes-audio-late.md) | A link just below the audio's rate kept a queue that made its audio late | Fixed in part | A fall to the audio's rate on a long path: tried and failed |
| [K1061](K1061-fall-drops-timely-audio.md) | After a fall behind a queue of 200 to 400 ms, timely audio was dropped | Fixed | |
| [K1062](K1062-copies-collapse-a-narrow-tls-link.md) | Over TLS, a link just above the audio's rate collapsed | Fixed in part | Links at or below the audio's rate: tried and failed |
| [K1063](K1063-weak-cellular-links.md) | Weak cellular links have bad windows | Tried and failed | |
| [K1080](K1080-false-exemption-hides-a-bottleneck.md) | A false exemption hid a full link, and all flows rushed onto it | Fixed in part | Queues of under two datagrams: not tried |
| [K1081](K1081-shaper-below-the-audio-keeps-a-caller.md) | A caller stays behind a UDP shaper just below its audio | Tried and failed | |
| [K1082](K1082-dead-ecmp-member-keeps-a-trunk-down.md) | A dead ECMP member kept a trunk down | Fixed in part | A region pair's only trunk takes 4 s: tried and failed |
| [K1083](K1083-dropped-audio-is-replayed.md) | Audio whose send returned `WOVENLINE_DROPPED` was delivered | Fixed | |
| [K1084](K1084-probe-lifts-the-limit-of-a-vacated-link.md) | A probe lifted the limit of a collapsed link that its flows had left | Fixed | |
| [K1085](K1085-growing-queue-passes-for-longer-paths.md) | A slowly growing queue passes for a series of longer paths | Tried and failed | Undone |
| [K1086](K1086-lane-backlog-makes-old-calls-late.md) | A lane's backlog made old calls late on an overloaded link | Fixed | |
| [K1087](K1086-lane-backlog-makes-old-calls-late.md) | Bypasses kept a full link overloaded | Fixed | |
| [K1088](K1088-stalled-lanes-hold-audio-in-a-collapse.md) | Stalled lanes hold their audio in the onset of a collapse | Fixed | |
| [K1100](K1100-short-stalls-look-like-a-quota.md) | Three short stalls in a row make a relay shed flows for which it has the CPU | Fixed | |
| [K1101](K1101-stalls-move-the-egress.md) | Stalls during a CPU shortage move the egress to an overloaded relay | Tried and failed | |
| [K1120](K1120-busy-host-is-taken-for-a-false-clock.md) | `status` called true clocks contradicted on busy cores | Fixed | |
| [K1121](K1121-wide-report-cancels-a-step.md) | A wide report cancelled a trunk's record of a step or a standstill | Fixed | |
| [K1122](K1122-steps-and-standstills-beside-route-changes.md) | A trunk lost the true offset among several steps, standstills and route changes | Fixed | |
| [K1123](K1123-audio-is-lost-when-a-delay-falls-at-once.md) | Timely audio is discarded when a route's delay falls at once | Shown impossible | A cost of [K1008](K1008-standstill-after-a-faster-route.md)'s fix |
| [K1124](K1124-false-bounds-without-a-proof.md) | False bounds of the property test that have no proof | Not tried | |
| [K1140](K1140-rtcp-starves-a-data-channel.md) | A voice call's data channel carried nothing beside 100 audio packets a second | Fixed | |
| [K1141](K1141-cut-of-a-listening-client.md) | A Chromium client that only listened needed up to 3.6 s to leave a cut path | Fixed in part | A cut of only the uplink is recorded as a gap |
| [K1142](K1142-padding-displaces-audio.md) | Under loss on a Chromium client's link, its peer's relay dropped up to 31% of the audio | Fixed | |
| [K1143](K1143-long-gap-is-one-bad-window.md) | An outage of a TURN client was one bad window in its peer's record, however long | Fixed | |
| [K1144](K1144-older-connection-takes-media.md) | A Firefox participant that opened a second connection lost audio to its first | Fixed | |
| [K1145](K1145-pause-counts-twice.md) | The pause of a shared relay counts twice if only one TURN client follows its standby | Not tried | |
| [K1160](K1160-pause-escapes-the-age-check.md) | A pause just after a change's age check let it run at any age | Fixed | |
| [K1161](K1161-reverted-deletion-makes-a-record-incomplete.md) | A reverted deletion made the call's later record incomplete | Fixed | |
| [K1162](K1162-unconfirmed-deletion-drops-events.md) | The leader dropped a status event or sessions while it stored their call's deletion | Fixed | |
| [K1163](K1163-status-omits-refused-changes.md) | `status` did not say that admissions were refused | Fixed | |
| [K1164](K1164-upgrade-of-the-leader-loses-records.md) | An upgrade that began with the leader lost records of unanswered calls | Not tried | A fault of 0.3.0's program, which the upgrade's order avoids |
| [K1165](K1165-patch-bypasses-cpu-admission.md) | `PATCH` added video without a check of the relays' CPU | Fixed | |
| [K1166](K1166-expired-host-loses-its-rule.md) | A drained relay took calls again after its expiry if it had lost its identity file | Fixed | |
| [K1167](K1167-views-hide-refusals.md) | No view showed why calls got 429 on a configured link or at `max_calls` | Fixed | |
| [K1168](K1168-invented-figures-of-turn-clients.md) | `call` showed 0.0% loss and 20 ms for a TURN client that lost 40% | Fixed | |
| [K1180](K1180-freezes-around-pauses-and-starts.md) | `quality` omitted or invented freezes where video stops or starts | Fixed in part | The earlier of two pauses in one outage: not tried |
| [K1182](K1182-messages-stay-slow-after-a-dip.md) | Messages stayed at 1 to 2 kbit/s after an outage or a dip | Fixed | |
| [K1183](K1183-outage-before-the-first-report.md) | An outage before the first contact was missing until the first report | Fixed | |
| [K1184](K1184-needless-incomplete-records.md) | Records were incomplete although the node had every session | Fixed | |
| [K1185](K1185-late-hang-up-ends-an-offline-successors-call.md) | A late hang-up ended the call of a successor that was offline | Fixed in part | A successor that is offline for over 3 minutes: not tried |
| [K1186](K1186-move-during-a-suspension-counts-twice.md) | A move of the peer during a suspension counted the outage twice | Fixed | |
| [K1187](K1187-jitter-slows-messages.md) | Jitter slowed large messages | Fixed in part | Jitter of 80 ms: not tried |
| [K1188](K1188-large-frame-on-a-narrow-link.md) | A large frame on a narrow link is accepted and arrives incomplete | Shown impossible | |
| [K1189](K1189-statistics-grow-after-the-end.md) | A replaced instance's statistics differed from its record | Fixed | |
| [K1190](K1190-gap-before-the-first-speech.md) | An outage before the first speech gave too short a gap | Fixed | |
| [K1191](K1191-new-instance-without-frames-is-a-freeze.md) | A new instance turned a time without frames into a freeze | Fixed in part | A new receiver: not tried |
| [K1192](K1192-close-search-frees-paths-in-use.md) | The search after a close crashed the application | Fixed | |
| [K1193](K1193-resumed-predecessor-degrades-its-participant.md) | A replaced instance that resumes leaves its participant `degraded` | Not tried | |
| [K1194](K1194-lost-dtx-packets-make-no-bad-window.md) | A few lost packets of DTX make no window bad | Not tried | |
| [K1200](K1200-severe-loss-sheds-too-much-audio.md) | A capped link with severe random loss sheds more audio than on 0.3.0 | Fixed | |
| [K1201](K1201-long-batches-overflow-a-tiny-queue.md) | Long batches of audio overflow a tiny queue | Fixed in part | Slightly worse than on 0.3.0 |
| [K1220](K1220-reports-overstate-concealment-and-freezes.md) | Reports overstate concealment and freezes | Fixed in part | Concealment: tried and failed |
| [K1221](K1221-simulator-understates-a-cpu-shortage.md) | The simulator understates a shortage of CPU | Not tried | |
| [K1222](K1222-path-oracle-excuses-a-whole-trace.md) | The path oracle excused a whole trace | Fixed in part | A stall in every second: not tried |
| [K1223](K1223-undecodable-video-after-a-cable-cut.md) | video0 stays partly undecodable after a cable cut | Not tried | |
| [K1224](K1224-turn-video-recovers-slowly.md) | A TURN client's video recovers slowly | Not tried | |
| [K1225](K1225-access-outages-move-flows.md) | Outages of a caller's link move its flows to other relays | Not tried | |
| [K1226](K1226-relay-capacity-below-its-goal.md) | One relay does not carry 9,400 video callers at half load | Not tried | It needs speed work |
| [K1227](K1227-regression-scenarios-fail-on-other-seeds.md) | Regression scenarios miss a promise on other seeds | Not tried | |
| Row 1 | A lost quorum loses `call_ended` events | Fixed | [K707](K707-rolling-restart-loses-records.md) |
| Row 2 | A node's files lack calls that ended around its stop | Fixed | [K707](K707-rolling-restart-loses-records.md) |
| Row 3 | A crashed relay loses its sessions and 0.5 s of events | Fixed in part | [K705](K705-event-stream-skips-events.md), [K706](K706-falsely-complete-records.md): the records say so. The loss itself: not tried |
| Row 4 | The event stream skips events when reports or restarts are close | Fixed | [K705](K705-event-stream-skips-events.md), [K707](K707-rolling-restart-loses-records.md) |
| Row 5 | Records are lost after 256 MiB of failed writes | Shown impossible | [K255](K255-lost-call-records.md): the other nodes have them |
| Row 6 | A live call behind a partition is released | Fixed in part | [K704](K704-refused-relay-expires.md), [K807](K807-live-call-of-an-expired-relay.md), [K946](K946-standby-listing-defeats-the-hold.md) |
| Row 7 | A successor's video frame waits for the policer | Shown impossible | [Argued earlier](../instance-order.md#policer) |
| Rows 8, 9 | False kernels give late packets | Fixed in part | [K716](K716-false-kernels-on-an-asymmetric-trunk.md) |
| Rows 10 to 12 | False bounds after two faults, a correction or a standstill | Fixed in part | [K715](K715-false-bound-outlasts-its-evidence.md), [K1000](K1000-standstill-cancelled-by-tolerances.md), [K1004](K1004-undecidable-false-bounds.md) |
| Rows 13, 14 | A TURN client gets late packets after a stall, or by its link | Fixed in part | [K717](K717-late-packets-on-a-slow-turn-link.md) |
| Row 15 | TURN records count dropped packets as on time | Fixed | [K967](K967-dropped-turn-packets-count-as-on-time.md) |
| Row 16 | One SDK packet of 404.5 ms | Shown impossible | [K23](K23-single-late-packets.md) |
| Row 17 | `peer_silent` while the closing caller is offline | Shown impossible | [K691](K691-hang-up-after-a-long-outage.md) |
| Row 18 | A restarted peer accepts a late close | Fixed in part | [K1185](K1185-late-hang-up-ends-an-offline-successors-call.md) |
| Row 19 | A TURN session misses a late close | Fixed | [K858](K858-turn-session-misses-hang-up.md) |
| Row 20 | Vanished TURN clients count as connected | Fixed in part | [K595](K595-abandoned-turn-session.md). Without RTCP: impossible |
| Rows 21, 22 | A failed region looks like a peer that sends | Shown impossible | [K692](K692-stored-close-in-a-failed-region.md), [K119](K119-partition-reported-as-peer-silent.md) |
| Row 23 | `status` calls a true clock contradicted | Fixed in part | [K719](K719-jitter-taken-for-a-standstill.md), [K870](K870-one-false-kernel-silences-a-region.md). The rest: impossible ([K670](K670-corrected-clocks-stay-contradicted.md)) |
| Row 24 | `status` forgets a black-holing relay | Fixed in part | [K690](K690-black-hole-leaves-status.md) |
| Row 25 | A stale close wins until a heartbeat | Shown impossible | [K730](K730-live-call-gets-call-ended.md): by reasoning, it adds no case |
| Row 26 | Freezes of unmarked video are estimated | Fixed in part | [K258](K258-unmarked-key-frames.md). The rest: impossible |
| Rows 27 to 29 | The lab's reports, CPU model and path oracle are inexact | Fixed in part | [K1220](K1220-reports-overstate-concealment-and-freezes.md), [K1222](K1222-path-oracle-excuses-a-whole-trace.md). [K1221](K1221-simulator-understates-a-cpu-shortage.md): not tried |
| Row 30 | False views of a removed relay and after `bootstrap` | Not tried | The manual says so |
| Row 31 | A full restart needs `recover` if the newest node hangs | Not tried | [K45](K45-slow-disk-blocks-restart.md) |
| Row 32 | No rejoin beside a frozen leader | Fixed | [K240](K240-frozen-leader-process-blocks-rejoin.md) |
| Row 33 | A hung record disk blocks the exit | Fixed | [K211](K211-hung-record-disk-blocks-handover.md) |
| Row 34 | Half-open etcd connections stop admission for 15 s | Not tried | [K263](K263-half-open-etcd-connections.md) |
| Row 35 | A relay exits behind a stalled thread | Not tried | [Left by choice](../expected-failures-cpu.md#the-exit-of-a-relay-with-a-stalled-thread) |
| Row 36 | `bootstrap` behind a NAT pool | Fixed in part | [K264](K264-floating-addresses.md): the diagnosis. An unlisted pool: tried and failed |
| Row 37 | Without `[tls]`, a local user can get the API token | Shown impossible | [K30](K30-etcd-client-port-open.md) |
| Rows 38, 40, 41 | Certificates cannot be revoked, a key holder can forge adverts, and a rate counts per relay | Not tried | Limits of the design, which need new features |
| Row 39 | A deleted call can attach for 9 s | Fixed in part | [K152](K152-restored-call-stays-revoked.md). Without control nodes: impossible |
| Row 42 | Overlapping faults give gaps | Fixed in part | [K882](K882-trials-block-the-recovery.md), [K883](K883-calls-stay-on-a-slow-route.md). The rest: tried and failed ([K89](K89-gaps-with-clock-faults.md)) |
| Row 43 | Clock faults near the deadline give gaps | Fixed in part | [K883](K883-calls-stay-on-a-slow-route.md). [K820](K820-gap-beside-slewing-clocks.md) is open |
| Row 44 | Many workers with CPU faults breach | Fixed in part | [K925](K925-shed-callers-leave-late.md), [K928](K928-starved-relay-notices-late.md) |
| Row 45 | Black holes behind access queues | Fixed | [K887](K887-failing-link-stops-the-test-of-egresses.md) |
| Row 46 | A cut just after shed audio | Fixed in part | Rarer. The rest: not tried ([K89](K89-gaps-with-clock-faults.md)) |
| Row 47 | A narrow trunk with a lossy link to the only standby | Not tried | [K1227](K1227-regression-scenarios-fail-on-other-seeds.md) |
| Row 49 | A narrow link from the nearest standby | Fixed | [K882](K882-trials-block-the-recovery.md), [K887](K887-failing-link-stops-the-test-of-egresses.md): none of 24 new seeds fails |
| Row 48 | A call starts in a draining region | Tried and failed | [K888](K888-failover-bugs-left-open.md) |
| Rows 50, 51 | A missing trunk takes seconds | Not tried | [K139](K139-unseen-paths-and-bottlenecks.md) |
| Row 52 | A short outage of a very narrow link | Tried and failed | [K224](K224-outage-collapses-a-narrow-link.md), undone |
| Row 53 | A deep fall of a trunk | Fixed in part | [K103](K103-deep-trunk-queue.md). 98%: impossible |
| Row 54 | A deep fall of an access link | Fixed | [K860](K860-deep-access-fall-gap.md), [K1061](K1061-fall-drops-timely-audio.md) |
| Row 55 | Short cuts behind a policer | Fixed | [K865](K865-short-cut-of-a-narrow-link.md) |
| Row 56 | A failover across a policer or a full link | Fixed in part | [K882](K882-trials-block-the-recovery.md). [K889](K889-video-calls-share-a-lossy-policer.md) is open |
| Rows 57, 58 | A pair that passes only probes, and an unprovable direction | Not tried | |
| Row 59 | A frozen relay's TLS callers, on real processes | Not tried | |
| Row 60 | Stale NAT entries without TLS | Fixed | [K82](K82-stale-conntrack-entries.md): it no longer shows |
| Rows 61, 62, 64 | The fallback to TLS, a search and a fall of the MTU take over 1 s | Not tried | [K78](K78-address-change-over-tls.md), [K79](K79-slow-fallback-to-tls.md), [K102](K102-tls-small-mtu.md), [K222](K222-slow-search-over-tls.md): budgets show that a fix is possible |
| Row 63 | A short outage over TLS on a narrow link | Tried and failed | [K201](K201-tls-resumes-late-after-an-outage.md) |
| Rows 65, 84, 85 | Trunks and callers stay on the worse IP family | Not tried | [K191](K191-trunk-stays-on-worse-family.md) |
| Row 66 | Unexplained gaps in real runs of 0.2.0 | Not tried | [K90](K90-unexplained-gaps-in-real-runs.md) |
| Row 67 | Clients other than Chromium need an ICE restart | Tried and failed | [K740](K740-ice-restart.md) |
| Row 68 | A restarted relay leaves TURN clients without a standby | Fixed | [K740](K740-ice-restart.md) |
| Row 69 | Thin lossy access links | Fixed in part | [K106](K106-thin-lossy-access.md). The rest: tried and failed |
| Row 70 | A capped lossy trunk with a very short queue | Tried and failed | [K105](K105-lossy-short-queue.md) |
| Row 71 | Repeated short cuts | Fixed in part | [K865](K865-short-cut-of-a-narrow-link.md). The rest: impossible ([K107](K107-short-cuts.md)) |
| Row 72 | 45% of loss with jitter | Fixed in part | [K861](K861-severe-loss-with-jitter.md) |
| Row 73 | DTX with 25% of loss | Fixed | [K106](K106-thin-lossy-access.md): it no longer shows |
| Rows 74, 137 | Many video calls behind one link | Fixed in part | [K863](K863-shared-queue-taken-for-tcp.md), [K864](K864-overflow-taken-for-random-loss.md). The rest: tried and failed ([K161](K161-shared-long-queue.md)) |
| Row 75 | Weak cellular links | Tried and failed | [K1063](K1063-weak-cellular-links.md) |
| Rows 76, 77 | Downloads fill both access queues | Fixed in part | [K821](K821-standing-queue-silences-downlink.md). The rest: impossible ([K139](K139-unseen-paths-and-bottlenecks.md), [K207](K207-standing-queue-makes-audio-unprovable.md)) |
| Row 78 | Audio is dropped after an access dip | Shown impossible | [K173](K173-access-just-below-audio.md), for the packets that remain |
| Row 79 | An audio-only link misses its policer | Fixed in part | [K911](K911-limit-below-the-audio-rate.md): 1 of 24 new seeds fails |
| Row 80 | TLS near the audio's rate | Fixed in part | [K1062](K1062-copies-collapse-a-narrow-tls-link.md). The rest: tried and failed ([K149](K149-small-segments-starve-audio.md)) |
| Row 81 | A throttle of UDP outlasts a trial | Not tried | [K97](K97-throttled-udp-replaces-tls.md) |
| Row 82 | A nearly full link after a cut | Fixed in part | [K1086](K1086-lane-backlog-makes-old-calls-late.md). The first 2 s: not tried ([K206](K206-nearly-full-link-stays-overloaded-after-a-cut.md)) |
| Row 83 | A new flow takes a collapsed link | Fixed | [K885](K885-new-flow-takes-a-collapsed-link.md) |
| Rows 86, 125 | Region pairs share a bottleneck, or one pair has two | Not tried | [K139](K139-unseen-paths-and-bottlenecks.md) |
| Rows 87, 88 | A bypass after another fault, and video behind a shared policer | Not tried | [K104](K104-narrow-trunk.md) |
| Row 89 | False alarms beside a black hole | Fixed | [K208](K208-false-alarm-moves-audio-to-a-black-hole.md) |
| Row 90 | A drain beside a transit black hole | Not tried | Its three seeds now pass |
| Row 91 | A region's crash on narrow or long lossy paths | Not tried | [K112](K112-protection-misses-a-regions-crash.md) |
| Row 92 | Losing one of two networks gives 330 ms | Not tried | [K1063](K1063-weak-cellular-links.md) |
| Rows 93, 94 | A collapsing link with further faults | Fixed in part | [K1080](K1080-false-exemption-hides-a-bottleneck.md), [K1084](K1084-probe-lifts-the-limit-of-a-vacated-link.md), [K1088](K1088-stalled-lanes-hold-audio-in-a-collapse.md). The rest: not tried ([K111](K111-herd-onset-loses-audio.md)) |
| Rows 95, 103 | Old calls lose audio when audio exceeds a link | Fixed in part | [K108](K108-audio-overload.md), [K895](K895-closed-session-reports.md), [K1086](K1086-lane-backlog-makes-old-calls-late.md). The rest: tried and failed |
| Rows 96 to 98 | A sudden, deep shortage of CPU | Tried and failed | [K110](K110-cpu-shortage-hits-too-many-calls.md), [K701](K701-severe-cpu-shortage-keeps-no-call.md) |
| Row 99 | A pause leaves the sibling shedding | Fixed | [K925](K925-shed-callers-leave-late.md) |
| Row 100 | A region's loss at half of the CPU | Tried and failed | [K273](K273-region-loss-at-rated-load.md) |
| Row 101 | A host's packet limit | Fixed in part | [K272](K272-packet-limit-found-late.md). The onset of a deep one: tried and failed |
| Row 102 | Routes with under a third of loss are kept | Not tried | |
| Row 104 | TLS with 8% of loss before Linux 6.15 | Not tried | |
| Row 105 | Callers 100 ms from their relays get no audio | Shown impossible | [K138](K138-no-audio-without-a-deadline-proof.md) |
| Row 106 | A reboot with a false clock ends the credit for an hour | Fixed in part | [K718](K718-true-clocks-lose-credit-after-a-reboot.md). The rest: impossible |
| Rows 107, 108 | Long calls without NTP, and a wrong clock rate on an unmeasured link | Tried and failed | [K249](K249-wrong-clock-rate.md). Without NTP: impossible ([K251](K251-default-chrony-polling.md)) |
| Row 109 | A burst over a hidden CPU quota | Fixed | [K58](K58-cpu-admission-overshoots.md) |
| Row 110 | Admission under varying steal | Fixed | [K927](K927-admission-ignores-recurring-steal.md) |
| Row 111 | Statuses come late on a saturated host | Not tried | |
| Row 112 | Abandoned calls behind a dead relay | Fixed in part | [K752](K752-restart-forgets-drains.md). The rest: impossible ([K274](K274-abandoned-calls-behind-a-silent-relay.md)) |
| Row 113 | Thin trunks send 2.6 times their bytes | Not tried | [K113](K113-repair-traffic-above-its-targets.md) |
| Rows 114, 115 | Video returns slowly after loss or a pause | Fixed in part | [K244](K244-slow-video-after-a-tls-pause.md). After heavy loss: not tried |
| Row 116 | Loss of large datagrams | Tried and failed | [K268](K268-loss-of-large-datagrams.md), undone |
| Row 117 | video0 stays undecodable after a cable cut | Not tried | [K1223](K1223-undecodable-video-after-a-cable-cut.md) |
| Row 118 | Flows change relays without a fault | Not tried | [K1225](K1225-access-outages-move-flows.md) |
| Row 119 | TURN video stutters after a fall or a cut | Not tried | [K1224](K1224-turn-video-recovers-slowly.md) |
| Row 120 | TURN drops empty and large payloads | Fixed in part | [K746](K746-large-turn-payloads.md), [K494](K494-turn-payload-sizes.md) |
| Row 121 | A large message is slow under jitter | Fixed in part | [K734](K734-messages-displace-audio.md), [K1187](K1187-jitter-slows-messages.md) |
| Row 122 | A misspelt required key | Fixed | [K940](K940-misspelt-required-key.md) |
| Row 123 | Loss hides a region from the measurement | Fixed in part | [K1025](K1025-loss-hides-the-nearest-region.md). A radio that wakes slowly: not tried |
| Row 124 | A large key frame on a narrow link | Shown impossible | [K1188](K1188-large-frame-on-a-narrow-link.md) |
| Row 126 | The first video over TLS is partly late | Not tried | |
| Rows 127 to 129 | Gaps and loss under clock faults | Fixed in part | [K883](K883-calls-stay-on-a-slow-route.md), [K1003](K1003-small-steps-of-a-trunks-delays.md), [K1006](K1006-cancelled-shifts-stay-charged.md). [K820](K820-gap-beside-slewing-clocks.md) and seed 882001432 are open |
| Row 130 | A short cut of a narrow link | Fixed in part | [K865](K865-short-cut-of-a-narrow-link.md) |
| Row 131 | A trunk opens behind a full queue | Shown impossible | [K630](K630-trunk-opens-behind-a-full-queue.md) |
| Row 132 | Copies for standbys cost a herd audio | Not tried | [K610](K610-copies-for-standbys-cost-a-herd-audio.md) |
| Row 133 | Stalls during a CPU shortage | Fixed in part | [K926](K926-packets-wait-for-a-stalled-worker.md), [K1100](K1100-short-stalls-look-like-a-quota.md). [K1101](K1101-stalls-move-the-egress.md) is open |
| Rows 134, 135 | Bursts of loss, and an encoder that ignores its target | Fixed in part | [K866](K866-bursts-limit-access-video.md) |
| Row 136 | Random loss is taken for a packet limit | Fixed | [K867](K272-packet-limit-found-late.md) |
| Row 138 | Scorecard families fell from their level | Fixed in part | See [the checks](../checks-after-0.3.0.md) |
| Row 139 | The cost of the deadline proof | Not tried | |
| Audit 1.1 | Test permitted any breach on 5 of 12 seeds | Fixed in part | Only gaps and shares permitted; one scenario at 0 of 12; the other keeps 5 ([K889](K889-video-calls-share-a-lossy-policer.md)) |
| Audit 1.2 | Short-cut recovery test deleted after it failed | Fixed in part | Restored at 420 ms and 79.5% ([K865](K865-short-cut-of-a-narrow-link.md)); 0.2.1 had 354 ms and 82% |
| Audit 1.3 | Clock assertion became an expected failure that hid late packets | Fixed in part | Only the cost is exempt, and bounded; credit not restored ([K718](K718-true-clocks-lose-credit-after-a-reboot.md)) |
| Audit 1.4 | Late packets after all relays reboot, any count permitted | Fixed in part | Bounded at 13; bug stays, shown undecidable ([K716](K716-false-kernels-on-an-asymmetric-trunk.md)) |
| Audit 1.5 | CPU saturation test deleted, depth of cut unbounded | Fixed | StaysSaturatedUntilRestoredCallsHaveResumed; depth asserted at 0.81 |
| Audit 1.6 | Access policy test's sender has a lighter workload | Not tried | Still stops video on late feedback; no LinkSender |
| Audit 1.7 | Two-hour call and invalid clock sample tests deleted | Fixed | CallOfTwoHoursKeepsItsCost, InvalidSamplesChangeNoBound |
| Audit 1.8 | Short stall keeping the UDP port is unchecked | Not tried | No such test found; its callback no longer exists |
| Audit 1.9 | Duplicate requests at a call's start not judged | Fixed | initial_request_count bounded in trunk_bytes_test.cc |
| Audit 1.10 | Check permits a false problem about an outvoted clock | Not tried | outvoted_clock_relays remains; [K670](K670-corrected-clocks-stay-contradicted.md) open, with an expected failure |
| Audit 1.11 | Path oracle excuses whole traces and packet-limited relays | Fixed in part | [K1222](K1222-path-oracle-excuses-a-whole-trace.md) fixes short stalls; stall each second and all-calls limit remain; no excused share of time |
| Audit 2.1 | Late packets after reboots called an accepted assumption | Fixed in part | Listed as bugs and traced ([K716](K716-false-kernels-on-an-asymmetric-trunk.md), [K1004](K1004-undecidable-false-bounds.md)); minority case fixed, rest undecidable; less credit tried |
| Audit 2.2 | No audio for 9.7 s under clock faults, understated | Tried and failed | Traced, listed, expected failure ([K820](K820-gap-beside-slewing-clocks.md)); one fix tried, not kept |
| Audit 2.3 | Gaps after short policed cuts removed from known issues | Fixed | 0 of 20 seeds from 730001, against 2 |
| Audit 2.4 | Short cut's cost reworded in place of a fix | Fixed in part | [K865](K865-short-cut-of-a-narrow-link.md); still slightly worse than 0.2.1, listed |
| Audit 2.5 | Failover across policer misses promises, no scenario named | Fixed in part | Named ([K889](K889-video-calls-share-a-lossy-policer.md)), a third of seeds; black-hole scenario 0 of 20 |
| Audit 2.6 | Severe CPU shortage keeps no call whole, untraced | Tried and failed | Real trace and patch under [K110](K110-cpu-shortage-hits-too-many-calls.md), not kept; [K701](K701-severe-cpu-shortage-keeps-no-call.md) open |
| Audit 2.7 | Herd's bad windows reworded from 1% to several | Fixed in part | [K1088](K1088-stalled-lanes-hold-audio-in-a-collapse.md). Others are open ([K111](K111-herd-onset-loses-audio.md)) |
| Audit 2.8 | Deep access fall's gap understated as 0.9 s | Fixed | [K860](K860-deep-access-fall-gap.md): 0 of 150 seeds over 1 s, mean 879 ms |
| Audit 2.9 | Three video regressions became known issues | Fixed in part | Bursts fixed ([K866](K866-bursts-limit-access-video.md), [K867](K272-packet-limit-found-late.md)); fixed-rate encoder open |
| Audit 2.10 | Hypervisor steal silences admitted calls for 20 s | Fixed in part | [K927](K927-admission-ignores-recurring-steal.md) covers recurring dips only; simulated only |
| Audit 2.11 | Herd's bad windows called the price of another fix | Fixed in part | Tracked as open [K610](K610-copies-for-standbys-cost-a-herd-audio.md); not fixed |
| Audit 2.12 | Known breaches renamed to limits in promises | Fixed | "Known breaches" is back under promises 3 and 4 |
| Audit 3.1 | No failure count after K330's fix | Fixed | 136 of 136 runs passed on a loaded host |
| Audit 3.2 | Packet limit test judged only a late mean | Fixed | HostPacketLimit.EveryFlowKeepsItsAudioFromTheOnset, 6 seeds; deep limits stay open ([K272](K272-packet-limit-found-late.md)) |
| Audit 3.3 | K272 not rerun on real processes | Fixed | 4 of 4 real runs passed |
| Audit 3.4 | CI failed on a full disk, without a check | Fixed | .ci/run requires 8 GiB first |
| Audit 3.5 | churn_behind_bottleneck failed once, never bisected | Not tried | No rate recorded; CI plays one seed |
| Audit 3.6 | Short-cut recovery patch unlanded | Fixed in part | Variants tried, another fix landed ([K865](K865-short-cut-of-a-narrow-link.md)); 79.5% bound against 82% |
| Audit 3.7 | Flow placement patch withheld | Fixed | Landed ([K885](K885-new-flow-takes-a-collapsed-link.md)); blocking scenario 0 of 20 |
| Audit 3.9 | BrowserCallTest's fix unconfirmed on real processes | Not tried | [K400](K400-browser-call-loses-audio-at-a-crash.md)'s record unchanged; no 100 runs recorded |
| Audit 4.1 | Access fall gaps over 1 s on 7 of 20 | Fixed | [K860](K860-deep-access-fall-gap.md); test on 12 seeds |
| Audit 4.2 | search_learns_of_a_returned_relay fails 5 of 20 | Fixed in part | 1 of 20, 1.01 s; recorded ([K1227](K1227-regression-scenarios-fail-on-other-seeds.md)), no expected failure |
| Audit 4.3 | Three failover scenarios have gaps on other seeds | Fixed in part | Two fail on none of 20 seeds; the third is [K1227](K1227-regression-scenarios-fail-on-other-seeds.md) |
| Audit 4.4 | fade_after_a_short_stall fails 13 of 20 | Fixed | [K881](K881-replay-races-the-end-of-a-stall.md); 0 of 20; test on 6 seeds |
| Audit 4.5 | Severe loss with jitter fails 9 of 20 | Fixed | [K861](K861-severe-loss-with-jitter.md): 0 of 48 |
| Audit 4.6 | Three scenarios miss bounds on other seeds | Fixed in part | 1, 2 and 1 of 20, against 6, 4 and 2 ([K869](K869-hellos-across-a-cut.md), [K884](K884-offload-waits-after-a-false-alarm.md), [K1227](K1227-regression-scenarios-fail-on-other-seeds.md)) |
| Audit 4.7 | Six promoted expected failures still fail on some seeds | Fixed in part | Call burst 0 of 44; nearly full 0 of 20; narrow trunk still 2 of 20 ([K1227](K1227-regression-scenarios-fail-on-other-seeds.md)); herds not rerun |
| Audit 4.8 | Shared long queue and shed video fail occasionally | Fixed in part | [K863](K863-shared-queue-taken-for-tcp.md): 1 of 24; shed_video still 1 of 20, now an expected failure ([K1227](K1227-regression-scenarios-fail-on-other-seeds.md)) |
| Audit 4.9 | Four scenarios fail on new seeds, no scheduled sweep | Fixed in part | [K880](K880-second-lossy-port-ends-the-search.md), [K868](K868-copies-before-an-overflow.md) fixed; late standby 1 of 20; [K104](K104-narrow-trunk.md) open; no scheduled run |
| Audit 4.10 | Expected failures could worsen unnoticed | Fixed in part | bounds.toml bounds each seed; unexpected passes printed; count of failing seeds unbounded |
| Audit 4.11 | Many-workers search not run in CI | Fixed in part | 4 seeds now in CI, without CPU faults; [K928](K928-starved-relay-notices-late.md) open |
| Audit 4.12 | CI omits scorecard families radio and herd | Fixed | Both in tests/scorecard/CMakeLists.txt |
| Audit 4.13 | CI plays none of several scenarios | Fixed in part | Four added; rated_region_loss, real_links and other_clients.py are not |
| Audit 4.14 | Two failing independent scenarios are not in CI | Not tried | Still not in CI; [K701](K701-severe-cpu-shortage-keeps-no-call.md) and [K149](K149-small-segments-starve-audio.md) listed as open |
| Audit 4.15 | Cases of K7 and K92 flaky, others not run | Fixed in part | All cases rerun at 14cb899d on a loaded host; no rates or cause |
| Audit 4.16 | CI passes on any skipped test | Fixed in part | Fails on unlisted skips; late end-to-end runs may still skip |
| Audit 4.17 | Rated load test passes with 50% of audio | Fixed | 98% of audio and 90% of video0 in a valid run |
