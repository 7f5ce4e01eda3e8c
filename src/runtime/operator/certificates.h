// A private certificate authority for the control nodes. All values are PEM text.
#pragma once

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

}  // namespace wovenline
