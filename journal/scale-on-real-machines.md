# Release 0.3.0 on real machines

## The questions

A relay's core needs about three more for the emulator and the SDK callers that load it, so 32 cores saturate at most six relays, and all of them share one kernel and one power supply.
Three questions need more machines:

1. Do 16 relays carry 90% of sixteen times one? [The last attempt](several-machines.md#final-runs) compared different machines, whose speeds differ by 30%. This one compares a mesh of 16
   with eight separate pairs on the same 16 machines.
2. Does audio resume within 1 s when four of those 16 lose power at half of their CPU? The same machines answer that.
3. Does the herd of 60,000 flows stay under 0.2% bad windows? Its callers alone need over 100 cores. It is run only once the simulator passes the same file.
