# The SDK's platform layer

**Problem.** Callers are on phones and desktops, but the SDK used epoll, timerfd, `sendmmsg`, `TCP_INFO` and ISA-L directly.

## A library or a layer

Neither library was built; they were rejected by their interfaces.

| Option | Outcome |
|---|---|
| libuv | It covers the poller and plain UDP, about 200 lines here. A loop belongs to one thread, so a packet from the application's thread would need a hand-off before it is sent. It lacks receive timestamps, TCP's state and a clock that is specified to run in suspend, which are most of the port. Every app would ship it. |
| Asio | The same gaps, and it exposes no descriptor for `wovenline_get_fd`, which is in the released ABI. |
| A layer of its own (chosen) | Three headers of free functions, one file per system, and two pairs of a poller and a UDP port. |

Apple's systems get `poll` and `sendto`, not kqueue. kqueue would allow `use_application_loop`, but nothing here could run it, whereas the `poll` pair runs under
Wine and, in `portable_test_caller`, on Linux. There `shutdown` on a UDP socket gives the `EPIPE` of a socket that iOS has made defunct.

The SDK does not watch for network changes. Without `bind_ip` the kernel follows the default network, and on both phones only the application can request a second one.
So it calls `wovenline_add_network`, and on Android binds each socket in `configure_socket`.

## Size

Stripped, in KiB. The first row lacks the region measurement.

| | armv7 | Windows |
|---|---|---|
| `-O2`, unused sections removed | 443 | 1,008 |
| `-Os` (chosen) | 351 | 813 |

Debian and conda-forge have no ISA-L for Windows. A caller needs only one GF(256) loop, which is now 20 lines that a test compares with ISA-L. The CPU cost of that loop and
of `-Os` was not measured. zig's library for macOS has 1,122 KiB and misses the goal of 1 MiB; it holds a static libc++, which Xcode would take from the system.

## What failed

- **MinGW frees `thread_local` storage before its destructors run.** In a DLL of ten lines, a destructor read 13107448 for 1, and the buffer pool would have corrupted the heap at each
  thread's exit. winpthreads runs key destructors in the order of creation, and the emulated TLS's key came first. One `__cxa_thread_atexit` at load reverses that order.
- **Under Wine the first call connected, but over TLS.** Wine 8 binds a UDP socket to `0.0.0.0` in place of `127.x.y.z`, so the emulator dropped its datagrams. A test that only counted
  packets would have passed without any UDP. The test now requires UDP first, and gives the source address through a route in its own network namespace.
- Opus's CFLAGS need MinGW's libssp, and replacing them breaks its intrinsics, so both are off in the Windows softphone.
- The test call's change of network followed by its TLS fallback found [K470](bugs/K470-tls-video-takes-network-0.md) on its first run.

**Not verified.** `apple.cc` has never run. On Apple's systems and Windows, `TcpState` is derived from coarser counters, so outages of a TLS stream may be detected later or earlier than on Linux.

**Open.** `SendTarget::audio_rate_kbit_s` is not in the C API. `wovenline_state` has no `struct_size`, so it needs a function of its own.
