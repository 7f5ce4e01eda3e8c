# K88: callers never returned to a relay with a new address

**Found by** model-run tests of admission, the media path and field faults (`admission/callers_never_return_to_readdressed_relay.py`, `media/no_return_to_new_address.py`).

**Cause.** A caller asked for relays' contacts only while it lacked attachments or searched, so it dialled the old address for the rest of the call.

**Fix.** While dials to the assigned relay fail, the caller asks for its contact every 3 s, with the existing `RelayListRequest`. A changed contact of any relay ends its
backoff and the dial to the old address. The assigned relay can no longer be evicted from the candidates.

**Test.** `RelayDialTest.CallerReturnsToItsRelayAtANewAddress` failed before the fix. Both original cases pass.

**Cost.** One relay list every 3 s for each caller of a relay that is down, unless its primary is short of CPU.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated both original cases, which pass.
