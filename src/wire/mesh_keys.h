#pragma once

#include <vector>

#include "wire/crypto.h"

namespace wovenline {

using KeyId = uint8_t;

struct MeshKey {
  KeyId id = 0;
  SecretKey secret{};
};

// The secrets that relays and control nodes share. The first key seals tickets and starts handshakes; all are accepted.
struct MeshKeys {
  std::vector<MeshKey> keys;

  const MeshKey& get_active_key() const { return keys.front(); }
  const MeshKey* find_key(KeyId id) const {
    for (const MeshKey& key : keys) {
      if (key.id == id) return &key;
    }
    return nullptr;
  }
};

}  // namespace wovenline
