# K721: replacing relays ended live calls

Found by model-run tests of the runbook and of faults that users of similar systems report.

## How it showed

After a rolling replacement or a scale-in, calls stayed `unreachable` beside ready relays: 3 of 6 calls, and 4 of 12 flows.

## Cause

A caller requested a relay list once, and again only in a search or while its reserved relay failed. A call whose reserved relay went last never learnt of a newer one.
Its table of 20 relays also replaced only rows whose dial had failed, so rows that were never dialled could keep new relays out.

## Fix

- Relays send the list without a request: the primary when it has changed, and every relay during its drain. The SDK of 0.3.0 accepts such lists, so this helps it too.
- The SDK requests a list while a relay drains or has failed, which covers relays of 0.3.0 and a lost list.
- A row that the newest list omits is replaced first and dialled last. It is not deleted: the list is a sample, and a crashed relay may be the only one to return.
- During a drain, an unanswered dial holds a standby's position for 0.3 s, not 1.5 s.

## Test

`RelayReplacementTest`. Both original cases pass, with longest gaps of 40 and 51 ms. `OperationSearch` replaces every relay twice under random link conditions.

On real processes, 20 video calls behind a link of 3.6 Mbit/s had all four relays replaced twice. They lost no audio.
On the SDK of 0.3.0 every call survived too, in two runs, but the longest gaps were 1.2 and 1.8 s, and the worst flows had 97 and 95%.

## Cost

A primary builds each caller's list every 3 s, or every 32 s among 320 relays, and sends about 400 bytes if it differs. The SDK of 0.3.0 keeps its rule of
replacement, so a call that has learnt of 20 relays gets new ones only in place of those that it has dialled in vain.

## What failed

Rejected from reading: clearing the old SDK's stale rows by sending their contacts without addresses. It would spend its dial tokens on those rows at every maintenance.

## Independent test

It held through two rolling replacements by SIGTERM and SIGKILL, with TLS, loss and muting, with gaps of up to 350 ms. A hang-up during an outage still failed to reach the new relays, which is a fault of the SDK's close.

## No expected failure

What remains is in the code of the SDK of 0.3.0, which no relay can change. The simulator and `MemoryMesh` link only the current SDK, and CI builds no earlier release, so no test there can show it.
