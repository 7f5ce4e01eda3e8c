# K871: a reboot let false kernels outvote a true one

**Found by** a model-run test of the core, on real processes.

**How it showed.** Two kernels of a region were 80 ms behind from their first start, and the third was true, as in [K716](K716-false-kernels-on-an-asymmetric-trunk.md). After an ordinary reboot of any of the three, about 715 packets
of up to 443 ms were delivered, in 6 of 6 runs.

**Cause.** A rebooted relay took a neighbour's baseline as proof that its region had once agreed on a time, and so elected the majority. That baseline had been measured with a report that covered both times.

**Fix.** A relay that has outvoted a kernel before its region has agreed says so in its probes. Its neighbours return that with the baseline, so the relay covers the kernel after its reboot too, also if the whole region reboots at once.

**Test.** `DissentingKernelTest` reboots the true relay, a false one, the region, and both ends of a trunk. Without the fix, each has a bound that is false by 75 ms. The tester's script has no late packet.

**Cost.** Two fields in a probe, and one in the saved state. Neighbours that run 0.3.0 do not return the flag.

**What remains.** While the dissenting relay is stopped, nothing contradicts the others.
