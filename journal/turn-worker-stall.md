# TURN clients during the stall of one worker

A model-run test had left the lead that a TURN client's uplink was lost while a worker was stalled. On real processes, eight calls sent numbered audio over UDP and TCP while one of their relay's two workers was stopped with `ptrace`.

| Stall | Lost |
|---|---|
| 0.1, 0.2 and 0.3 s | Nothing |
| 1 and 3 s | The packets that had missed their deadline at its end, of each client whose session or socket was on that worker. In a stall of 3 s, a client with both there also lost the last 0.36 s of its uplink, which was not traced. |
| 1 and 3 s, other clients | Up to 0.12 s of the downlink |

The kernel steers a TURN client's datagrams by their addresses, so the worker that reads them need not have the session. A stall then stops the uplink alone, which explains the lead. Nothing was changed.
