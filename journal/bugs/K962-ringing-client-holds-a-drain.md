# K962: a ringing TURN client held a drain until its timeout, and was recorded as lost

**Found by** a model-run test of TURN, as a lead.

**Cause.** Only a client with a connected pair was handed to its standby.

**Fix.** A stopping relay offers a client that has sent nothing to its standby, which serves it if it has an allocation of it. The session ends as `moved`.

**Tests.** `TurnRingingTest.DrainLeavesTheClientToItsStandby` and `.ClientDoesNotProlongADrain`, which failed without the fix.

**Cost.** Not measured. By the code, it is one offer to the standby for each ringing client of a stopping relay, and a further session in its record.

**What remains.** A client with one allocation stays until the timeout. An SDK peer that has never heard the client keeps sending to the stopping relay, which also prolongs the drain.
