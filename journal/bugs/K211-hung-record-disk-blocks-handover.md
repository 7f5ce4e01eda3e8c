# K211: A hung record disk blocked the handover at SIGTERM

Found by a model-run test of the control nodes (`operator3/hung_record_disk_blocks_handover.py`). With the leader's
`call_record_directory` frozen, SIGTERM stopped all admission for over 60 s. ec7ab6e does the same.

## Cause

The node closed its API and then waited for the thread that writes records. It kept appending heartbeats meanwhile, so no
other node took over.

## Fix

The node waits at most 1 s for the last write, then hands over and stops etcd, and only then waits for the record threads,
searches included. After 20 s of that it logs the cause and exits with status 1 (`ExitTimer`).

## Test

`CallRecordTest.LeaderHandsOverAtAStopAlthoughItsRecordFilesHang`, which fails without either part of the fix.

## Cost and limits

If a write takes over 1 s at the stop, that node loses the sessions that ended during it. A thread in an uninterruptible
wait, as on a frozen file system, keeps the process in the kernel, as it does after SIGKILL. K230 covers the start.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- With the record disk frozen, admission resumed about 1.2 s after SIGTERM.
