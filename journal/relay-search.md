# What the random-fault search found, and the caller's search for other relays

**Problem.** Promise 3 says *any* alternate path. The bundled scenarios passed, but in the first 1,000 random scenarios
(`wovenline search-faults`) 19 broke a promise. All figures here are simulated.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 136, 275, 792, 944, 357 | 2 s gaps, or no recovery, when a region dies | The one outside standby, chosen as the nearest, is cut off from the peer by that death | The relay search below |
| 507 | 6 late packets | An isolated relay restarted 300 ms behind and moved one caller's clock before the other's | `CallerClock` covers both times for 1.5 s |
| 1385, 1749 | No recovery after access delay rose to 320 ms and fell again | Reports expired on the peer's old round trip, which only a report could update | Reports ignore it |
| 1158, 2212 | A second gap after leaving a black hole | Each still sent to the other's old primary | Send first to a relay that is heard |
| 1827 | 8 s without audio | A working but distant primary in another region | Compare path costs while degraded |
| 4374 | 1 s gap | No standby while the home region was down | Keep two outside relays then |
| 314, 14006 | A dead link stays "usable" for 7 s | A resumed relay took its pause for a round trip | No samples across a stall |
| 2393, 11389, 16014, 16421 | Silent starvation: the status came 1.0 to 1.2 s late | Timers ran from arrivals, not from send times | Run them from send times |

## The relay search

Choosing the outside standby in advance on the route to the peer would cost no time, but a distant standby doubles its
round trip in the clock bound, and it does not cover two faults. So a caller searches when it needs to: it dials the
peer's relays and one relay per known region, sends reports through all, and promotes the one that delivers.

The hard part was the trigger, because an overloaded link looks like a dead one, and a search then adds attachments across
that link. The column on the right is the worst established flow of `overload_burst.toml` (at least 98% is expected). Other
code changed between the rows, and that scenario varied by itself from 71 to 99.5% meanwhile; about 20% is a collapse.

| Trigger | Failing of the 19 seeds | `overload_burst` |
|---|---|---|
| None | 19 | 71% |
| Primary dead or without a route, or any 550 ms silence | 6 | 21% |
| Primary dead or without a route | 7, five of them by 1.06 to 1.26 s: "no route" comes only after routing's grace period | 99.5% |
| Also a suspect route, and the silence of a settled call | 3 | 19% |
| Chosen: those two only for a settled call whose route sheds nothing, and 10 s after any overload | 4 | 91%; on a 14 s cut of it, equal with and without the search |

Wrong guess: the collapse in the fourth row was first blamed on the silence trigger. A trace showed that the suspect route
started nearly all searches, and that trigger had been added without running the overload scenarios.

Comparing path costs during every search made callers return to the black hole that they had just left (seed 3356), so it
is limited to a primary that is too distant.

The oracle was wrong once: a drained relay whose callers cannot leave exits at its timeout, which is a new fault (seed 2044).

## Progress

| Seeds | Code | Failing |
|---|---|---|
| 1 to 1,000 | First version | 19 (1.9%) |
| 1,001 to 3,000 | With the relay search | 27 (1.35%) |
| 10,001 to 20,000 | With all but the last two rows of the first table | 85 (0.85%), 4 of them silent starvation |
| 20,001 to 30,000 | With all of them, and the same hour's fixes to congestion control and routing | 53 (0.53%), none of them a violation |
| 30,001 to 32,000 | Before the section below | 11 (0.55%) |
| 30,001 to 32,000 | With it, and a change to the shedding of bursts | 8 (0.40%), 5 of them with a small cap |

## Black holes and second faults

25 of those 53 seeds have no cap of 3 Mbit/s or less. Other changes had already fixed 4, and spare relays in
the ticket had fixed 10096 and 12838. A trace of each caller's relays showed these causes in the other 21. The fixes were
measured together, so the assignment of seeds comes from the traces.

| Seeds | Cause | Fix |
|---|---|---|
| 22022, 22785, 26902, 21084, 29165, 24277, 28480 | A caller left a working primary, for its home region or a lower path cost. The new relay answered heartbeats but was a black hole, routed into one, or delivered late. | Reports go through the candidate first, and the move waits until the peer lists it as heard. Late packets no longer count as heard. |
| 23196, 26084, 28304 | Copies ended after 1 s, but replacing a primary can take 1.55 s. Reports through standbys hid the silence. | Copies continue while either primary is unheard. A standby that the peer hears is preferred to one that only delivers. |
| 22102, 25615, 27774, 22988 | Gaps of 1.02 to 1.2 s. A search waited for a heartbeat's answer after the handshake, and the peer learned of the new relay only from a report. | Send after the handshake; send to the newest heard ingress of any audio packet. |
| 25077, 27806 | A call that began on a black hole never searched, because a peer that has not joined is silent too. | Search if the primary has routed none of the caller's reports for 550 ms. |
| 29809 | Searches ended after 2 s of silence, and the path appeared later. | Search again every 4 s. |
| 24629 | A black hole counted as covering the home region. | A search dials a second home relay. |
| 21792 | Only the caller that heard nothing searched, and it could reach no other relay. | The unheard caller searches too, on an uncongested path. |
| 23519, 24440 | 40% loss; see below | None |

Of all 53 seeds, 40 failed before these fixes and 18 after them and the change to shedding, 16 of them with a
small cap. `overload_burst` stayed at 99.7
to 99.9% on two seeds. Seeds 314, 495 and 30531, all with a small cap, fail only after the fixes. The likely cost in 314 is that
a caller now returns home only once its reports get through.

**Failed:** in seed 13982 congestion control takes 40% random loss for a policer, and routing then takes the clean sibling
trunk for the same bottleneck. Treating a path with at least 10% loss, and five times its sibling's, as having its own
fault raised the worst window from 202 to 229 of 250 packets. It fixed no seed, so it was not kept.

`simulate` did not replay a search seed exactly (seed 23519: 4 missed packets against 36), because its output loop
shortened a step every 100 ms. It now takes the same steps.

**What remains.** Caps so small that probes, standbys and copies are most of the traffic. A trunk at 40% loss whose flows
stay on it (13982, 23519, 24440): loss moves no caller to a standby. A black hole that starts between a call's first
report and its first contact (30749). Late audio while reports still arrive, so that nothing is silent (30554). A search
whose nine connections all go to unreachable relays first (30542, 1.06 s).

## Evidence instead of guesses

**Problem.** 14 of seeds 50,001 to 60,000 failed where the caller had to act, some with gaps of 3 to 5 s. A black hole
behind a full link cost every such scenario bad windows. Traces showed four causes:

- The flag for a congested trunk forbade every relay outside the home region. A black hole never updates its flags, so
  one old flag could hold a caller on it for good.
- Any packet ended a silence, so a trickle, or reports without audio, started nothing.
- Audio that a relay had acknowledged was never sent again.
- Seven timers in `PeerTracker` and `AttachmentSet` each decided a part of what was copied.

The fault search meets these cases too rarely to compare designs, so two generated sets were used; neither is in the
repository. *Caller faults* are 16 s scenarios whose 1 to 4 faults mostly hit a caller's region; the figure is the audio
packets that a flow misses while a path exists. *Full link* caps the link between two regions at 1.4 to 3 times its audio
and then kills, pauses, drains or black-holes a relay. Congestion control and routing changed during this work, so compare only
within a row.

| Change | Set | Without | With |
|---|---|---|---|
| Echo probes | Caller faults, 1,000 | 3.47 | 3.02 |
| | Full link, black hole, 27 | 2.36% missed | 1.50% |
| Resending audio after a move | Caller faults, 1,000 | 3.02 | 1.59 |
| | Full link, black hole, 27 | 1.50% | 1.12% |
| Both, and the state machine, which also resends to a new standby | Caller faults, 3,000 | 3.38 | 0.64 |
| Routing around the black hole that a caller names | Full link, black hole, 27 | 0.64% | 0.34% |
| All, on scenarios not used for tuning | Caller faults, 1,500 | 4.01; 14 break a promise | 0.74; 2 |
| | Full link, black hole, 32 | 1.80%, 10 with a gap over 1 s | 0.09%, none |
| | Full link, crash, 77 | 0.077% | 0.033% |
| | Full link, pause, 38 | 0.092% | 0.036% |

Those two failures were then fixed, which leaves 0.71 and none.

A count of forwarded packets in the relay's notice was not built: a broken relay can count a packet and still drop it. The
ingress's path probes were not used either, because they need 350 ms and a round trip of the whole path. An echo needs one
access round trip and stays off the congested link.

### What failed

| Tried | Result | Instead |
|---|---|---|
| Judging a missing echo by link acknowledgements | False black holes on congested links, where acknowledgements pass and messages wait | A heartbeat queued behind each probe |
| Probing every standby, and searching, on any heavy loss | On a full link each caller's probes caused the others' loss: 56% missed in one scenario, against 12% | Congested paths probe one standby, search only on silence, and both callers share the congestion flag |
| Copying audio while it was lossy | After a cut onto a narrow detour, 0.32% missed against 0.15% (74 scenarios) | Loss waits 500 ms, and audio is copied only on silence or evidence: 0.15% |
| The same delay when only reports arrive | A gap of 1.18 s (seed 73) | Ten missing packets in a row count as silence |
| Guessing in new calls | Up to 8% bad windows for the established calls of `overload_burst` | Only settled calls guess: none on 6 seeds |
| Leaving a primary that delivers under 75% of a standby's packets | Counting audio moved callers needlessly, because an egress drops later copies. Counting reports gained nothing: 0.63 against 0.61 without. | Only a report that is 150 ms overdue counts |
| A lower threshold for loss, 3 of 16 expired packets | 0.67 against 0.61 to 0.63 | Not kept |
| Copies whenever the peer reports loss | A caller at five times its rate got twice as much through (`TicketEnforcementTest`) | The SDK runs the ingress's policer and copies nothing above it |

Wrong guess: that leaving a black hole would be enough. The new primary's cheapest route often led through the black hole,
whose trunk had just become idle.

### Two callers that move at once

When a region and then its nearest neighbour became black holes, calls within the region had gaps of 1.08 to 1.10 s on 6
seeds. Both callers soon reached the same working relay, but each still sent to the other's old relays.

| Change | Longest gap |
|---|---|
| Publish the location when either direction has no audio, not only after this caller's own silence | 0.73 s |
| Also, if the peer's relay is a black hole for this caller too, try the relay that the copy goes through first | 0.34 s (12 seeds) |

With mobile access links the longest gap fell from 1.21 s to 0.95 s.

### What remains

| Seeds | Cause |
|---|---|
| 59273, 70415 | One pair of relays is capped below its audio. That looks like an overloaded link between regions, which callers must not bypass. |
| 56493, 70382, 71437 | Gaps of 1.0 to 1.8 s under overlapping faults, where loss first delays the search and the move then waits for the peer's reports |
| 59251 | 236 of 250 packets with 15% burst loss on both access links, after a black hole |

## Choosing by the caller's own links

**Problem.** About 15 known seeds had gaps of 1.0 to 4.8 s or bad windows where the caller had to act. To get more, a generator
(not in the repository) made 13 s scenarios with 1 to 6 faults, two thirds of them at a caller's region; 36 of 9,000 failed.
The *hard set* is the 60 scenarios of both kinds that failed or came within 100 ms of it, each on 5 seeds. Its figures are
biased by that selection, and other parts of the mesh changed meanwhile, so compare only within a row. Differences under about 5
failing runs are noise.

| Change | Failing of 300, without | With | Gaps over 1 s, without | With |
|---|---|---|---|---|
| Silence by audio and reports, muting by send times, 14 connections, leaving an impaired remote primary | 170 | 113 | 67 | 44 |
| No probes to the region of a congested primary | 99 | 92 | 31 | 29 |
| One probed standby per remote region | 96 | 92 | 32 | 29 |
| A search when a new primary's route is suspect | 97 | 92 | 34 | 29 |
| The relay reports its downlink's loss | 92 | 88 | 29 | 29 |
| A draining relay is no candidate for the return home | 80 | 71 | 25 | 14 |
| Bypass through the peer's relay | 71 | 58 | 14 | 5 |
| Bypass also when a narrow route is only suspect or degraded | 50 | 43 | 2 | 2 |
| A drain waits for the replacement's echo | 42 | 43 | 4 | 2 |
| Copies name their own relay first on every other attempt, or when the peer's relay is impaired | 40 | 32 | 3 | 2 |
| A caller away from home bypasses when its reception fails | 33 | 29 | 4 | 2 |

The draining relay was the largest plain bug. A caller whose region had no other relay returned to it and left it again at
every maintenance. The new relay policed the flood of heartbeats, took the caller for a standby, and shed its audio as
copies. The trace showed one primary throughout, because it was printed after both moves.

On 3,000 scenarios that were not used for tuning the gain is smaller: 9 failed before and 8 after, gaps over 700 ms fell from
21 to 10, and missed packets per flow from 2.13 to 1.97.

`black_hole_slow_neighbour` needed both the copies that name their own relay and a search on a suspect remote primary. Its
longest gap on 24 seeds was 1,178 ms with neither, 1,106 and 1,058 ms with one, 971 ms with both, and 841 ms when an impaired relay of the peer
also puts the copy's own relay first.

### Telling a narrow pair from a narrow region

A bypass of a shared bottleneck takes the capacity of the calls that shedding kept. While shedding works, the caller's link
shows neither queue nor loss, so no passive measurement tells the two cases apart. A packet train would, but only below the
caller's own access rate, and it costs 100 ms of a 0.4 Mbit/s link per caller; it was not built. Instead the harm is bounded: a
relay allows the attempt only when the whole region pair carries about five flows. On 12 generated audio overloads the old calls
missed 2.2% with the bypass and 2.8% without. One limit for all cases did not work. At 500 kbit/s, callers tried in vain on a
shared 0.8 Mbit/s link with 10% loss, whose capacity is underestimated (109202: 20 of 40 seeds failed, against 12 with no bypass). At 300
kbit/s, a pair capped at 0.4 Mbit/s left gaps of seconds (70415, 104622: 7 of 16). So the higher limit applies only once audio is shed.

### What failed

| Tried | Result |
|---|---|
| Ignoring every congestion flag | 39 against 41 of 313 failing, and 0.90 against 0.56 missed packets per flow on 60 capacity falls. The flags were not the limit, which was the first guess. |
| Pausing video while the peer reports lost audio | 92 against 92 |
| No audio copies over a congested remote link | 92 against 91 |
| Searching after 350 ms instead of 600 ms on a congested path | 43 against 43 |
| Bypassing any lossy route that reports no congestion | 61 against 58 |
| Counting late packets as silence | 43 against 43 |
| Failing over to the home standby only, whenever a trunk sheds | 0.24 against 0.17 missed packets per flow on 60 crashes. Kept only while the route sheds audio. |
| Ignoring video entirely when judging silence | When an access link narrowed, copies kept its queue full: 6,092 missed packets against 2,010. Video now delays the alarm to 450 ms. |
| Moving on a remote link's loss alone | Behind its own policer a caller moved to each newly dialled relay (seed 200007): 11 of 12 seeds failed, against 5 once loss to two regions counted as the caller's own. |
| A fixed 10 s between bypasses | Callers that had swapped relays stayed so, and swapped again in step. |

The oracle was wrong a second time (seed 302563). A paused relay handles the signal to drain when it resumes, so it refuses
callers until its timeout after that.

### What remains

| Cases | Cause |
|---|---|
| 300599, other random seeds of 106164, and most of the hard set's 28 | A caller leaves its region over a link that is capped near its audio. That shows only under load, and the second move, or the draining of the queue that the first one filled, ends after the second that the oracle allows. |
| A few runs of the hard set | A relay on the route sheds audio at a later hop, or for seconds after the cap has ended, and a caller at home may not bypass it. |
| 303674 | One relay pair is delayed so that audio is late and reports are not. Copies end the loss, and then stop. The bypass comes about 2 s late. |
| 200007 | A caller away from home behind its own 0.4 Mbit/s policer, whose links each take the others' traffic for random loss. |
