#include "runtime/operator/key_rotation.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/input_error.h"
#include "runtime/support/key_file.h"

namespace wovenline {
namespace {

// IDs wrap around after 255.
KeyId get_next_key_id(const MeshKeys& keys) { return keys.get_active_key().id + 1; }

}  // namespace

std::string add_next_key(MeshKeys& keys, EntropySource& entropy) {
  if (keys.keys.size() > 1)
    throw InputError("a rotation is in progress; finish it with `keys activate` and `keys retire`");
  keys.keys.push_back(generate_mesh_key(get_next_key_id(keys), entropy));
  return fmt::format("Added key {}. Once every node has reloaded this file, run `keys activate`.", keys.keys.back().id);
}

std::string activate_next_key(MeshKeys& keys) {
  const MeshKey* next_key = keys.find_key(get_next_key_id(keys));
  if (next_key == nullptr) throw InputError("there is no new key; run `keys add` first");
  std::swap(keys.keys.front(), keys.keys[next_key - keys.keys.data()]);
  return fmt::format(
      "Key {} is active. Once every node has reloaded this file and older tickets have expired, run `keys retire`.",
      keys.get_active_key().id);
}

std::string retire_old_keys(MeshKeys& keys) {
  if (keys.find_key(get_next_key_id(keys)) != nullptr)
    throw InputError("the new key is not active; run `keys activate` first");
  if (keys.keys.size() == 1) throw InputError("there is no old key");
  keys.keys.resize(1);
  return fmt::format("Only key {} is left. Reload this file on every node.", keys.get_active_key().id);
}

}  // namespace wovenline
