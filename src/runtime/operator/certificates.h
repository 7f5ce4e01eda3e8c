// A private certificate authority for the control nodes. All values are PEM text.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/address.h"

namespace wovenline {

struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

CertifiedKey create_authority();

// For both ends of a TLS connection. Throws InputError if authority is not a certificate with its key.
CertifiedKey issue_certificate(const CertifiedKey& authority, const std::string& name,
                               const std::vector<IpAddress>& ips);

// In seconds since 1970, when the first certificate of the chain expires or no authority for it is left. Either path
// may be empty. Returns 0 if there is no certificate. Throws InputError.
uint64_t read_expiry_time_s(const std::filesystem::path& chain_file, const std::filesystem::path& ca_file);

// Whether the file's first certificate names host, a DNS name or an IP address. Throws InputError.
bool is_certificate_for_host(const std::filesystem::path& path, const std::string& host);
// Throws InputError if the file's first certificate has expired or does not name host.
void check_certificate(const std::filesystem::path& path, const std::string& host);

}  // namespace wovenline
