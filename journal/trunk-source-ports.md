# Source ports of a trunk (K270)

**Problem.** Both ends of a trunk used their listening ports, so all its lanes hashed to one ECMP member. If that lost 45%, they stayed on it.

| Option | Result |
|---|---|
| Each end sends from another port, and still receives on its listening port | Not built. The peer could no longer follow a changed port, and no reply would validate the new one. |
| Redial from another port at once | Not built. Under loss that all ports share, each new session would discard its estimates of loss. |
| **Hellos from up to three other ports, each with a `PathValidator`, and a move after 16 replies without loss** | Chosen. A blocked or lossy port costs a few hellos per backoff. |

Simulated on 3 seeds, from 9 s after the fault: video1 on time rose from 92.6 to 100%, and bytes per payload byte fell from 2.58 to 1.15.
In one run on real processes, 100 ms apart, the worst video layer had 99% and all audio 100%.

Limits: loss under 25% starts no trial, the lanes of a trunk move independently, and a redial after an outage returns to the listening port.
`TrunkAddressPolicy` still chooses the IP family by its own rules, because hellos do not show a family's capacity.
