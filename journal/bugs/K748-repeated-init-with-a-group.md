# K748: `init` failed at its second run if there was a relay group

**Found by** a model-run test of the runbook: `key 'id': is required`, which blocked growth and the renewal of certificates.

**Cause.** `init` collects the IDs in use from two directories, and only one of the two loops knew that a group's file has none.

**Fix.** The check is in the function that both call. It costs nothing.

**Test.** `InitTest.a_repeat_keeps_the_files_of_a_relay_group`.

**Its tester** found no fault.
