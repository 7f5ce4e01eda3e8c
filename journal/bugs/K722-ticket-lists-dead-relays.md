# K722: `GET` returned tickets that listed only terminated relays

**Found by** model-run tests of the runbook and of faults from public reports. After a group's hosts were replaced, a fresh ticket could not attach until the old relays had expired.

**Cause.** A ticket was a function of the stored placement and the directory, whatever the relays' state.

**Fix.** The reply to `GET`, `PATCH` and a repeated `PUT` gets a new list, by the rules of an admission, when the primary is not live and no relay of the serving region is either. A TURN client learns of no further relays,
so it gets one as soon as either of its two is not live, and the survivor comes first. Otherwise the tickets stay equal, as documented. The new list is not stored: a `GET` must work while the ledger
cannot be written, and the earlier tickets stay valid. The call then no longer counts as vacant, because it can be opened at relays outside its placement.

**Tests.** `AbsentRelayTest.FetchedTicketChangesOnlyWhenNoRelayOfItsRegionIsLeftInIt` and `FetchedIceServersKeepTheSurvivorAndGainAStandby`.

**Cost.** The call's reservation stays with the dead relay until the call ends; its new relay counts the caller as unreserved, as after any failover.

**Its tester** found the tickets equal while a serving relay was live, also after a restart, and only read the replacement.
