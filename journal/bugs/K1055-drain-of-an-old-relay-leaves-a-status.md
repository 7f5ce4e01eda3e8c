# K1055: the drain of a relay of 0.3.0 leaves healthy Chromium calls `degraded`

**Found by** a model-run test of the upgrade, for 10 of 10 participants that shared the relay in one run, and 2 of 6 in another. They lost no audio.

**Cause,** from the events and the code. The old instance reports `receive_loss` after its successor's only status, and 0.3.0 lacks [K1050's request](K1050-takeover-from-a-live-shared-relay.md) to repeat that.

**Open,** without an attempt or a test. The successor could repeat its status once the sibling's notices have stopped.
