# K156: a staggered `keys retire` closes lanes that the neighbour uses

## How it showed

A model-run test that recorded calls during operations: 8.5 s after one relay's reload, up to a quarter of the flows
lost 15 packets (`record/key_retirement_closes_trunk_in_use.py`).

## Cause

A relay closes a lane 8 s after its key is retired, but dialled a new one only if it needed the lane itself. The
neighbour still had the key, and saw no reason to dial.

## Fix

A lane with a retired key is always dialled again. That dial ends with the lane, so a dead neighbour is not dialled for
ever.

## Test

`KeyRetirementTest.RelayReplacesALaneThatOnlyItsNeighbourNeeds` fails without the fix.

## Cost

One handshake per idle lane and rotation.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- A key rotation lost no audio with old, new and mixed relays. The replacement of a lane that only one end needs was
  read only.
