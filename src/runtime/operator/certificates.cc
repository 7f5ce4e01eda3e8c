#include "runtime/operator/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <memory>
#include <utility>

#include "common/input_error.h"
#include "runtime/support/files.h"
#include "wire/crypto.h"

namespace wovenline {
namespace {

// An expired certificate stops admission, so both are long; docs/runbook.md describes renewal.
constexpr int kAuthorityLifetimeDays = 20 * 365;
constexpr int kCertificateLifetimeDays = 5 * 365;

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, void (*)(Object*)>;

void require_success(bool succeeded, const std::string& operation) {
  if (!succeeded) throw std::runtime_error("OpenSSL cannot " + operation);
}

OpenSslPointer<BIO> open_text(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all};
}

template <typename Writer>
std::string write_pem(Writer write_object) {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()), BIO_free_all);
  require_success(output && write_object(output.get()) == 1, "write PEM");
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

// A null issuer makes the certificate self-signed.
CertifiedKey create_certificate(const std::string& name, int lifetime_days,
                                const std::vector<std::pair<int, std::string>>& extensions, X509* issuer,
                                EVP_PKEY* issuer_key) {
  const OpenSslPointer<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const OpenSslPointer<X509> owned_certificate(X509_new(), X509_free);
  X509* certificate = owned_certificate.get();
  require_success(key && certificate != nullptr, "generate a key");
  if (issuer == nullptr) std::tie(issuer, issuer_key) = std::pair(certificate, key.get());
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), SystemEntropy().draw_integer() | 1);
  // Valid since yesterday, for hosts whose clocks are behind.
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), lifetime_days, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8, to_bytes(name).data(),
                             static_cast<int>(name.size()), -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  X509_set_pubkey(certificate, key.get());
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()),
                                                   X509_EXTENSION_free);
    require_success(extension && X509_add_ext(certificate, extension.get(), -1) == 1, "add the extension " + value);
  }
  require_success(X509_sign(certificate, issuer_key, EVP_sha256()) > 0, "sign a certificate");
  return {write_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); }), write_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

// An empty path has none.
std::vector<OpenSslPointer<X509>> read_certificates(const std::filesystem::path& path) {
  std::vector<OpenSslPointer<X509>> certificates;
  if (path.empty()) return certificates;
  const std::string text = read_file(path);
  const OpenSslPointer<BIO> input = open_text(text);
  while (X509* certificate = PEM_read_bio_X509_AUX(input.get(), nullptr, nullptr, nullptr))
    certificates.emplace_back(certificate, X509_free);
  // The end of the input counts as an error.
  ERR_clear_error();
  if (certificates.empty()) throw InputError(path.string() + " is not a PEM certificate");
  return certificates;
}

uint64_t get_expiry_time_s(const OpenSslPointer<X509>& certificate) {
  tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &time);
  return std::max<time_t>(timegm(&time), 1);
}

}  // namespace

CertifiedKey create_authority() {
  return create_certificate("Wovenline mesh authority", kAuthorityLifetimeDays,
                            {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                             {NID_key_usage, "critical,keyCertSign,cRLSign"},
                             {NID_subject_key_identifier, "hash"}},
                            nullptr, nullptr);
}

CertifiedKey issue_certificate(const CertifiedKey& authority, const std::string& name,
                               const std::vector<IpAddress>& ips) {
  const OpenSslPointer<X509> issuer(
      PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr), X509_free);
  const OpenSslPointer<EVP_PKEY> issuer_key(
      PEM_read_bio_PrivateKey(open_text(authority.private_key).get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  if (!issuer || !issuer_key || X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    throw InputError("ca.pem and ca.key are not a PEM certificate and its key");
  }
  std::string alternative_names;
  for (const IpAddress& ip : ips) alternative_names += (alternative_names.empty() ? "IP:" : ",IP:") + ip.to_string();
  return create_certificate(name, kCertificateLifetimeDays,
                            {{NID_basic_constraints, "critical,CA:FALSE"},
                             {NID_key_usage, "critical,digitalSignature"},
                             {NID_ext_key_usage, "serverAuth,clientAuth"},
                             {NID_subject_key_identifier, "hash"},
                             {NID_authority_key_identifier, "keyid"},
                             {NID_subject_alt_name, alternative_names}},
                            issuer.get(), issuer_key.get());
}

uint64_t read_expiry_time_s(const std::filesystem::path& chain_file, const std::filesystem::path& ca_file) {
  std::vector<OpenSslPointer<X509>> chain = read_certificates(chain_file);
  std::vector<OpenSslPointer<X509>> authorities = read_certificates(ca_file);
  // The file may also hold the previous or the next authority.
  const auto authority = std::ranges::max_element(authorities, {}, [&](const OpenSslPointer<X509>& candidate) {
    return std::pair(!chain.empty() && X509_check_issued(candidate.get(), chain.back().get()) == X509_V_OK,
                     get_expiry_time_s(candidate));
  });
  if (authority != authorities.end()) chain.push_back(std::move(*authority));
  return chain.empty() ? 0 : get_expiry_time_s(*std::ranges::min_element(chain, {}, get_expiry_time_s));
}

bool is_certificate_for_host(const std::filesystem::path& path, const std::string& host) {
  const OpenSslPointer<X509> certificate = std::move(read_certificates(path).at(0));
  return X509_check_ip_asc(certificate.get(), host.c_str(), 0) == 1 ||
         X509_check_host(certificate.get(), host.data(), host.size(), 0, nullptr) == 1;
}

void check_certificate(const std::filesystem::path& path, const std::string& host) {
  if (std::cmp_less(read_expiry_time_s(path, {}), std::time(nullptr))) throw InputError(path.string() + " has expired");
  if (!is_certificate_for_host(path, host)) {
    throw InputError(path.string() + " does not name " + host + ", the host of this node's URL");
  }
}

}  // namespace wovenline
