# K25: A header without end grew a control node without bound

## Found by

A model-run test of bad input and limits.

## How it showed

One connection without a token grew the leader by 1 GiB in 5 s (`input/header_limit_not_cumulative.py`).

## Cause

In Beast 1.74, `header_limit` bounds only the bytes that one `put` has not consumed (`basic_parser.ipp`). If a read ends
one byte into the next field, the complete fields are consumed and the count starts again. An empty field also takes
about 25 times its size once parsed.

## Fix

Server and client read headers through one function, which sums the consumed bytes and allows 16 KiB and 256 fields.
That covers the API, both admin ports and responses.

## Tests

`Http.LimitsTheWholeHeaderHoweverItIsSplit` and `Http.LimitsTheCountOfHeaderFields` fail without the fix. In the
original case the node now grows by 1 MiB.

## Cost

A request with over 256 header fields gets 431.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Sent an endless header, chunk extension and trailer. Each connection was closed, and the node grew by at most 1 MiB.
