# K203: a relay with an unproven clock left no time for repair

## Found by

A model-run fault search with clock faults, seed 31011857.

## How it showed

After relays restarted with wrong, unsynchronized clocks, 15% loss on a 13 ms trunk was not repaired.

## Cause

A relay whose unproven estimate ran ahead took every packet for expired. It still forwarded the packet, but with no time left, so the
link planned no retransmission or copy.

## Fix

Such a relay gives each packet at least the 100 ms that a relay without any estimate gives it. Receivers check the deadline as before.

## Test

In `relay_with_an_unproven_clock_repairs_loss.toml`, the worst flow rose from 83 to 90% to 98.7 to 100% on 12 simulated seeds. The
original scenario broke a promise on 16 of 16 seeds, and now on none.

## Cost

Until its clock is proven, a relay may queue or repair a packet for 100 ms although it is already late.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- 500 simulated seeds with clock faults had no late packet and no new breach.
