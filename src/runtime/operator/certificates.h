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

// Throws InputError if the file's first certificate has expired or does not name host, a DNS name or an IP address.
void check_certificate(const std::filesystem::path& path, const std::string& host);

}  // namespace wovenline
