#include "runtime/http/server_proof.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>

#include "wire/crypto.h"

namespace wovenline {
namespace {

std::string compute_proof(std::string_view token, std::string_view nonce, std::string_view identity) {
  return compute_token_hmac(token, fmt::format("wovenline server proof\n{}\n{}", identity, nonce)) + '\n';
}

}  // namespace

std::string compute_token_hmac(std::string_view token, std::string_view message) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  if (HMAC(EVP_sha256(), token.data(), static_cast<int>(token.size()), to_bytes(message).data(), message.size(),
           digest.data(), nullptr) == nullptr)
    throw std::runtime_error("HMAC-SHA256 failed");
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string create_nonce() {
  SystemEntropy entropy;
  return fmt::format("{:016x}{:016x}", entropy.draw_integer(), entropy.draw_integer());
}

ServerChallenge create_server_challenge(std::string_view token, const std::vector<std::string>& identities,
                                        std::string error) {
  const std::string nonce = create_nonce();
  std::vector<std::string> valid_proofs;
  valid_proofs.reserve(identities.size());
  for (const std::string& identity : identities) valid_proofs.push_back(compute_proof(token, nonce, identity));
  return {fmt::format("{}?nonce={}", kServerProofPath, nonce),
          [valid_proofs, error = std::move(error)](std::string_view body) {
            const auto is_in_body = [&](const std::string& proof) {
              return body.find(proof) != std::string_view::npos;
            };
            return std::ranges::any_of(valid_proofs, is_in_body) ? "" : error;
          }};
}

ChallengeFactory make_api_challenge_factory(std::string api_token) {
  return [api_token = std::move(api_token)](const std::vector<std::string>& urls) {
    return create_server_challenge(
        api_token, urls, "the server has another API token, lacks this URL in alias_urls, or is no control node");
  };
}

std::string create_server_proofs(const HttpRequest& request, const std::vector<std::string>& tokens,
                                 const std::vector<std::string>& identities) {
  // The request is not authenticated, so its cost is bounded.
  constexpr size_t kMaxNonceSize = 64;
  const std::string nonce = request.find_query_parameter("nonce").value_or("");
  if (nonce.size() > kMaxNonceSize) return fmt::format("nonce has more than {} characters\n", kMaxNonceSize);
  std::string proofs;
  for (const std::string& token : tokens) {
    for (const std::string& identity : identities) proofs += compute_proof(token, nonce, identity);
  }
  return proofs;
}

}  // namespace wovenline
