# TLS streams on the workers

## The problem

One thread ran every TLS stream, and passed each datagram to a worker through a queue with a lock. It served about 1,400 callers, and had 4,096 main streams.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Several such threads, with `SO_REUSEPORT` | A caller's three connections hash to different threads. Each datagram still crosses threads, and their CPU is outside the workers' budgets. |
| Each worker accepts | Handshakes delay media. A stream is on another worker than its call, so a stalled worker takes down the calls of others. |
| **Listeners run the handshake, and the stream moves to its call's worker** | Chosen. |

- The first datagram selects the worker: data by its steering byte, and an authentic hello by the [call's placement](worker-placement.md). Further streams follow by the ID in their preface.
- **The first datagram can be wrong.** After a restart of the relay, a caller's new stream starts with data of the lost session. So a hello moves an unauthenticated stream once more.
- The listeners share one socket. `SO_REUSEPORT` would keep hashing connections to a stalled one.
- The queues and their fairness rule are gone. A worker reads each ready stream once per round, and TCP holds the rest.
- The relay had never raised its soft limit on open files, so outside systemd it had 768 streams.

## Results

Real processes with `bench/rated_load`, one run each, on six cores of a machine at a load average of over 100.

| Callers over TLS | Workers | µs per caller-second | On time |
|---|---|---|---|
| 200 with video | 2 | 3,900 | 100% of every layer |
| 400 with audio | 1 | 1,500 | 100% |
| 1,600 and 2,400 with audio | 3 | | 97% and 60%, in invalid runs whose driver was late |

**9,400 callers have not been run.** By extrapolation, their audio takes 14 cores and their video 37. With audio, the kernel has 38% of the samples and OpenSSL 26%, and no function over 2.1%.
