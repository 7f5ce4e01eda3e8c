# K738: a silent peer kept the metered network awake

Found by model-run tests of the SDK and of faults that users of similar systems report.

## How it showed

While the peer was away, the metered network sent in 21 of 40 seconds.

## Cause

A search, and a drain too, made every path a standby before its cost was considered. The search's probes and list requests also took dormant paths.

## Fix

A metered path stays dormant while the selected unmetered network works and is not being removed. It then gets no probes of routes, which belong to the relay and not to the path, and no list requests.

## Test

`TwoNetworksTest.SilentPeerDoesNotWakeTheMeteredNetwork`. The original cases send in 2 of 40 seconds, and 517 bytes.

## Cost

None is known.

## Independent test

Nine kinds of bad Wi-Fi beside a metered network had no gap over 330 ms. It found the older [K838](K838-second-network-is-not-searched.md).
