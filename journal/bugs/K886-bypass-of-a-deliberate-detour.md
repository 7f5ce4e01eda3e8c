# K886: callers bypassed a detour over the link that it relieved

Found by `OperationSearch` on a new seed, minutes after [K883's fix](K883-calls-stay-on-a-slow-route.md), which caused it. All figures are simulated.

**How it showed.** Beside a full link with a detour of 180 ms, 4.7% of the windows were bad and video0 fell from 78 to 52%.

**Cause.** The mesh offloaded flows to the detour. Their callers took the longer delay for a growing queue, and bypassed it on their own links, which cross the full link outside its controller.

**Fix.** The relay's notice says whether the route crosses at most one link between regions. While a trunk is congested, a caller bypasses only such a route. With a relay of 0.3.0 it bypasses none then.
A bypass that is no faster fails at its first receipt.

**Test.** `offloaded_calls_do_not_bypass_their_slow_detour` fails without the fix. The original has no bad window on 12 seeds, and 78% of video0.

**Cost.** One optional field in `RelayNotice`.
