# K755: `status` said "No problems." beside a cut link, a full region or an expiring certificate

**Found by** model-run tests of the views and of the runbook.

| Symptom | Cause | Fix |
|---|---|---|
| A cut link with a detour | Only usable links were examined | A link that has worked and is down is a problem, unless the policy drains it, or a split or dead relays explain it |
| A full region with a capacity of 20,000 | The views showed the ceiling `capacity_callers`, and admission used the CPU's capacity | The views and the metric show the lower one, in callers like the relay's present ones. `spare_callers` comes from the function that placement uses, and a region without two is a problem |
| A certificate of TURN with two days left | It was not in the relay's inventory | It is reported, also after a reload, with a metric for the existing alert. The limit is 10 days: the first version's 30 fired before a public certificate's normal renewal, and kept two cases with 30-day certificates from starting. `/readyz` ignores it |

**Tests.** `MeshProblemTest`.

**Cost.** `status` exits with 1 in more states, so a procedure that waits for it also waits for a cut or full link. An idle relay's capacity is in audio callers, so it falls with its first video call.

**Its tester** found no false problem around cuts, drains and restarts, and tried neither full regions nor certificates.
