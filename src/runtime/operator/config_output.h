// What both `init` and the lab need to write the configuration of a mesh.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string>

#include "wire/relay_contact.h"

namespace wovenline {

// Writes atomically. Throws std::system_error.
void write_toml_file(const std::filesystem::path& path, const toml::table& table);

// The keys id, name and region, which start a relay's configuration and its entry in a members file.
toml::table make_identity_table(const RelayContact& contact);
toml::array make_address_array(const InlineVector<SocketAddress, 2>& addresses);
void write_members_file(const std::filesystem::path& path, const std::vector<RelayContact>& members);

// 192 random bits in hexadecimal.
std::string generate_api_token();

}  // namespace wovenline
