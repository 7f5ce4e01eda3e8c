# K693: a delayed hang-up counted an outage that never was

`HangUpModelTest` draws closes, reopenings, restarts and outages of both callers, and compares the peer's final counts with the time for which both were in the call. It failed on 14 of 200 seeds (simulated), with
gaps of up to 8.5 s in calls that had none.

A closing report that had waited for the end of an outage made its instance the peer's current one. The peer then estimated the loss before that first contact up to the report's arrival, although the instance
had closed before the peer started, or a successor had been heard since.

| Option | Result |
|---|---|
| End that estimate at the close | Not built. An old instance would still displace its successor, and count as a restart. |
| Send no report with a late close | The first version of [K691](K691-hang-up-after-a-long-outage.md) did so after 10 s. A TURN client's session then never learns of the close. |
| **Ignore a closing report of another instance than the current one, if it is over 400 ms old or a newer instance was heard** | 0 of 600 seeds fail. |

The relay publishes the same close at the rendezvous relays, and that copy is ordered against the other instances. A silent peer asks for it at least every 4 s, which is the cost.
The session of a TURN client does not ask, so it keeps `peer_silent` after the late close of an instance that it never heard.
