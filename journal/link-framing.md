# Framing, acknowledgements and storage of a link

## The problem

A kernel message costs about 7 µs and the protocol about 1 µs, so the format has to keep datagrams equal in size and
acknowledgements out of messages of their own. Wire bytes must stay under 1.15 per payload byte, of which the media
headers take 0.056.

## Choices

Only splitting was built both ways (see `link-repair.md`); the other alternatives were rejected on paper.

| Question | Choice | Alternative |
|---|---|---|
| Equal sizes | Messages form a stream that is cut at the MTU, which also gives fragmentation. | Padding to a fixed size wastes about 16% (computed). |
| Numbers | One per transmission for loss detection and the nonce, and one per message for duplicate removal. | A single number makes the round trip of a retransmission ambiguous, and cannot name a copy. |
| Acknowledgement range | What the last 8 acknowledgements reported, and at least 4 ranges. | Ending a range when its acknowledgement is acknowledged, as QUIC does, repeats a whole round trip of gaps: about 230 bytes per millisecond at 100 calls and 15% loss (computed). |
| Parity's range | A symbol number of its own, so that only urgent datagrams are covered. | A mask over packet numbers would cover about 3 urgent datagrams per block on a busy trunk (computed). |
| Storage | A buffer per message from a per-thread pool, freed on acknowledgement. | A ring per link holds everything behind one lost message, and keeps its peak size on 10,000 idle links. |
| Starting MTU | 1,500, falling on evidence. | Starting at 1,200 would split every full video packet until a probe returns. |

## Results

- Simulated, clean: 1.109 wire bytes per payload byte on trunks and 1.124 on access links. A three-layer call's access
  link sends 212 datagrams a second in 80 batches. An audio call sends no acknowledgement of its own.
- Real, on a busy machine: 0.92 to 0.95 µs per message for both ends of a trunk, against a goal of about 0.4 µs per
  packet. In a profile of the whole benchmark, ciphers took 25% and copying into the store and the network 19%.
- A new link takes 6.0 KB, so a caller's three take 18 KB before buffers.
