# K953: `status` printed `\'` for an apostrophe

**Found by** a model-run test of the runbook. Table cells and problems went through a C escape, which also escapes quotes. Control characters and backslashes are still escaped, and quotes no longer.

**Test.** `TextTableTest.CellKeepsQuotesAndEscapesControlCharacters`, which failed without the fix. **Cost:** none.
