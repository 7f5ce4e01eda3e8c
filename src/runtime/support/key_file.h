// The mesh key file, which relays and control nodes share. docs/relay.md describes the format.
#pragma once

#include <filesystem>

#include "wire/mesh_keys.h"

namespace wovenline {

// Throws InputError if the file is malformed or accessible to users other than its owner.
MeshKeys load_key_file(const std::filesystem::path& path);
// Writes atomically and durably, with mode 0600.
void save_key_file(const std::filesystem::path& path, const MeshKeys& keys);

MeshKey generate_mesh_key(KeyId id, EntropySource& entropy);

// The bearer token of a relay's load reports, with which a control node refuses a stranger before it reads the body.
std::string derive_load_report_token(const MeshKey& key);

}  // namespace wovenline
