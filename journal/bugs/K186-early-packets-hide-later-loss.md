# K186: packets from a call's start hid later loss

**Found by** a model-run test of the clients (`clients2/early_packets_hide_later_loss.py`).

**Symptom.** Without NTP, 19 missed packets counted as 12, so the quality was 98.1% for a true 97.1%.

**Cause.** The expected count began after the first sequence number that was heard. Media that had waited for a proof was delivered but never expected. The first packet itself was omitted too.

**Fix.** A delivered packet from before the start of the count is also expected, at the first contact and after a rejoin.

**Test.** `FlowReceiverTest.PacketsBeforeTheFirstSequenceNumberDoNotHideLaterLoss` fails without the fix. `LossIsNoticedAfterAnOutageThatWrapsTheSequenceNumber` expected one packet fewer than it sent, and was corrected.

**Cost.** None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The latest change was read only; nothing was found.
