# K209: a stale hang-up ended a live call

Found by a model-run test of the clients. One caller closed and reopened its call. If the peer then reopened too, within 3 minutes and while the first was briefly
offline, it got `call_ended` in 8 of 8 calls. It was a regression of K114's fix.

## Cause

Relays keep a close until a later location replaces it. A new instance that hears its peer at once publishes none.

## Fix

A stored close names its instance. A relay that holds one, and gets a heartbeat of another instance, replaces it at the rendezvous relays.

A model-run check of a record showed that this cannot cross a partition: both callers reopened, each read the other's close, and neither searched. So the close of a peer
that was never heard now stops no search, and counts only while a route reaches the peer's region. Any later location ends it.

## Test

`HangUpTest.IsWithdrawnWhenTheCallerOpensTheCallAgain` and `DoesNotEndACallThatIsOpenedAgainDuringAPartition` fail without the fix. The finders' scripts pass.

## Cost

One lookup per heartbeat, and 5 bytes per published close.

## Rejected

A location from every new instance would cost each call's set-up up to 12 messages, and would miss a close that follows the reopening.

Accepting an unheard close without a route gives a restarted peer `call_ended` after the closing caller's region has failed, but fails `DoesNotEndACallThatIsOpenedAgainDuringAPartition`.
In both cases the peer's side has the stored close and no datagram from that region, so it cannot tell them apart. `no_route` is true in both.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- If the closing caller's region fails after the hang-up, a restarted peer gets no_route in place of call_ended (8 of
  8). That is the price of the rule for partitions, and remains.
- A withdrawal just before the new instance's first packet made the peer count the closed time as loss, in 18 of 144
  redials. A close that the peer has heard now lasts until that packet (`PeerTrackerTest.LaterLocation...`).
- After the repair, none of 576 redials over UDP and TLS counted the closed time.
