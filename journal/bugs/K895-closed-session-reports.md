# K895: a replaced session of a lane lifts its region pair's limit

**Found by** a model-run trace of simulated audio overloads.

**How it showed.** The offered audio that the controller summed fell by half for a moment. It restored all calls, and the old calls lost audio until a new deficit was established.

**Cause.** A replaced session lingers to repair what was under way. It kept reporting under the lane's ID, and its dwindling load overwrote that of its successor. Any key rotation, lane move or redial on a congested trunk did this.
In those traces the sessions were replaced because lanes whose audio was all shed took overflow for a lossy source port.

**Fix.** A closed session sends no reports. A paced lane tries another port only for the loss that sending less does not remove.

**Test.** `LaneSessionTest.KeyRotationDoesNotLiftTheLimitOfATrunkThatShedsAudio`, which was seen to fail without the first change. The second has no test of its own.

The test then showed a third way to lift the limit: one period's rate raised the model's capacity from 0.5 to 3.5 Mbit/s. A held capacity now rises to at most 1.25 times what was sent, and the test failed without that too.

**Cost.** None measured.
