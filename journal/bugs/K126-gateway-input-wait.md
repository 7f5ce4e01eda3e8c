# K126: the wait in a gateway's input socket was not counted

**Found by** a model-run test of the clients (`clients/gateway_pause_is_not_counted.py`), and by the search for relatives of
[K18](K18-slow-callback-with-asymmetry-bound.md).

**Symptom.** After a pause of the sending gateway, 84% of the audio was delivered, and the receiver's record said 100%. A datagram that had
waited for less than 400 ms got a new deadline, so it could be delivered up to 800 ms after the tool had sent it.

**Cause.** The gateway dropped expired datagrams itself, without using sequence numbers, and had no way to pass the age of the others.

**Fix.** `send_delayed_frame`, which the library does not export, takes the age from the kernel's timestamp. The client stamps the earlier time, and
skips the sequence numbers of an expired frame without charging the policer.

**Test.** `GatewayTest.WaitInTheInputSocketCountsAgainstTheDeadlineAndInThePeersStatistics`. In the original case, 83.4% is delivered and the record says 83.4% (real processes).

**Cost.** Datagrams that had no deadline left are now lost. Those of one frame share the arrival time of the first, which costs at most 5 ms.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Paused either gateway for 0.1 to 0.7 s at random. The oldest datagram took 373 ms from socket to socket, and the
  record counted the losses.
- After a pause of 3 s of the sending gateway, the peer counted the lost packets but no gap (`clients2/gateway_pause_is_no_gap.py`). A report left before the backlog was
  numbered, so the time passed for a pause. The receiver now counts a gap if more packets are missing than fit the time since that pause
  (`ReceptionMonitorTest.BacklogThatIsDroppedAfterAReportIsAGap`).
- The latest change was read only; nothing was found.
