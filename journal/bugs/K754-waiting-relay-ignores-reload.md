# K754: a relay that waited for its ID ignored `SIGHUP`

**Found by** model-run tests of the runbook and of faults from public reports. A host that started with a retired key never joined, although the operator installed the new keys and reloaded it.

**Cause.** `acquire_identity` consumed the signal.

**Fix.** It reloads the keys, with the same `KeyReloader` as a running relay. The runbook's rotation now mentions the images of relay groups. It costs nothing.

**Test.** `RelayGroupTest.a_relay_that_waits_for_its_id_reloads_its_keys`.
