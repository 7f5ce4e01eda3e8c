# K843: with 7 or 8 networks, the relay kept evicting a call's links

**Found by** a model-run test of the clients, on real processes. Each of 7 metered networks sent up to 43 datagrams in 40 s, against 6 with 5 networks.

**Cause.** A session had at most 6 links, but each of the SDK's 8 networks keeps one to the primary. Each redial evicted the next.

**Fix.** A session has up to 16, which covers UDP and TLS on each network.

**Cost.** A participant can hold that many more links at a relay.

**Test.** `DormantNetworkTest.SevenNetworksKeepTheirLinks`.
