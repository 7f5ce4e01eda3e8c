# K226: muted callers were degraded after a slow join

Found by a model-run test of the clients. If the first contact took over 1.1 s, as over TLS on long links, muted callers were `degraded` for 6 s in 8 of 8 calls. 0.2.0 has it too.

## Cause

The receiver assumes that audio was lost before a late first contact. The peer's totals corrected the statistics, but not the status.

## Fix

The totals withdraw the assumed packets that were never sent. While the peer sends no audio, the status waits for them.

## Test

`RelayDialTest.SlowFirstContactOfMutedCallersIsNoLoss` fails without the fix. The original script passes.

## Cost

If a peer has really lost audio before the first contact and is muted by then, `degraded` comes up to 850 ms later. A peer of 0.2.0 sends no totals, and behaves as before.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The false status had hidden a missing one: after a rejoin of over 2.55 s, a muted peer was never degraded. The totals
  now show that restart (`HangUpTest.SlowRejoinDegrades...`), and the script passes.
