#include "runtime/support/key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "runtime/support/files.h"
#include "runtime/support/toml_table.h"

namespace wovenline {
namespace {

constexpr int kKeyFileVersion = 1;

MeshKey read_key(const TomlTable& table) {
  MeshKey key{.id = static_cast<KeyId>(table.get_integer("id", 0, UINT8_MAX))};
  const std::string digits = table.get_string("secret");
  if (digits.size() != 2 * key.secret.size() || !std::all_of(digits.begin(), digits.end(), absl::ascii_isxdigit)) {
    table.reject_value("secret", fmt::format("must be {} hexadecimal digits", 2 * key.secret.size()));
  }
  const std::string secret = absl::HexStringToBytes(digits);
  std::copy(secret.begin(), secret.end(), key.secret.begin());
  return key;
}

}  // namespace

MeshKeys load_key_file(const std::filesystem::path& path) {
  require_private_file(path);
  const TomlTable root = TomlTable::parse_text(read_file(path), path, /*holds_secrets=*/true);
  root.get_integer("version", kKeyFileVersion, kKeyFileVersion);
  const int64_t active_id = root.get_integer("active_key", 0, UINT8_MAX);
  MeshKeys keys;
  for (const TomlTable& table : root.get_tables("keys")) {
    const MeshKey key = read_key(table);
    if (keys.find_key(key.id) != nullptr) table.reject_value("id", "is used by another key");
    keys.keys.insert(key.id == active_id ? keys.keys.begin() : keys.keys.end(), key);
  }
  if (keys.find_key(active_id) == nullptr) root.reject_value("active_key", "is not the id of any [[keys]] entry");
  root.reject_unknown_keys();
  return keys;
}

void save_key_file(const std::filesystem::path& path, const MeshKeys& keys) {
  std::string text = fmt::format("version = {}\nactive_key = {}\n", kKeyFileVersion, keys.get_active_key().id);
  for (const MeshKey& key : keys.keys) {
    text += fmt::format("\n[[keys]]\nid = {}\nsecret = \"{:02x}\"\n", key.id, fmt::join(key.secret, ""));
  }
  write_file_atomically(path, text, {.is_private = true, .is_durable = true});
}

MeshKey generate_mesh_key(KeyId id, EntropySource& entropy) {
  MeshKey key{.id = id};
  entropy.fill_bytes(key.secret);
  return key;
}

std::string derive_load_report_token(const MeshKey& key) {
  return absl::BytesToHexString(std::string(to_text(derive_key(key.secret, "load report token"))));
}

}  // namespace wovenline
