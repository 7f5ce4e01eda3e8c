# K982: `status` counted drained relays in a region's capacity

**Found by** a model-run test of the operator's tools. A drained region had 0 ready relays and a capacity of a million.

**Cause and fix.** The sum took every running relay. It now takes the ready ones, as the metric and admission do. It costs nothing.

**Test.** `RelayGroupTest.a_drained_region_has_no_capacity_in_status`, which failed without the fix.
