# K950: a caller on IPv4 learnt of no IPv6 relay for its second network (in part)

**Found by** a model-run test of two networks, with one dual-stack relay of six in each region. After that relay had stopped, the loss of Wi-Fi ended 4 of 20 calls beside a working IPv6-only network.

**Cause.** A relay list was sure to have only the family of the caller's present link.

**Fix.** It has two relays of the other family too, if the mesh has them.

**Test.** `TopologyTest.CandidatesHaveTheOtherAddressFamilyToo`, which failed without the fix.

**What remains.** A network that lacks the primary's family has no dormant path, so the loss of the other costs about 0.5 s in place of 0.3 s.

The finder's script passes on real processes with the fix (one run).
