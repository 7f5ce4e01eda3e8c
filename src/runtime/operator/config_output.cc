#include "runtime/operator/config_output.h"

#include <absl/strings/escaping.h>

#include <sstream>

#include "runtime/support/files.h"
#include "wire/crypto.h"

namespace wovenline {

void write_toml_file(const std::filesystem::path& path, const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  write_file_atomically(path, text.str());
}

toml::table make_identity_table(const RelayContact& contact) {
  return toml::table{{"id", contact.id}, {"name", contact.name}, {"region", contact.region}};
}

toml::array make_address_array(const InlineVector<SocketAddress, 2>& addresses) {
  toml::array array;
  for (const SocketAddress& address : addresses) array.push_back(address.to_string());
  return array;
}

void write_members_file(const std::filesystem::path& path, const std::vector<RelayContact>& members) {
  toml::array relays;
  for (const RelayContact& member : members) {
    toml::table entry = make_identity_table(member);
    entry.insert("addresses", make_address_array(member.addresses));
    relays.push_back(std::move(entry));
  }
  write_toml_file(path, toml::table{{"relays", std::move(relays)}});
}

std::string generate_api_token() {
  std::array<uint8_t, 24> token{};
  SystemEntropy().fill_bytes(token);
  return absl::BytesToHexString(std::string(to_text(token)));
}

}  // namespace wovenline
