# K802: `SIGHUP` in a node's first milliseconds ended it

**Found by** a model-run test of the operator's tools, 2 to 20 ms after the start. systemd takes that signal for a clean exit, so a restart followed by a reload could leave the node down.

**Cause.** The signal had its default action until the configuration was read.

**Fix.** Both commands block it first, and the units have `RestartForceExitStatus=SIGHUP`. It costs nothing.

**Test.** `InitTest.a_reload_while_a_node_reads_its_configuration_does_not_end_it`.

**What remains.** No program can block a signal while the dynamic loader runs, so the original case still ends a relay at 2 ms. The units then restart it; no systemd has run them.
`InitTest.a_reload_in_the_dynamic_loader_is_expected_to_end_a_node` holds the loader on a FIFO, as the expected failure.
