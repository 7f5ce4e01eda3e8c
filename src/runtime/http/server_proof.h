// Authenticates a server that has no TLS. Any local user can listen on the port of a stopped server, so a client sends
// its bearer token only on a connection whose server has proved that it holds that token. See docs/control.md.
//
// A proof covers an identity of its server, so that a listener cannot answer with the proof of another server.
#pragma once

#include "runtime/http/http_client.h"

namespace wovenline {

inline constexpr std::string_view kServerProofPath = "/proof";

// The hexadecimal HMAC-SHA256 of message, with token as the key.
std::string compute_token_hmac(std::string_view token, std::string_view message);
// 128 random bits, in hexadecimal.
std::string create_nonce();

// Accepts a proof of token for any of identities, and otherwise fails with error.
ServerChallenge create_server_challenge(std::string_view token, const std::vector<std::string>& identities,
                                        std::string error);
// For HttpClientConfig::create_challenge.
ChallengeFactory make_api_challenge_factory(std::string api_token);

// The body of the response to a request for kServerProofPath: one line for each of tokens and each of identities.
std::string create_server_proofs(const HttpRequest& request, const std::vector<std::string>& tokens,
                                 const std::vector<std::string>& identities);

}  // namespace wovenline
