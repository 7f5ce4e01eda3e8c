// `wovenline init` (docs/deployment.md).
#pragma once

#include <ostream>

#include "runtime/operator/host_list.h"

namespace wovenline {

// Writes the mesh's secrets into output_directory, and everything that a node needs into nodes/NAME there.
// A repeat keeps the secrets and relay IDs, adds what is missing, refreshes each node's copies of the shared files, and
// applies what has changed in hosts to the configurations and certificates. It prints one line per node.
void initialize_mesh(const HostList& hosts, const std::filesystem::path& output_directory, std::ostream& output);

}  // namespace wovenline
