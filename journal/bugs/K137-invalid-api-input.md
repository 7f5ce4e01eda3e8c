# K137: Some invalid input was accepted, and PATCH had an undocumented limit

Found by a model-run test of input limits. A `call_id` with U+0085, `limit=%zz` and a body with text after a NUL were
accepted. The 65,536th change of a call got a 409 that no document listed.

## Cause

The check for control characters knew only ASCII, a malformed query value counted as absent, and the JSON parser takes
NUL for the end.

## Fix

Each gets 400. The control characters U+0080 to U+009F are refused only by PUT, so that a stored call with one can still
be read, changed and deleted. The limit of changes is documented; removing it would change the ledger, the grant and the
heartbeat.

## Test

`ApiTest.InvalidRequestsNameTheirCause` and `ServerGivesExactlyTheResponsesOfTheOpenApiFile` in tests/control_process.
The original cases are `input/invalid_api_input_accepted.py` and `input/patch_count_limit_undocumented.py`.

## Cost and limits

A call's rates can still change only 65,535 times.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- A control character in a call ID and malformed escapes got 400, and similar valid characters were accepted. The NUL
  check and the limit of changes were read only.
