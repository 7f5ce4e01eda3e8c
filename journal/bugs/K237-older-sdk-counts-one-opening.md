# K237: with an SDK of 0.2.0, `quality` counts one opening of the call

Open for that SDK; the current one is right. Found by a model-run test of the operator's tools. The SDK counted 445 of 501 packets over two openings, and the record had 300 of 300.

## Cause

That SDK sends no instance ID ([K120](K120-quality-of-one-session.md)), so all its records count as one instance.

## Rejected

Taking each close for the end of an instance was designed and not built. A former primary that has missed a failover also reports a close, with the same
instance's earlier counts. Records arrive in any order, so that rule would count ordinary failovers twice. Updating the SDK removes the fault.

## Test

`CallQualityTest.OpeningsWithoutAnInstanceAreExpectedToCountAsOne`.
