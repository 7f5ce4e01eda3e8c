# K940: a misspelt required key was reported only as missing

**Found by** a model-run trial of the manual. `regoin = "a"` gave `key 'region': is required` and the line of the table, because unknown keys are checked last. `up` also printed a dashboard URL with the placeholder `API_TOKEN`.

**Fix.** If an unread key of the table differs from the missing one in a span of at most two characters, the error names that key and its line. `up` says where the token is.

**Test.** `TomlTable.NamesTheLineOfAMisspeltRequiredKey`. **Cost:** none.

A later model-run test misspelt `listen`, `[[nodes]]`, `ip` and `url`, which the fix missed. Any rejection of an absent key now looks for its misspelling, and a transposition counts in short keys too.
`TomlTable.NamesTheLineOfAMisspeltShortKeyOrList` failed without that.
