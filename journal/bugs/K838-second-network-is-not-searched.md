# K838: a caller whose relay had no route never searched on its second network

Found by a model-run test of the fixes of K726 and K832.

## How it showed

With its Wi-Fi in a region that was cut off and its cellular network elsewhere, a caller was silent for the whole cut.

## Cause

A further network dialled only the selected relay unless the selected link was down.

## Fix

While the primary reports that it does not reach the peer's primary, a search dials and probes on every network.

## Test

`AddedNetworkTest.IsSearchedWhenTheSelectedRelayHasNoRoute`.

## Cost

A metered network wakes for each search in that state, which includes the crash of an absent peer's relay.

## Independent test

No tester has tried this fix.
