# K950: a caller on IPv4 learnt of no IPv6 relay for its second network

**Found by** a model-run test of two networks, with one dual-stack relay of six in each region. After that relay had stopped, the loss of Wi-Fi ended 4 of 20 calls beside a working IPv6-only network.

**Cause.** A relay list was sure to have only the family of the caller's present link.

**Fix.** It has two relays of the other family too, if the mesh has them.

**Test.** `TopologyTest.CandidatesHaveTheOtherAddressFamilyToo`, which failed without the fix.

The finder's script passes on real processes with the fix (one run).

## No standing path

A further network dialled only the primary. If it lacked that relay's family, it had no dormant path, so the loss of the other network gave a gap of about 0.5 s in place of 0.3 s.

**Fix.** Until a further network reaches the primary, it keeps a path to one relay with the family that the primary lacks. The network's own families cannot decide that, because one with an IPv6 address may reach IPv4 through NAT64.

**Cost.** That path takes one exchange in 20 s. A network with NAT64 dials one more relay when it is added.

**Test.** `Ipv6OnlyNetworkTest`. Without the fix, the loss of the first network cost 6 audio packets of the uplink and 10 of the downlink, and with it none (virtual time).
