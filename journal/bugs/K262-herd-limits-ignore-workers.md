# K262: with 32 workers, a herd takes one detour

All figures are simulated.

**How it showed.** 150 audio calls lose their link, and each of three detours holds half of them. One worker gave no bad
window. 32 workers gave 31 to 57% on four seeds, and one detour dropped half of its bytes.

**Cause.** Each worker has its own `PathSelector`, which took the region's rate to be its own times the relay count. That rate
decides how widely an evacuation spreads, and how much may move for a queue or for a gain. The probe limits for full links
also applied per worker.

| Option | Result |
|---|---|
| Multiply by the worker count | No bad window. Not chosen: a region with one call would count as 32, and spread onto untested paths. |
| Sum the rates that the workers publish (`IngressRates`) | Chosen. No bad window on the four seeds, and 0 to 10% dropped in the worst second. |

The workers that have flows now also share the refill rates of the two probe buckets.

**Test.** `Herd.SpreadsOverTheDetoursWithAnyWorkerCount`, with 1, 32 and 64 workers.
