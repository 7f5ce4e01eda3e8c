# K112: protection routes do not cover a region's crash

Open.

## How it showed

In a model-run simulation of `world_brownouts`, flows from a lossy region lost up to 26 packets when their receivers' region crashed. See
[protection routes](../protection-routes.md).

## Cause

A trace of the ingress's decisions for ten calls shows that each had its protection route through the outside standby during the whole
fault. But a link sends no copies of a duplicate, and a lossy hop of 105 ms leaves almost no time for a retransmission. Until the flow
has moved, about 0.4 s, the duplicate alone carries the audio, at the link's raw loss.

20 calls, simulated, as means of 12 seeds:

| Variant | Bad windows | Trunk bytes per payload byte |
|---|---|---|
| The crash alone | 0% | 6.7 |
| 14% loss alone | 0% | 8.9 |
| Both | 7.1% | 7.3 |
| Both, and links treat duplicates as originals | 1.3% | 8.9 |

The longest gap with both faults was 337 ms. The bad windows of the real `world_320` were not traced.

## What failed

The last variant confirms the cause, but leaves up to 10% bad windows on a seed. It costs 21% more trunk bytes, which worsens
[K113](K113-repair-traffic-above-its-targets.md), and removes the rule that keeps the two kinds of redundancy from multiplying. It was
not kept.

By arithmetic, a faster reaction cannot remove it. The packets of the 105 ms before the crash are still under way, and suspicion reaches the ingress 105 + 80 ms after it. So about 0.3 of those
0.4 s are sent before any sender can know. Only standing redundancy on the protection route would cover them.

A later trace showed two more causes. A trunk that has just got media advertises its few samples, or 0% during a surge, and no longer
inherits the loss of its region pair, so it attracts the displaced flows. And the callers in the crashed region lose up to 7 consecutive packets of their own.
No variant removed the bad windows, so none was kept. Simulated, on the code of that time:

| Variant | Seeds | Bad windows | Seeds with any | Trunk bytes per payload byte |
|---|---|---|---|---|
| Unchanged | 48 | 1.8% | 17 | 7.6 |
| Trunks with media inherit their pair's loss too | 48 | 1.0% | 11 | 8.9 |
| A surge hides no loss from routing | 48 | 2.2% | 16 | 7.5 |
| No detection of surges | 48 | 2.0% | 10 | 7.6 |
| Inherited loss, and no detection of surges | 48 | 0.6% | 8 | 8.7 |
| A protection route may share a short lossy hop | 24 | 2.2% | 10 | 8.5 |
| Its search assumes 100 ms less for repair | 24 | 3.8% | 10 | 7.6 |

Inherited loss would also make one lossy trunk raise the cost of its clean siblings, and the detection of surges protects a herd's detours.

## Test

tests/known_issues/rare_scenarios/region_loss_on_long_lossy_path.toml is expected to fail, and does on 7 of 12 seeds.
