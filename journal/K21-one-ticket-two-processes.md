# K21: two processes with one ticket starve each other

## How it showed

A model-run test of the receiver resumed a suspended process after its participant had rejoined. Neither process got 98%
of the audio, about 40% of the packets reached both, and closing the old one gave the peer `call_ended`
(`clocks/one_ticket_two_processes.py`).

## Cause

A relay replaced a participant's session by any new one and told nobody. The loser took that for a fault and dialled
again.

## Fix

The first heartbeats of a link name the instance. A second session waits for that heartbeat before it takes over, so a
resumed process does not disturb the newer one at all. The older instance gets a message, stops for good, and has the
new reason `replaced`.

The order must be the same at every relay, or both instances would stop. Ages alone fail for starts that are closer than
the jitter of heartbeats. Start times in mesh time alone fail after a clock step. So ages decide beyond 5 s, and below
that a start time that each instance estimates once. While that is missing, or the attached instance has been silent
since the other began, the newcomer takes over and nobody is told: a loser that still runs dials again, and is then
ordered.

## Test

`SecondInstanceTest` and `ParticipantTest.ExactlyOneOfTwoSimultaneousInstancesSurvivesJitter` in
tests/mesh/participant_test.cc: all 13 cases fail without the fix.

## Cost

If the first heartbeat of a redial is lost, the downlink moves only with its repeat. The first heartbeats of a link and
of a role are about 30 bytes longer. Both instances need a relay in common; each keeps dialling the assigned one. An SDK
of ec7ab6e behaves as before.

Two instances that reach no common relay both keep running. `DisjointInstancesTest.OlderInstanceIsReplaced` shows that as an expected
failure. The rendezvous relays could order them, which was not tried.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Opened tickets twice at random in 56 calls with outages, over UDP and TLS. The newer instance always kept the call.
  The original case passes.
