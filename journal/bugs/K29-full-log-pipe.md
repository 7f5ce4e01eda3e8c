# K29: A full log pipe hung the gateway, the relay and the control node

## Found by

A model-run test of field faults.

## How it showed

With a stalled log reader a gateway delivered 0 of 250 datagrams and ignored SIGTERM, and a follower could not rejoin
(`field/full_log_pipe_gateway.py`, `field/full_log_pipe_control.py`).

## Cause

Each line was written by the thread that logged it, also on the media path and under locks.

## Fix

Lines go through spdlog's asynchronous queue of 2,048 entries, which drops the oldest;
`wovenline_log_dropped_lines_total` counts them. The sink calls `write` directly, because `exit` would wait for stdio's
lock, and the exit waits at most 2 s. A command's final error message and etcd's output take the same queue.

## Tests

`ResourceLimitTest.relay_with_a_full_log_pipe_answers_counts_dropped_lines_and_exits` and
`failed_start_with_a_full_log_pipe_exits` time out without the fix. Both original cases pass: 250 of 250 datagrams, and
a rejoin in 0.8 s.

## Cost

One thread per process. A crash loses the lines that are still queued.

## What failed

The first version aborted at start where no thread may be started, which the case of K39 showed. Such a process now
writes its lines directly, and a full pipe can still block it.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The control node's original case passes; the gateway was not run.
