# K135: The report miscounted flows, rounded a failure to 100, and marked faults wrongly

## Found by

A model-run test of the dashboard and the report in Chromium.

## How it showed

12 flows of 60 ms frames were shown as 4, and 99.9996 as "failed, 100". A restored link stayed red, a partition had no
mark, and a kill after the end was listed.

## Cause

The page assumed 50 packets a second and rounded to five digits. The list of faults was the list of events.

## Fix

Flows are counted by the playing time of their audio. No fraction is shown as a whole number, and a failed bound is
shown in full. A `set_link` that restores a link ends the earlier mark and gets none, a partition marks its links, and
events after the end are left out.

## Tests

`ReportPageTest.flows_faults_and_a_narrowly_failed_bound_are_shown_as_they_were`, in Chromium, fails without the fix.

## Cost

None.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The data of a simulated run's page was checked, without a browser. Flow counts, a partition, a restored link and an
  event after the end were right. A link that two separate events restore stays marked to the end. Rounding was not
  checked.
