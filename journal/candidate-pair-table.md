# One table of paths in place of the relay selector

All figures are simulated unless marked. The link, rate and clock code changed in the same hours, so compare only within a row.

**Problem.** Failover had a rule for each of 11 faults, and separate mechanisms for source ports, IP families and TLS. A call stayed on
throttled UDP (K269) and on a lossy 5-tuple (K270), could use only one network, and took a stalled radio for a dead relay.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What validates a pair | A challenge from end to end with a pair ID; or the route that each packet already carries | The route. Copies of the ordinary report are the challenge, and `PairReceipt` the response, so media is evidence too. The access half keeps its acknowledgements and echo probes. |
| One row for each pair | Or a join of access paths and (ingress, egress) rows | The join. Wi-Fi's traffic then validates the mesh half of the cellular pair, whose radio can sleep. |
| What a receipt counts | Cumulative counters; or a mask of the newest 32 audio packets | The mask. Counters need a reset protocol when the receiver forgets a pair. Counters were not built. |
| The egress drops duplicates, which hides the slower pair | Deliver both; or deliver the second one's header | The header, about 6 bytes. Both would double the audio on narrow downlinks. |
| A duplicate to a second egress | A second uplink packet, which the ingress polices; or a flag | The flag `has_duplicate`: the ingress makes the copy. |
| Who chooses among the links of one relay | The relay, from its own timeouts; or the caller | The caller, by `PathRole` in its heartbeat. The heartbeat's uptime orders the roles, so no path ID is needed. |
| A throttle passes a burst | A hold time of 16 minutes, as before; or a longer trial | A trial lasts twice as long as the carrier last survived. |

## Steps

Failing runs of the 68 failover scenarios and 9 expected failures, on seeds 1 to 3. cb43185 has 21, of which 20 are expected failures. Each row
holds several changes, which were not measured alone.

| Step | Failing of 231 |
|---|---|
| First version | 51 |
| A relay to which both callers are attached counts as likely valid; a header alone does not validate a late pair | 45 |
| Duplicates of a report count as evidence; the sent mask covers a round trip of 1 s | 45, other ones |
| No probes once a replacement carries audio; a trial fails at its first invalid receipt; draining standbys are left | 31 |

After that, with six more scenarios of congestion, on seeds 1 to 4. The old selector on the same links and clocks had 31, 26 of them expected failures.

| Step | Failing of about 335 |
|---|---|
| No media on a congested remote link while a trunk sheds; no recovery of mere loss under congestion | 55 |
| One outage no longer counts as lasting loss; without a route, the original takes the likely pair | 41 |
| Receipts of a silent audio pair expire in 250 ms; a new primary of the peer is followed only from its former one | 35, 13 of them expected failures |

## Wrong guesses

- **That independent selection makes swaps harmless.** It does only if a sender does not follow the peer's new primary while its own pair works. A stale flag made both follow, back onto the cut trunk.
- **That all evidence arrives.** The receiver decodes only the first copy of a report, so for half an hour no probe counted, and most scenarios passed anyway on speculative audio. Drains showed it.
- **That a timeout is a failure.** A report lists five receipts, so working pairs timed out and got backoffs. Drains then chose another region.
- **That counting outages as loss is harmless.** After 500 ms without a link, the caller believed in congestion for 1.5 s, and a gap of 2.3 s followed.
  Each sample now counts at most two more losses than deliveries. So a firewall that drops in one burst a second is not seen here.
- **That a valid pair may always replace a lossy one.** After a short cut of a nearly full link, callers moved onto their own links across it, where nothing sheds:
  48 of 48 seeds stayed overloaded. With no media on congested remote links 12 did, and at most 3 once a route without receipts is replaced only by another trunk.
- **That a faster standby is evidence.** Behind the caller's own queue, round trips differ by over 100 ms by chance. Trials there cut the audio of a 65 kbit/s link to 50%; its test needs 65%.
- **That a stall is a long silence.** Recorded links mostly stall for 100 to 200 ms. Remembering only those over 200 ms left 3.9 moves per flow.
- **That replays are evidence.** Late ones made a new primary look lossy, and 4 of 120 callers left their region after a crash.

- **That duplicates may end with the scope.** They end the silence, and with it the scope, a round trip before their receipt. They now wait for it.
  That alone raised the lasting overloads after a short cut (5 of 48), until a returned route with receipts stopped the recovery (0 of 48).
- **That a relay may shed a link that the caller still offers.** The peer stayed on it, and `churn_behind_bottleneck` had gaps of up to 2 s. Withdrawn, they are 0.5 to 0.65 s.
- **That a congested mesh can do without replays, or without waking background standbys.** Either change failed `shed_video...` on 17 of 24 seeds, against 2.
- **That the ingress always makes the requested duplicate.** It does not while its route sheds. The bypass of a narrow trunk now prefers the peer's primary,
  and duplicates at once: 5 of 10 seeds failed before, and none after.
- **That one trial at a time is enough.** The trial of a dead egress kept a caller on a full remote link for 1.5 s. An impaired remote link now preempts it:
  `distant_standby_disproves...` failed about 3 of 10 seeds before, and none after.
- **That the assigned relay is always the better one.** A local call left a pair of 28 ms for one of 170 ms behind a full link. It now stays.

## Results

These precede the last fixes above, and the new access controller.

| Measure | Before | With the table |
|---|---|---|
| Lines and constants, without `PeerTracker` | 3,438 and 154 | About 3,000 and 63 |
| `search-faults`, 1,000 seeds from 882000001 | cb43185: a gap, a window and a layer order | 2 windows |
| `mobile_failover`, 40 cases from 881001, bad windows | cb43185: 0.50% | 0.40% |
| `failover.toml`, `region_loss.toml`, seed 883 | | All targets met |
| `world_mobile.toml`, seed 883 | Half an hour earlier: 0.07% bad windows, 1.04 moves, a gap of 1.5 s | **0.29%**, 1.23 moves, 516 ms. The cause was not traced. |
| `real_links_outages.toml`, moves per flow | cb43185: 5.1 | 2.2 on seed 883 |
| `two_networks.toml`, seed 883 | | 0.16% bad windows; a gap of 539 ms misses its target |
| `two_real_links.toml`, seed 883 | | 1.75% bad windows; 87% of video0 decodable misses its target |
| The same with 15 calls, without the second of duplicates after a doubt | | 2.5% on real processes; with it 1.1% simulated |
| K269 and the caller's K270, real processes | 48 to 89% of audio; almost no video | 100% of audio; 99% of video |
| `experiments/two_interfaces.py`, real veth interfaces | | 700 of 700 packets each way, longest gap 109 ms |

## What remained

[A later entry](silent-links.md) traces the regressions, and has newer figures.

- The goal of half the lines is missed. `RecoveryMonitor` and `PathDialler` still infer much from `RelayNotice`'s Booleans, and the numeric `RouteState` was not built.
- Of nine expected failures, `black_holes_behind_access_queues`, `loss_with_overlapping_faults` and `region_crash_with_a_narrow_link...` passed 5 of 5 seeds,
  `gap_with_overlapping_faults` and `cut_just_after_shed_audio` 4 of 5, and the other four none. No budget shows that those four are impossible.
- Several regression scenarios fail on 1 to 3 of 10 other seeds, more than with the old selector: those with a policer or a full link.
- Video follows a selection onto a remote relay at full rate. That lengthens the gaps of `cut_onto_policed_detour`.
- A caller no longer returns to an IP family only because the present one limits its video.
