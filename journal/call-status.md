# When a call counts as degraded

**Problem.** Three invalid real-process runs of `control_faults`, with the emulator 0.8 to 2.1 s late, each had 4 to 12
`silent_starvation` violations. Their records were not at hand, so the SDK was checked case by case. All figures are simulated.

| Suspected cause | Finding |
|---|---|
| Loss before the first packet heard | **Real.** Counting began at the first sequence number heard, and a call became `unreachable` only after 1,120 ms. A call first heard just before that had up to six uncounted losses in its first window. One flow in 24 scenarios with churn and outages of 0.1 to 2 s showed it: first heard at 1.09 s, 7 missed. |
| The peer's set-up | **Possible.** A peer that started 400 ms later extended the exempt second by that much. Found by reading, and shown by a unit test. |
| Video without audio | **Possible.** Any packet ended a silence, so video on another route hid the loss of all audio and reports. Seed 100622 had that for 1.15 s. |
| An outage after four earlier losses | **Possible** by up to 110 ms on a path over 170 ms, because the timer allowed for five further losses. Found by reading. |
| Late packets | No. They count as missing, and a packet over 1 s old counts as silence. |
| The last window of a call | No. Senders stop 1.5 s before the end. |
| A stalled process | It reports at its first poll. No design can do so sooner. |

That the real runs had the first cause is likely, since they start 100 calls a second, but it is not proven.

**Chosen.** All audio between the end of the set-up and the first contact counts as lost, at 50 packets a second. Only a peer that
starts over 500 ms later has a set-up of its own. Only audio and reports end a silence, and the timer runs from the newest one's send time.

**Statistics.** The packets before a late first contact are estimated from the rates of the second after it. Exact counts need
the sender's first sequence numbers, and a new field of the report can only follow `audio_loss`, which is usually absent. The
peer's uptime saturates at 2.55 s, so a longer wait is undercounted.

**Not diagnosed:** the one falsely degraded call on some seeds of `world_320`. One candidate is the checker's definition: it drops a
flow's last partial window, so a correct status for losses there has no window to justify it.
