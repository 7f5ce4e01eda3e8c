# Moving an unmodified Chromium to its standby

With coturn, the crash of a caller's TURN server cost 4.0 s, 4.1 s and the whole call in three runs. The goal was under 1 s in 20 of 20. All figures are from real processes, with Chromium 156 on two interfaces.

libwebrtc's `BasicIceController` explains the 4 s. While its selected pair receives, it stops checking every pair of lower priority on that network, and a pair counts as receiving for 2.5 s.
The controlled side follows media to a nominated pair. The controlling side changes at once only to a higher priority. The first TURN server has the highest, and the API lists the primary first.

| Option | Result |
|---|---|
| The standby just delivers when the primary is dead | The downlink resumes after 0.35 s, and the uplink after 2.6 s on the controlled side or 3.7 s on the controlling one. |
| List the standby first | Not built. Clients that use one server would all use the standby. |
| Keep the standby's pair unanswered, and revive it with media | Not built. The next check comes after up to 480 ms, or twice that, which fits the prototype's 280 to 760 ms in 18 of 20. |
| Hold the response to the standby's check until the failure | Not built. It delivers a packet many seconds late. |
| One relayed address for both relays, and a delayed Allocate on the primary | Not built. It depends on the order in which candidates arrive, and delays every call. |
| **Select a pair of low priority, and offer a new one at the failure** | Chosen: 353 to 751 ms in 20 of 20, with a median of 498. |

The serving relay answers only the pair with the peer's TCP candidate. The addresses are names, so the media still takes UDP. The standby shows a stored check of the peer from a new port, which
Chromium takes for a peer-reflexive candidate and checks within 250 ms. About 270 ms of the gap are the detection of the failure.

Each of these gave 2.2 to 3.7 s in some runs before it was fixed:

| Fault | Runs affected | Fix |
|---|---|---|
| The stored check came from the peer's costlier interface, or lacked USE-CANDIDATE, so Chromium ranked the new pair lower | 3 of 4 | Send on only the checks of the allocation in use, and keep a nominating one |
| Chromium had pruned the standby's pairs before their first check, so the standby knew none | 2 of 7 | The standby uses the permissions, and offers on every network |
| The client checked the offer on its costlier network first, and the change to the other forgot the new port | 15 of 31, with the next | Keep the port |
| A check of the client met the failure before the standby's timer did, so that served without an offer | 1 of 20 | Take over on that path too |
Reading Chromium's log (`--vmodule=*/p2p/*=1`) found the third in minutes; the others were inferred from the selected pairs in its statistics.

If the TCP candidate arrives after the first response, the relay starves the first pair. A first version kept delivering media on it, so it stayed receiving until it became unwritable after 5 s, and 9 audio packets were lost. With the media moved at once, Chromium follows
in 2.4 to 3.5 s without a gap.

A cut trunk must move nobody, because Firefox cannot follow. So a standby passes packets on to its sibling, and takes over only when its own probes of that relay fail.
Firefox needs the page's ICE restart: 2.5 s in one run, of which 1.5 s is the page's timeout.

All this rests on behaviour of libwebrtc that no standard promises. If that changes, the first row remains. Safari and native libwebrtc were not tested.
