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
of a role are about 30 bytes longer. An SDK
of ec7ab6e behaves as before.

## Instances without a common relay

These first both kept running. The peer hears both, so it now orders them, by bounds on their starts from their send totals. It requires both epochs to
be live for 1 s, because one instance also changes its epoch when its clock steps. Its packets reach only one of them, so it publishes the older one's epoch with its
location. The older instance hears nothing, and therefore asks for that location anyway. A caller with a silent peer sends its totals once a second, since a peer that
joins last may talk to the older instance.

Ordering at the rendezvous relays was rejected: an instance whose call works publishes nothing there.

Both cases of `DisjointInstancesTest` fail without this. It costs a ringing call one packet a second. Until the peer joins, nobody sees both instances, and neither gets audio.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Opened tickets twice at random in 56 calls with outages, over UDP and TLS. The newer instance always kept the call.
  The original case passes.
- The latest change was read only; nothing was found.
