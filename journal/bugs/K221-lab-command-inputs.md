# K221: three inputs that the lab's commands mishandled

Found by a model-run test of the lab.

| How it showed | Cause | Fix | Test that fails without it |
|---|---|---|---|
| After a terminal closed, the documented wait for `cluster.json` found the old file. | SIGHUP killed `up`. | It ends `up` like SIGTERM, except under `nohup`. | `UpTest.test_sighup_removes...` |
| Machines with different `rtt_matrix` files gave a valid report with 133 ms of false latency. | Only the scenario file was compared. | The matrix is compared too. | `MachinesTest.test_a_machine_with_another_rtt_matrix...` |
| `run` with a pipe or `/dev/stdin` exited with 1. | The emulator reads the path again. | Such a scenario or matrix is refused with status 2 and that reason. | `UpTest.test_bad_input...` |

## Cost

None. SIGKILL still leaves `cluster.json`, which the next `up` removes at its start.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- All three work. `run /dev/stdin < file` still exited with 1 and a misleading error, which the table's fix now covers.
