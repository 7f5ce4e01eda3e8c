# K711: a damaged record file failed all lookups, and a damaged trunk history crashed the node

Found by a model-run test of damaged files. 2 MiB of zeros in `calls.jsonl` gave 500 for every call. A `version` that is nested a million deep gave SIGSEGV at each start.

**Cause.** The search threw on a line of over 1 MiB. The error message for a wrong version printed the value, recursively.

**Fix.** The search skips such a line in a regular file; an endless device still gets the error. The version is read as an integer first. Neither has a cost.

A model-run test of the fix crashed a lookup with a deeply nested field in a record. The search now drops values below a depth of 16.

**Tests.** `CallRecordTest.SearchSurvivesADeeplyNestedField`, `CallRecordTest.SearchSkipsALongRunOfZeros`, `TrunkHistoryFormatTest.DeeplyNestedVersionIsRefused`.
