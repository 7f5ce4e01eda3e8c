// The three steps that replace the mesh key (docs/runbook.md). Each changes keys and returns a sentence that says what
// it did. A step that is out of order throws InputError.
#pragma once

#include <string>

#include "common/random.h"
#include "wire/mesh_keys.h"

namespace wovenline {

// Adds a key that is accepted but not yet used.
std::string add_next_key(MeshKeys& keys, EntropySource& entropy);
// Makes that key the active one.
std::string activate_next_key(MeshKeys& keys);
// Removes every key but the active one.
std::string retire_old_keys(MeshKeys& keys);

}  // namespace wovenline
