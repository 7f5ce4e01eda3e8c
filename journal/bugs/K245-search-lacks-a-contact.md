# K245: a searching caller waited up to 10 s for a relay's contact

Found by a model-run fault search (seed 130001728 of `--unreported-clock-faults`). Calls started on very distant relays while their own region's were down. After one of those
returned, they stayed silent for seconds, on 19 of 32 seeds. On ec7ab6e that scenario passes, for a reason that was not traced.

## Cause

A caller can dial only relays whose contacts it has, and asked for them every 10 s, even when it knew that its peer had moved to a relay that it lacked.

## Fix

A search asks at once for a new primary of the peer, which left 6 of 32. While its own primary is too slow for the deadline, it asks every 3 s, which left none (simulated).

## Test

`search_learns_of_a_returned_relay.toml` fails without the fix.

## Cost

One more list every 3 s for a searching caller on an impaired relay.
