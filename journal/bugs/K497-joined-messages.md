# K497: a data message arrived with the start of an abandoned one before it

A message of 10 bytes arrived as 1,210, and its sender got `DELIVERED` (simulated; found by reading).

A sender abandons its started messages when it hears another instance of the peer, and its later segments carry the number at which it
resumed. The receiver discarded its partial message only if that number was above the next one that it expected. The two are equal if it
has every segment of the abandoned message so far, and the sender has started no other before it returns to this instance. That happens when a second
instance ends before it has replaced the first.

The receiver now remembers the start number, and discards its partial message whenever that rises.
Test: `DataMessageTest.PartOfAnAbandonedMessageIsNotJoinedWithTheNextOne`.
