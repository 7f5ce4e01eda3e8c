#pragma once

namespace wovenline {

// Raises the soft limit on open files to the hard limit. The usual 1,024 is too low for a socket per caller.
void raise_open_file_limit();

}  // namespace wovenline
