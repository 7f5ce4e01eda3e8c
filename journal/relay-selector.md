# One relay selector in place of the caller's recovery rules

All figures are simulated unless marked.

**Problem.** Three classes each decided to copy, search or move, with no common budget. They took a queue on the caller's own link, or an
overloaded relay, for a failure, and answered with more traffic. `world_mobile.toml` had 10.3% bad audio windows.

| Option | Verdict |
|---|---|
| Keep the rules, and add a congestion guard to each | Prototyped in `experiments/`. It cured the measured cases, but left no bound on the total. |
| A weighted sum of delay and loss | Not built. A black hole has perfect delay and loss. |
| An ordered set of faults, which a standby shares until it disproves them | **Chosen.** A move needs evidence in favour of the new relay, so a fault that all relays share moves nobody. |

## Steps

Bad audio windows in `world_mobile.toml`, together with the [new controller](access-rate-control.md):

| Version | Bad windows |
|---|---|
| Before | 10.3% |
| First selector and controller | 0.9 to 1.6%, with gaps of 10 s |
| Audio-only calls measure their link at the start; a narrow link copies to one standby | 0.37 to 0.65% |
| With the changes below | 0.26 to 0.43% |
| With the new packet path and trunk controller, on seeds 5001 to 5008 | 0.17 to 0.33% |


On narrow links, in smaller scenarios:

| Change | Own gain |
|---|---|
| Measuring the link first, and one standby | Audio on time after a region's death 49% to 96–98.5% |
| That standby is a near one outside the region | Bad windows 100% to 12% when the region dies, but 0% to 3% when one relay dies |
| The copy starts after 78 ms of silence | 11.7% to 8.3%, and 3.3% to 1.1% |
| Audio with under 25 ms of slack is not replayed | 18% to 12% |

## What failed

- Charging dials three times as much while no relay answers, to protect narrow links, broke promise 3 in the fault search.
- Early detection does harm on a link that does not hold the audio twice: false alarms cost more than they save. It is off there.
- The first selector broke a promise in 10 of 5,120 random fault scenarios, against 3 for the old rules. The final one breaks 3, and 1 of 5,120 new seeds.
- Callers above their admitted rate took the policer's drops for a lossy route, and on real processes moved to the peer's region, where their
  excess crossed a capped link. The relay now tells a caller that it polices its audio.

