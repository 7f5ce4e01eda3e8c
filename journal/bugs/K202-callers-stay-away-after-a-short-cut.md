# K202: callers stayed off their relay for a minute after a short cut of its trunks

**Found by** a model-run check of the record of calls: 12 of 28 callers were still away 20 s after a one-way cut of 1 s.

**Cause.** Every move from a home relay that answered but did not carry the call forbade a return for 60 s.

**Fix.** The first such move has no hold if the relay had no route or did not carry the call, and no trunk was shedding. The return still needs the peer's confirmation, and has its trial.

**Test.** `FailoverRegression.CallersReturnSoonAfterAShortCutOfTheirRelaysTrunks`.

**Cost.** A caller tries a relay whose fault passes reports once more than before.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The latest change was read only; nothing was found.
