# K946: a live call behind a partition was released if its standby had listed it last

**Found by** a model-run test of [K807's fix](K807-live-call-of-an-expired-relay.md). An outage of 200 ms just before the partition made 8 of 8 connected calls get 404 at the relay's expiry.

**Cause.** The hold applied only if the cut-off relay was the last to list the call. A standby lists a call for 10 s after its last copy.

**Fix.** Every node keeps each relay's latest list of calls. A call on the cut-off relay's list is held unless another relay has begun to list it after that relay's last report, or has listed it over 11 s later.
Since followers keep the lists too, an election just after the partition no longer defeats the hold.

**What failed.** The 11 s alone held the calls that end just after a crash: 603 calls in `RelayReplacementTest`, whose bound is 300.

**Tests.** `AbsentRelayTest.LiveCallOutlastsAnExpiryAlthough*`. Both failed without the fix.

**Cost.** 8 bytes for each call and each listing, and one binary search for each listed call, on every node.

**What remains.** A standby's first copy within about 0.5 s before the partition looks like a move. Such a call is released, and restored when the partition ends.

The finder's script passes on real processes with the fix (one run).

**Its tester** saw the calls held when the leader crashed at the partition. A restart of all nodes within one idle timeout of it still releases them.

**A later tester** defeated the hold in two more ways.

- A repeated `PUT` counted as a listing by the standby. The listing now has its own time, which costs 8 bytes a call. `AbsentRelayTest.LiveCallOutlastsAnExpiryAlthoughItsAdmissionIsRepeated` failed without that, and the tester's case passes.
- A node that restarts just after the partition, and leads before the list is stored, has no list. Holding every unlisted call that was placed on the relay would keep abandoned calls for 200 minutes after a plain crash (K274).
  Storing the list at the relay's first silence would write all lists whenever the leader is cut off. The next section has the fix.

## A restarted node asks the others

A node now copies `CallObservations` from every other node: the remaining calls of each relay whose reports are overdue, recent hang-ups ([K731](K731-restored-call-hides-hang-up.md)) and degraded participants ([K709](K709-healthy-caller-stays-degraded.md)).
It does so at its start, after each load of the ledger, and once more 10 s later, for a relay that fell silent meanwhile. It passes the copies on, so a rolling restart keeps them.
Asking only when the list is due would fail after such a restart. Each page covers about 8,000 calls, which bounds the time under the lock. Nodes of 0.3.0 answer 404.

A restarted node takes a standby's old listing for a move. So for a copied list, only a listing over 11 s after the relay's last report counts as one.

**Tests.** `AbsentRelayTest.LiveCallOutlastsAnExpiryAlthoughARollingRestart*` and `.ObservationsOfSeveralPages*` failed without the copy.

**Cost.** Up to three passes over each other node's calls for a restart; their time at 1.5 million calls was not measured. A call that moves within those 11 s and is then abandoned can stay admitted for 200 minutes.

**Still open.** If all nodes restart at once, none has the list (`AbsentRelayTest.RestartOfAllNodes*`). Only a disk could keep it, and every relay's list changes all the time.
