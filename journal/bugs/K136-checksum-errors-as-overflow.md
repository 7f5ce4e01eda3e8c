# K136: checksum errors counted as overflow of the receive buffer

**Found by** a model-run test of bad input (`input/checksum_errors_counted_as_overflow.py`).

**Symptom.** 300 corrupted datagrams raised an idle relay's `wovenline_udp_receive_drops_total` by 300. The same count feeds its CPU budget, and `local_drops` of the SDK and the gateway.

**Cause.** The kernel has one drop counter for each socket, for all causes.

**Fix.** Drops count only if the buffer was at least half full around that sample, as seen by the sample itself or by a read. The kernel's separate `RcvbufErrors` was rejected, because it covers
all sockets of a namespace.

**Test.** `ReceiveDropCountTest`. The original case reports 0 for 300 datagrams.

**Cost.** One more system call after a full batch. Checksum errors during a backlog still count, and drops by the system-wide `udp_mem` limit without a backlog no longer do.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Repeated the original case, which passes.
