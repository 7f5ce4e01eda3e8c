// `wovenline init` (docs/deployment.md).
#pragma once

#include <ostream>

#include "runtime/operator/host_list.h"

namespace wovenline {

// Writes the mesh's secrets into output_directory, and everything that a node needs into nodes/NAME there.
// A repeat keeps the secrets, relay IDs, certificates and configurations that exist, adds what is missing, and
// refreshes each node's copies of the shared files. It prints one line per node.
void initialize_mesh(const HostList& hosts, const std::filesystem::path& output_directory, std::ostream& output);

}  // namespace wovenline
