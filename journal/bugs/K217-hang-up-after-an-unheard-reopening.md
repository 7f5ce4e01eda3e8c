# K217: a hang-up after an unheard reopening was ignored

Found by a model-run test of the clients. While one caller was offline for 5 s, its peer reopened the call and then hung up. The first still had `peer_silent` 25 s later in 11 of 16 calls,
and counted that time as lost audio.

## Cause

A caller that had heard its peer accepted only the close of the last epoch that it had heard.

## Fix

It accepts any close that is newer than the peer's last packet and location. K209's fix withdraws a close that is no longer true.

## Test

`HangUpTest.ReachesAPeerThatHasNotHeardTheClosingInstance` fails without the fix. The original script passes.

## Cost

None measured.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- Bursts of 30 reopenings at 15% loss gave no lost hang-up, hang or crash.
