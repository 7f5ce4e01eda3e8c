# K37: A mistyped key file put the mesh key in the log

## Found by

A model-run test of bad input and limits.

## How it showed

After `secret = 0x...` and SIGHUP, both kinds of node logged all 64 digits (`input/mesh_key_in_log.py`).

## Cause

The parse error of toml++ quotes the value. A secret that is typed in the position of a key name was quoted as an
unknown key.

## Fix

For a key file, a parse error gives only line and column, and a key name over 16 bytes is not shown.

## Tests

`KeyFile.NoErrorQuotesAMisplacedSecret` fails without the fix. The original case passes.

## Cost

Syntax errors of key files are less specific.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Checked seven malformed key files; no error showed the secret.
