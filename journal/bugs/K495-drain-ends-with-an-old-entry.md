# K495: a drained relay took calls again without an `undrain`

A policy rule names a relay, and ended when any directory entry of that name did. A relay that is drained and then rebuilt at another
address has two entries. On real processes, the removal of the old one turned the new one from `draining` to `ready`; an expiry takes the same path.

The rule now ends with the last entry of its name. Test: `PolicyChangeTest.RuleOfARelayOutlivesAnEarlierEntryOfItsName`.
