# K891: a call on a narrow link starts just before its region crashes (open)

Found by a model-run simulation of `world_mobile`, whose seed 11 had a gap of 1.5 s. All figures are simulated.

**How it shows.** `new_narrow_calls_lose_their_region` has a gap over 1 s on 5 of 10 seeds, of up to 2.8 s.

**Cause.** A trace of the uplinks of 210 kbit/s by destination shows three steps.

1. The link is not yet known to be narrow. For 0.2 to 0.6 s the caller sends 280 to 430 kbit/s, mostly audio and its repair to two relays. Hellos are a fifth of that or less.
2. The link to the new relay starts behind that queue, and then sends up to 250 kbit/s by itself for over a second, so the queue stands.
3. Its first clock samples wait in that queue, so audio that is in time cannot be proven to be.

**What failed.** A reduced scope of recovery for such a call left 4 of 18 seeds failing, against 5. Not tried: a new link that takes the network's earlier round trip for its base, and so sees the queue.

**Test.** That scenario is expected to fail.
