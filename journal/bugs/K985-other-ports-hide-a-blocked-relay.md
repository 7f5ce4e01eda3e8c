# K985: trunks from other source ports hid a relay whose listening port was blocked

A regression of [K1082's fix](K1082-dead-ecmp-member-keeps-a-trunk-down.md). **Found by** a rerun of the case of K130, on real processes.

**How it showed.** With all datagrams from and to one relay's UDP port dropped, `links --relays` showed its trunks as up, and `status` said "No problems." Callers cannot reach such a relay over UDP.

**Cause.** After 3 s the relay dialled from other ports, which the filter passed.

**Fix.** A relay that has lost all of several neighbours dials only from its listening port. A faulty ECMP member takes single trunks, and the other end still tries its ports.

**Test.** `BlockedPortTest` fails without the fix. The original case passes again.

**Cost.** If both ends of a dead member have lost all their other neighbours too, their trunk stays down, as on 0.3.0. In a mesh of two relays, a blocked port stays hidden.

**Its tester** saw `status` name the relay in 7 of 7 runs. After an earlier dead ECMP member, it missed the block in 4 of 10: a lane that has stayed on its other port survives, so the relay is not isolated and redials the rest from other ports.
`BlockedPortStatusTest` is the expected failure. Counting only lanes on the listening port was not tried; it would keep more trunks down, and the surviving one would still be up.
