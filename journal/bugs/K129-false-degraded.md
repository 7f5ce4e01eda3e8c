# K129: false `degraded`

## How it showed

The lab's checker found one or two such calls in `world` and `world_320`, which were never analyzed. A model-run test of
the receiver later saw a late joiner on a jittery link degrade the waiting caller, in 4 of 24 calls.

## Cause

At the first contact, a caller assumes that all audio since its own set-up was lost, and excuses that if the peer has
just joined. The excuse compared the first packet's send time with the peer's start. That send time is a lower bound
from the peer's first clock sample, and can precede the start. The assumed losses were also judged before the peer's
first report had arrived.

## Fix

Assumed losses are limited to the [initial outage](K124-ringing-counts-as-loss.md), and wait up to 850 ms for the first
report. The set-up of a peer's first instance has no lower bound.

## Test

`LateJoinStatusTest.PeerWhoseFirstPacketsAreOldDoesNotDegradeTheWaitingCaller` fails without the fix.

The calls in `world` (seed 8101) did not repeat in the simulator, with or without the fix. `world_320` and the 711 calls under
severe faults were not run again, so they may have further causes. One call in a simulated `world_mobile` (seed 6121) was
the checker's mistake: it had lost 11 packets in its last, incomplete window, which the checker did not judge. It now
accepts a flow's last 5 s as a justification too (`ReportTest.LossAfterTheLastCompleteWindowJustifiesADegradedStatus`).

## Cost

None. The monitor still errs toward `degraded` by design, from 1.8% of loss; see [call status](../call-status.md).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
