# Failover: who holds the state, and what to do on long paths

All figures here are simulated unless marked.

## The receiver's relays travel in the packet

Problem: both callers' relays can die at once with no control node up, and a transit relay that finds the egress dead
must know where else the receiver is.

| Option | Verdict |
|---|---|
| The ingress keeps the receiver's relay list, sent in a control message | Not built. Each standby needs a current copy, and a list that changes races with the packets. |
| The sender writes the list into every packet | Chosen. It costs 6 bytes on the uplink and 2 to 4 on trunks, and no relay has state to lose. |

First result, with no tuning: failover.toml 99.999% of audio, longest gap 213 ms; region_loss.toml 99.99%, 203 ms.

## A standby's audio also goes to the receiver's standby

Problem: in world.toml, calls whose two callers shared the frozen relay had gaps of 417 to 431 ms and lost 6 to 8
packets. The sender's standby still aimed at the dead egress, tried a detour through an idle trunk, and waited 80 ms at
each step.

1. Audio that arrives from a standby session also goes to the receiver's first standby. The gap fell to 150 to 195 ms.
2. That left a second hole 250 to 370 ms after the fault (7 packets in one call, 3 to 4 in region_loss.toml). Once the
   standby was promoted, rule 1 stopped, but the peer's new relay list had not arrived, because it was itself aimed at a
   dead relay. Copies now go to all alternates for 650 ms after the local trunk to the egress fails. region_loss.toml
   went from 99.985% to 100%.

Wrong guess: that suspicion was slow on idle trunks. The routes in the report showed chains of detours instead.

## Paths too long to fail over

Problem: world.toml had 0.25% bad windows against a goal of 0.1%. Nearly all were flows with one hop of about 150 ms that
lost 13 or 14 packets in a row. The packets in flight when the far relay dies are sent again after the round trip plus
80 ms, which is 380 ms of a 400 ms budget. No timer can fix that.

| Option | Bad windows, seeds 1, 2, 3 | Trunk bytes per payload byte |
|---|---|---|
| Failover only (`protect_long_paths = false`) | 0.243%, 0.243%, 0.244% | 1.27 |
| A second route through the receiver's standby | 0%, 0.055%, 0.011% | 1.39 |
| The same, a disjoint route when the first already crosses the standby, and step 2 above | 0%, 0%, 0% (also seeds 4 and 7 to 10) | 1.38 |
| Delivery by the standby itself | Not built: it doubles the audio on the access link and the standby's kernel messages. | |

The second route is used only when the packet's own time left, plus 60 ms of tolerated loss, is less than twice the
longest hop plus 100 ms, and never when a link on either route sheds. It costs 9% more trunk bytes on world.toml, where
half the calls are international, and nothing on short paths. Missed audio comes first, so it is on.

What remains: when the sender's own relay dies on such a path, 2 to 4 packets are too old after the 130 ms that the
caller needs to notice. Fixing that needs the uplink's audio twice, which a phone's link should not pay for.

## One hello was not enough for a distant standby

The standby in another region dials slowly, so that a burst of calls cannot congest the link between regions. With the
1.5 s timeout of other connections it got one hello. At 5% access loss some callers then had a far region as their
standby, and the loss of their own region left a 1,159 ms gap. With a 7.5 s timeout the gap is 534 ms.
