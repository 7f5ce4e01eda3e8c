# K74: unrelated trunks that shed video delay a failover

## How it showed

A model-run test of media: 32 of 32 flows had gaps of 1.34 to 1.40 s after a cut, while trunks to a fifth region shed
video (`media/cut_with_unrelated_congestion.py`).

## Cause

Congestion was one flag per worker. With it, a primary told every caller to delay recovery, and a standby outside the
home region dropped every background caller's audio.

## Fix

`TrunkCongestion` keeps it by the neighbour's region, on every worker. A session applies it only for the regions of its
route, of the peer's relays and of its caller's relays, which the caller names in its introduction. Those are the
regions to which the call's recovery sends.

## Test

`TrunkCongestionScope.UnrelatedSheddingDoesNotDelayAFailover`, simulated with 1 and 4 workers: the gap falls from 1,220
and 1,279 ms to 321 ms.

## Cost

A congested lane posts each of its reports to every worker. A standby that the caller dials later is not known to the
primary until the next redial or change of role, and a search may still cross a congested link to another region.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Ran the original case with the released SDK and new relays. The longest gap was 0.72 s.
