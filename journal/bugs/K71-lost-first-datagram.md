# K71: one lost first datagram makes a relay discard a session's audio

## How it showed

A model-run trace of failing seeds of the fault search: gaps of 1.8 s after the loss of a region
(`traces/lost_first_datagram_of_a_session.toml`).

## Cause

A relay takes the time from its reply to the first data datagram as the first round trip. After one loss that was 393 ms
in place of 134 ms. The session kept the value for up to 1 s and charged it to each packet, so all audio expired. A
standby also did not repeat its first heartbeat for 1 s.

## Fix

The session reads the round trip whenever the link's policy has been updated. A standby in the foreground repeats its
first heartbeat every 75 ms, at most four times, until it is answered.

## Test

The failover scenario `lost_first_datagram_of_a_session_does_not_expire_its_audio` fails without the fix.

## Cost

Up to four more heartbeats per dial of a standby.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
