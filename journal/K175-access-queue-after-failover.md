# K175: After a failover, an access queue grows for seconds

## Found by

A model-run comparison of the scorecard, in `mobile_failover` seed 515004.

## How it showed

After one clean failover on a link of 1.24 Mbit/s with a 251 ms queue and 3% loss, the round trip creeps up and audio is
late for 3.6 s. That scenario has a gap over 1 s on 8 of 20 seeds, and on 7 with ec7ab6e (simulated).

## Cause

Not traced. The caller makes no further move, so the access rate controller is suspected.

## State

Open; no fix was tried. `access_queue_grows_after_failover.toml` is expected to fail.
