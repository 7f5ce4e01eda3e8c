# K51: An outage of a link switched its configured capacity off

Found by a model-run test of admission. During an outage of 2 s, 60 to 66 calls were admitted on a link that holds 24.

## Cause

A demand without a usable path was admitted without any limit. So was one on a full link of 300 ms or more, and one
whose path crossed a limited link behind the cut one.

## Fix

Without a usable path, old and new demands are charged to the paths with the fewest cut links, at those links' configured
capacities. A usable direct link always counts as a path. Paths with more cut links are left out, because each cut detour
would add its capacity. The first fix allowed one cut link, which left a path with two without a limit.

## Test

`CapacityUnderFaultsTest.ConfiguredCapacityApplies*` in tests/control. The original case is
`admission/link_outage_disables_capacity_limit.py`.

## Cost and limits

A capacity that was only measured still refuses nothing during an outage.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Offered calls on a full link during a one-way cut, a rolling restart of the control nodes and the loss of a region,
  with old and new relays. The limit of 24 calls held exactly.
- The original case passes before and after the change for several cut links; several cut links were not run.
- Cut one, two and all three links of a full chain of four regions. The limit of 24 calls held exactly.
