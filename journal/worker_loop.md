# When a worker wakes

## Problem

A blocking wake-up costs about 50 µs of CPU here, more than forwarding ten packets. A busy worker must not wake per
datagram, and 320 idle relays on one machine must not tick.

## Design

- An idle worker blocks in `ppoll` until a datagram, a wake request or its next timeout. Timeouts over 16 ms away are
  rounded up to 2 ms, so that probe timers can share wake-ups. `ppoll` and not epoll, because an epoll registration
  makes the kernel run a callback for every datagram even while nobody waits. Neither choice was measured on its own.
- From 1.5 events per batch delay, the worker stops watching its sockets and sleeps for the rest of the delay. Nothing
  wakes it, so other workers hand it packets without a system call.

## The batch delay

Real processes, by the side-by-side method of [forwarding.md](forwarding.md), against a delay of 1 ms.

| Delay | Calls | CPU per call, two runs | Median audio latency over the links' delay, one relay changed |
|---|---|---|---|
| 0 (wake per datagram) | 110 | +35%, +24% | 2.1 ms |
| 1 ms | 80 | | 2.7 to 3.0 ms |
| 2 ms | 80 | -9%, -10% | 3.4 ms |

The default is 1 ms, because the goal is under 1 ms added per relay at 70% load. From 70% to 90% load the delay grows
to 3 ms. That gain is not established: at 260 calls the load stayed under 70% (-0.2%, -1.2%, +2.3%, -1.4%), and at 350
calls (-17%, -4%) both runs shed video, so the two sides did different work.

Wake-ups dominate at low rates: a relay with one call takes 1.5% of a core, with five calls 6%, and idle with three
trunks 0.5%. A mesh of lightly loaded relays can trade latency for this with `receive_batch_delay_ms`.

## What counts as load

The first version reported the elapsed time of its passes as load. On a shared machine that includes preemption: a
worker that used 71% of a core and kept up shed video (worst layer 95.1%). Load is now the larger of the thread's CPU
time and the time spent in passes that left datagrams unread, so a starved worker still sheds.

## Stalls

A 40-relay run lost 30% of its audio while the simulation of the same file lost none, and the emulator and load
generator were on time. The first guess was a long computation on the worker, such as solving a redundancy table. So
workers now record passes that end over 50 ms late, with their CPU time. Every such stall in the next bad run had had
5 to 16 ms of CPU: the machine had not run the relay. A run without stalls lost no audio. The log line stays, because an
operator needs to tell the same two cases apart.
