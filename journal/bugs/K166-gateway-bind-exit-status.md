# K166: the gateway exited with 1 for an address that it cannot bind

**Found by** a model-run test of the SDK (`gateway_bad_option_exits_with_1.py`).

**Symptom.** An address that the host lacks, or one port given twice, gave status 1. A bad option is documented to give 2.

**Cause.** Every failure of `bind` was passed on as an error of the system.

**Fix.** `EADDRNOTAVAIL`, `EADDRINUSE`, `EACCES` and `EINVAL` are errors of the input. The gateway tests `--bind` with a socket of its own, because the SDK does not distinguish them.

**Test.** Three more cases in `GatewayTest.BadArgumentsExitWithStatusTwoAndNameTheCause`. The original case gives 2 for all three options.

**Cost.** None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- Three addresses that cannot be bound gave exit status 2.
