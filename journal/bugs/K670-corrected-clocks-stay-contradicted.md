# K670, open: `status` names wall clocks that have been corrected

In `tests/independent/run.py wrong_clocks`, both regions reboot with unsynchronized clocks that are 120 ms off in opposite directions. Later all four clocks step to the true time.
About 55 s after that, every control node still reports all four as contradicted (real, 0692f96f). No packet is late, and all audio and video are on time by then.

The probable cause comes from reading, and was not traced. `WallClockClaim::add_report` calls a report contradicted while its claim is wider than it, and `cover_steps` keeps the time before a step
in the claim for an hour. That caution is right for the credit, but the status sends an operator to a clock that needs no repair. A fix would give a covered step a condition of its own.
The check is unchanged, so the scenario fails `node_health`.
