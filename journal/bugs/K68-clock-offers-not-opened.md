# K68: clock offers could not be opened after a loss of NTP

**Found by** a model-run test of clocks (`clocks/earlier_call_without_ntp.py`) and a model's trace of a failing seed (`traces/clock_offers_cannot_be_opened.toml`).

**Symptom.** After all relays rebooted without NTP and over 4 s off, an earlier call lost its audio for good, while a later one on the same path worked.

**Cause.** An offer is sealed on the unproven scale, but stamped like media, here with held-over mesh time. The receiver expanded the 16-bit stamp only against its relay's estimate.

**Fix.** The receiver also expands it against each scale that it knows: mesh time and its own offered clocks. The result still counts as unproven, so it admits no media. Stamping offers with
the estimate was rejected: they share the duplicate filter of reports, and a time that is seconds ahead would make a peer of ec7ab6e refuse every report.

**Test.** `clock_offers_on_held_over_time.toml`: the longest gap falls from the whole window to 20 ms (simulated). The real case delivers 100%.

**Cost.** Up to three more decryptions for a report that opens on no scale.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix, and ran calls through a random mix of reboots and unsynchronized clocks. No flow lost its audio for
  good. A loss of NTP in the whole mesh was not tried separately.
