# A TURN server in the relay

A browser could reach the mesh only through a gateway on its own machine, so no existing calling app could use it. Every WebRTC stack speaks TURN.
A throwaway server in front of two gateways had shown that Chromium works through the mesh. The failover and the congestion have
[entries](turn-failover.md) of [their own](turn-congestion.md).

## Who plays the caller

| Option | Result |
|---|---|
| A whole `Client` in the relay, joined to its session by datagrams in memory | Not built. Each packet would pass two more link ciphers, acknowledgements and rate controllers at each end, and the client's search for other relays makes no sense there. |
| A TURN session beside `CallerSession`, straight on the forwarder | Not built. It would copy the policer, ranks, records, revocation and rate changes. |
| **`ProxyCaller`, a local `CallerLink`** | Chosen. The session sees an ordinary caller, and the receiving half is the SDK's `FlowReceiver`, `PeerTracker` and `StatusMonitor`. The event stream, which was written later, covered TURN without a change. |

Its price is an idle `Link` inside each local link, and a layer, `turn/`, that includes both `relay/` and `client/`. An interface in place of `CallerLink`'s base class would remove the first.

The relay needs the end-to-end key for this, so that is sealed into the username. Calls between two TURN clients could skip the seal. AES-GCM of both layers is 3% of the profile, so they do not.

## Ports and workers

A port of its own would have needed a new field in the ledger's contacts, in `init`, in firewalls and in the emulator. STUN starts with 0 to 3, ChannelData with 0x40 to 0x7f and the wire
protocol with 0x30 to 0x34, so they share the port. That rules out the wire versions 4 to 7 there.

ChannelData names no call, so the kernel hashes it to any worker, which hands it to the call's. A first draft let each worker learn the owner from the requests that it saw. A client that reuses its
socket for another call could then have had two allocations on two workers, and got both calls' packets. One shared directory, with a cache of one second, decides instead.

## Addresses

Carrying the sender's and receiver's allocation in each packet would give exact TURN semantics. But an SDK peer has no address, both of a participant's relays would send ICE checks as two instances at once,
and the failover needs to choose the addresses anyway. So the packets name only the participant, and `IcePairSelector` picks the pair at the egress: by transaction ID for responses, by username for checks, and by use for media.

## CPU

The goal was 2 times coturn's calls per core. coturn receives and sends each packet at both relays. Here the trunk packs them, and the egress sends each frame as one GSO message.

On four shared cores of a busy machine, 80 calls gave 159, 182 and 216 calls per core, against 112 to 114 for coturn: 1.6 times. coturn's runs were invalid, because the emulator fell behind, and neither was near a full core.
With 200 calls each relay got only 0.3 to 0.4 cores, and shed nearly all video for it. That showed nothing.

In a profile at 100 calls, system calls took 42%. No function of ours had over 2.1%: the first packet of a frame follows seven dependent pointers, from the allocation to the policer. The caller's state is now prefetched, whose gain by itself
was not measured.

Valid runs became possible on eight cores of their own, beside a busy rest of the machine. Each figure is one run of 6 s.

| Variant | Calls | Calls per core |
|---|---|---|
| coturn | 120; 150 | 87; 83 |
| As above | 220; 255 | 167, 167; 163 |
| Prefetching for a whole receive batch and at the egress, and payload buffers shared by a worker's callers | 220; 240 | 165, 166; 172 |
| That, later, alternating with the next row | 220 | 165, 174 |
| A copy in place of the end-to-end cipher, as a bound | 220 | 175, 173 |

I expected 15% from the first, since the flat profile looked like cache misses. It gained nothing, and is `experiments/turn_prefetching.patch`. The second is worth about 3%, and would give up the check against corruption.
Sending takes 27% of the profile, both ciphers 13% and copies 10%. A TURN client gets about 140 kernel messages a second, since each layer's short last packet ends a GSO batch and nothing can be packed.

With the later work on the trunks' headers and the packet path, three alternating valid runs gave 180, 178 and 182 at 235 calls, against 88, 88 and 95 at 150: a `turn_ratio` of **2.04**, and 1.91 in the worst pair.
The call counts were set, not searched.

## Mistakes

- The 20 ms allowance put a packet's stamp before the start of its receiver, which refused it. The first packet of a call was lost when both allocated together. The receiver now starts that much earlier.
- `(found ? *found : list.emplace_back()) = {...}` stored no channel with GCC 12 at `-O2`, although the bind succeeded. Two statements work. The cause was not isolated further.
- A list of degraded participants in the load reports, with a paged endpoint, worked. The event stream replaced it; commit 8e2af51f has it.
- A second reader found that data which waited in a TCP socket during a pause of the relay was stamped as fresh: 81 of 200 packets were up to 2 s late. It now counts from the start of the stall, and none is late.
