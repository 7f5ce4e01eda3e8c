# A stalled worker must not take down the calls of the others

## The problem

One suspect lane made its trunk unusable, and routing messages used only lane 0. On the relay with the stalled worker nothing noticed
at all, since that worker is the one that reports its lanes: the others went on handing it their packets.

## Design

`LaneSet` divides a trunk's traffic into slots. Slot i uses lane i while that is healthy.

- **"Usable while any lane is" is wrong as it stands.** After a cut, an idle lane looks healthy until it is tried, which by reasoning adds a round trip and
  80 ms to each failover. So a slot moves only to a lane that has delivered a datagram sent since the failure. Until then the trunk is
  unusable and detours start as before. A failure probes the other lanes.
- **A spare lane** is open while a trunk carries audio. Dialling one at the failure takes no longer than a probe, but a stall of the own worker could not use it at once.
- **Own stalls** show in the time of the next poll, which each worker publishes. Two consecutive checks must agree, because all workers are late once after a pause of the process.
- **Lane IDs.** Letting each end choose any worker for a lane needs the coordinator to arbitrate simultaneous dials and replaced sessions across workers. It was not built. Each end still
  maps the ID to its worker, but any set of IDs can be in use. A hello's steering byte now selects that worker directly: with the bare index it passed a third worker, which could be the stalled one.

`StalledWorkerTest` stalls each of four workers for 10 s, on two relays without a detour, with one lane and with four. No other call loses more than 400 ms of audio (virtual time).

## Left

[worker-placement.md](worker-placement.md) ends the first and the last of these.

- A trunk needs two workers at both ends for this, and a new trunk still starts with lane 0.
- What is unacknowledged on the failed lane is replayed over detours, not over its successor.
- Callers and lanes are placed by hash. `assign_slots` is where a choice by load belongs.
