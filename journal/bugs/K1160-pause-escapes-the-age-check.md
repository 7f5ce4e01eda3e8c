# K1160: a pause just after a change's age check let it run at any age

**Found by** a model's reading of [K800's fix](K800-late-forwarded-requests.md). On real nodes that slept for 4 s after reading `TCP_INFO`, a follower and the leader both executed a `DELETE` that should have got 503.

**Cause.** The age was a duration, checked once. The forwarder's wait and its deadline each began at a later clock reading, and the leader checked nothing under its lock.

**Fix.** A request has the absolute time at which the kernel received it, and a change has one deadline, 3 s later. A follower sends a group with the earliest deadline of its changes, and the leader checks it under the lock under which it decides.

**Test.** `PausedChangeTest`, which failed without the fix.

**Cost.** A change that needs over 3 s to reach the leader gets 503, where up to 11 s were allowed. A follower of 0.3.0 sends no deadline, so its 3 s start at the leader.
