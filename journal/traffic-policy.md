# Traffic policy

**Problem.** The only drain was `SIGTERM` on each relay. It could not be undone, and nothing could steer a link or a region.

## Decisions

Only the chosen column was built. The others were rejected on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Exclusion or cost | A finite cost of 250 ms for a drained link or for transit | An exclusion needs a second search when it leaves no path, and still takes a detour that is late. The 500 ms of a draining relay exceed the lateness cost of a 320 ms detour; 250 do not. |
| How flows leave | As any improvement: a fraction at a time, with duplicate audio on trial | An evacuation moves all slots at once, which is the herd of a cable cut. |
| A drained relay | Advertises a drain, and still accepts callers | Refusing them, as after `SIGTERM`, removes the last path of a caller that reaches nothing else. |
| Distribution | The whole policy in the reply to a load report with another hash | Each relay could flood only its own part, which would survive a restart without control nodes. That adds a field to every link of every advert. |
| Stale leaders | The reply waits for a confirmation of the leader, so it comes one report later | A revision number goes backwards when a backup is restored. |
| Prices | Scaled so that the highest is 25 ms | A fixed rate of exchange lets a large number buy any delay. One extreme price now flattens all others. |

## Measured

On virtual time, with one relay in each of four regions, unless it says otherwise.

| Case | Result |
|---|---|
| One video call, each kind of rule, and all of them together | No packet lost |
| 40 video calls leave a link for two detours that each hold a quarter of them | No audio lost; 96% of the video of 23 s arrives. I had expected 99%, but a detour's capacity is unknown until it overflows. |
| Real processes: a gateway's call through a link's drain, its relay's drain and the return | No packet lost |
| Real processes: a price moves a call to a detour that is 2 ms longer, and a transit rule moves it back | No packet lost |
| Real processes on a busy host: from the command's return until all five relays had confirmed a rule | 1.4 s, one run |

Not measured: a drain at the size of `herding.toml`. Scenarios have no event for it.
