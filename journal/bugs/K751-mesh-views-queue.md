# K751: `GET /v1/mesh` was queued without a limit

**Found by** a model-run test of limits. After 5,000 requests whose clients had left, listings and diagnostics got no reply for up to a minute.

**Cause.** Each request posted its own view to the one thread for large reads.

**Fix.** `MeshViewQueue` answers all waiting requests with one view that is taken after their arrival, and refuses the 65th with 503. A share of `ReadBudget` was the simpler fix, but 64 queued views of a large mesh
would still delay every listing, and use up its budget.

**Test.** `MeshViewQueueTest`. In the original case, listings are answered at once after the flood.

**Cost.** None measured.

**Its tester** got 200 for 1,500 requests from 100 clients, and did not reach the limit.
