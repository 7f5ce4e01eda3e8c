# K133: `status` missed different secrets under one key ID

Found by a model-run test of the operator's tools. After a repeated `keys add`, 10 of 10 admitted callers got no audio,
and `status` had shown no problem (`operator/status_misses_different_key_secrets.py`).

## Cause

Nodes reported only their key IDs.

## Fix

Each node also reports `key_fingerprint`, 32 bits derived from its secrets, and `status` compares it among nodes with
the same IDs.

## Test

`InstalledMeshTest.test_expiring_certificates_and_a_missed_key_rotation_are_reported`.

## Cost

Four bytes per load report. Nodes of earlier releases are not compared.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
- Both original cases pass.
