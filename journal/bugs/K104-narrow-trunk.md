# K104: A narrow trunk is recognized late

## Found by

An earlier model-run check of the promises.

## How it showed

When one pair of relays fell to 200 kbit/s, its calls lost up to 14 audio packets before they moved.

## Cause

In a trace, the flows moved 0.33 s after the fall, with the controller's first notice. Until then a relay duplicates the audio of an
overloaded trunk, but it did so only over another region pair. With two regions there is none, although three other trunks were clean.

## Fix

Without a detour over another region pair, the duplicates take another trunk of the same pair, unless that pair sheds. A trunk that
shares the bottleneck already refuses duplicates once its own acknowledgements are late.

## Tests

`sibling_trunk_bypasses_a_narrowed_trunk.toml` had 6 to 23% bad windows on 12 simulated seeds, and has none now.
The original case, `media/known_breaches.py capped_relay_pair`, passes with every window at 100%.

## Cost

If the whole region pair falls, duplicates enter its queue for a moment. In 60 cases of the scorecard's `trunk_fall`, bad windows went
from 0.97 to 0.84%, the worst flow from 99.3 to 99.1%, and fitting video from 99.7 to 99.1%. Four such falls between two regions, on 8
seeds each, changed audio on time by -0.05 to +0.8 points.

## What remains

A caller that bypasses a narrow trunk through its peer's relay is still late on some seeds. `SeedDependentScenario` in
tests/known_issues has that expected failure.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- In 200 simulated falls and cuts, mean audio was within 0.1 points of the code before.
