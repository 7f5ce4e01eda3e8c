# K701, open: a severe shortage of CPU sometimes keeps no call whole

`tests/independent/run.py severe_cpu_shortage` cuts the relays' CPU to a fifth of their use, and requires that 25% of the calls stay whole from 12 to 24 s.
On 7915e42e it had none, with 50% of all audio on time. No packet was late or duplicated, every bad window was reported, and all calls recovered afterwards.

My first guess was fe16a0a4, which queries the socket's backlog less often. Four further runs of each build, on real processes with 8 cores each and rotating cores, do not support that:

| Build | Whole calls, % |
|---|---|
| 7915e42e | 48.5, 47.5, 49.5, 43.5 |
| The same without fe16a0a4 | 56, 39, 73, 66 |
| 4af49909, before both | **0**, **12**, 51, 38 |

So the failure is older and intermittent. It was not traced. These runs do not replace the failed one, and the check is unchanged.
Other tests ran on four cores of one of the four core groups meanwhile.
