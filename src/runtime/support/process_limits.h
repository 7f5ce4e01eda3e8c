#pragma once

namespace wovenline {

// Raises the soft limit on open files to the hard limit. The usual 1,024 is too low for a socket per caller.
void raise_open_file_limit();

// Grows the kernel's table of file descriptors now. Once a process has several threads, each growth blocks for an RCU
// grace period, which is tens of milliseconds.
void reserve_file_descriptors();

}  // namespace wovenline
