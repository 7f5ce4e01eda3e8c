# K60: a repeated `init` changed a relay's ID, or kept an old certificate

Found by a model-run test of the operator's tools. The cases are `operator/repeated_init_changes_relay_id.py` and
`operator/repeated_init_keeps_old_certificate.py`.

## Cause

IDs were read only from `relay.toml`. A certificate was reissued only by the run that changed the configuration, and
after that change.

## Fix

IDs are also read from `generated/`. The certificate is written before the configuration.

## Test

`InitTest.test_a_repeat_restores_a_deleted_relay_file_with_its_id` and
`test_a_repeat_issues_the_certificate_that_a_failed_run_did_not`.

## Cost

None.

## Rejected

Checking the certificate in every run would replace one that an operator has issued for host names.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- A repeated init restored a deleted relay configuration unchanged, in a mesh of one relay; certificates were not
  tested.
