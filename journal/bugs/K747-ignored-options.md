# K747: `policy --config FILE drain ...` drained another mesh

**Found by** a model-run test of the views. With the option before the subcommand, as `policy --help` shows it, the command drained the mesh of the default `operator.toml` and exited with 0.

**Cause.** Only the deepest subcommand's action runs, and it had its own copy of the options. `control --check bootstrap` had the same fault, and really bootstrapped.

**Fix.** `Command::run_program` passes each option of a parent to the subcommand, and refuses it if the subcommand lacks it or has it too. The other options that were accepted and ignored are refused:
two of `--config`, `--state-dir` and `--records`; an empty `--state-dir`, which selected the default mesh; both kinds of clock faults in `search-faults`; and `--debug-relays` without any debug output.

**Test.** `InitTest.no_command_ignores_an_option`.

**Cost.** A script that passes such a combination now gets status 2.

**Its tester** found no fault in seven orders and combinations of options.
