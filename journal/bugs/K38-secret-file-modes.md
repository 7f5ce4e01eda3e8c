# K38: Five secret files were accepted with mode 0666

## Found by

A model-run test of bad input and limits.

## How it showed

`relay --check`, `status` and `init` accepted them (`input/secret_file_mode_not_checked.py`).

## Cause

Those readers did not call `require_private_file`.

## Fix

They do. `gateway --ticket-file` still accepts any mode: a ticket is one participant's credential for one call, and the
released steps of docs/ffmpeg.md create it with the shell's default mode.

## Tests

`InitTest.every_command_refuses_a_secret_that_others_can_read` fails without the fix. The original case passes.

## Cost

An operator with a readable `api.token`, `ca.key`, `mesh.keys` or `control_key_file` must run `chmod 600` once; the
error says so.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Made each secret file of a control node and a relay readable by others; the check refused all four.
