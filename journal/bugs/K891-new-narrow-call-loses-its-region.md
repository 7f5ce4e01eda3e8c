# K891: a call on a narrow link starts just before its region crashes (open)

Found by a model-run simulation of `world_mobile`, whose seed 11 had a gap of 1.5 s. All figures are simulated.

**How it shows.** `new_narrow_calls_lose_their_region` has a gap over 1 s on 5 of 10 seeds, of up to 2.8 s.

**Cause.** A trace of the uplinks of 210 kbit/s by destination shows three steps.

1. The link is not yet known to be narrow. For 0.2 to 0.6 s the caller sends 280 to 430 kbit/s, mostly audio and its repair to two relays. Hellos are a fifth of that or less.
2. The link to the new relay starts behind that queue, and then sends up to 250 kbit/s by itself for over a second, so the queue stands.
3. Its first clock samples wait in that queue, so audio that is in time cannot be proven to be.

**What failed.** A reduced scope of recovery for such a call left 4 of 18 seeds failing, against 5. Not tried: a new link that takes the network's earlier round trip for its base, and so sees the queue.

A second attempt found that the replay and the hellos make most of the first queue. But before a link is measured, whatever spares a narrow link costs a wide one.

| Until a new call's link has proven wide, 64 seeds | Seeds with a gap over 1 s | The same on wide links with 15% of loss, where only a search finds a path |
|---|---|---|
| As it is | 27 | 18 |
| [Only two fast hellos to each standby](../../experiments/slow_hellos_of_new_calls.patch) | 18 | 15 |
| And no replay before the peer is heard | 9 | 25 |

Without any replay in the first 1.2 s, and with a reduced scope, 2 of 48 seeds failed against 19. Each of those two cost calls on wide links 3 to 4 points of their audio in such a search.
The first change showed no cost. It was not kept, because it changes the dials of every call and was not run against the regression scenarios.

**Test.** That scenario is expected to fail.
