# K1040: an ICE restart gave no standby behind a NAT that maps each socket to another IP address

**Found by** the model-run [rolling restart of four clients](../turn-rolling-restart.md), because the lab's emulator is such a NAT. Chromium still used its old pair 12 s after the restart. The next drain then offered a check of the old generation on
allocations of the new one, which the client ignored for 2.8 s.

**Cause.** An allocation replaced another only if it had the same client IP address, which is how a restart was told from a further network. The standby also kept all old allocations alive.

**Fix.** An allocation of the same transport also replaces one whose username fragment is old, unless one with the same IP address does.

**Tests.** `TurnNatPoolTest`. Three of its four failed without the fix; the fourth shows that a further network is still no restart.

**Cost.** None was seen. Behind such a NAT, a client with two networks can get media on the dearer one until its first check on the other.
