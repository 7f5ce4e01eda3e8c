# K242: `quality` omitted the last packets of a replaced instance

Found by a model-run check of a record. When a second process opened a participant's ticket, 1 to 3 delivered packets were missing in 12 of 12 calls, and about 35 under load.

## Cause

The relay ended the record with the counts of the last heartbeat.

## Fix

The replaced instance answers `InstanceReplaced` with a `Detach`, and its primary reports those counts without ending another session. It goes only to a relay that has sent
that notice, because any other would take it for the participant's close.

## Test

`ParticipantTest.ReplacedInstanceReportsItsFinalCounts` fails without the fix.

## Cost and limits

One datagram and one record. The answer is sent once, so the last heartbeat's counts stand if it is lost, or if the instance is suspended or has crashed.

## Report of its tester

- The newer instance kept its call in 12 of 12 calls. Up to 45 packets were still uncounted, against 10 to 69 before the fix.
