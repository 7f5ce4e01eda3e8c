# K727: a lane's move or a key rotation forgot the path's MTU, loss and port

Found by a model-run test of the data path.

## How it showed

Each move lost up to 0.25 s of media behind a smaller MTU, lost audio on a lossy incoming direction, and returned the lane to a lossy ECMP member. `keys retire` lost the same.

## Cause

Both are a new session, whose link started from nothing at both ends, and whose dial always took the listening ports and any address.

## Fix

Each lane records its path in a `LanePathStore` that all workers share. A new session takes the lowest MTU of the lanes to that address. On the same path it also takes the loss, and
on the same worker the rates, the allocation and the repair state. A dial that replaces a working session uses that session's path for its first second. A lane on a port
that only its worker has is not moved.

## Test

`LaneSessionTest`. The four original cases pass, with 100% of audio.

## Cost

A lock and a copy of about 600 bytes with each measurement of a lane. A neighbour of 0.3.0 still forgets its own direction.

## Independent test

Audio was whole through key rotations with MTUs of 900 and 1,100, also in a mixed mesh. It did not check video, ECMP or moves.
