# K236: a stale token on the first control node hid the mesh

Found by a model-run test of the operator's tools (`operator4/one_stale_token_hides_the_mesh.py`). If the first of
`control_urls` had missed a token rotation, `status` printed only its refusal. `call` showed a live call with a reused ID
as ended, which 0.2.0 did not.

## Cause

The first 401 ended the search with an `InputError`, and `fetch_call_view` took every `InputError` for a 404.

## Fix

A 401 is a failure of that node, and the next is asked. It is an input error only if every node that responds refuses the
token. Only a 404 shows that a call is not live.

## Test

`CallRecordTest.LookupSkipsANodeThatRefusesTheToken`.

## Cost

A wrong token is reported only after every node was asked, which takes up to 5 s for each that hangs.
