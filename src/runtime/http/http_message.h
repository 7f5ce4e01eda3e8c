// HTTP requests, responses and TLS settings, free of Boost types.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/address.h"
#include "common/units.h"

namespace wovenline {

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

// Ignores the case of name. Returns an empty view if the header is absent.
std::string_view get_header(const HttpHeaders& headers, std::string_view name);

struct HttpRequest {
  std::string method = "GET";
  // The path and query, percent-encoded.
  std::string target = "/";
  HttpHeaders headers;
  std::string body;
  // The client's address, which HttpServer sets.
  IpAddress source_ip;
  // When the kernel received the request's last byte, on the monotonic clock. HttpServer sets it, and errs early.
  Instant receive_time;
  // receive_time is then that of the client's last bytes, which may be TLS's close_notify. HttpServer sets it.
  bool has_client_closed = false;

  // Still percent-encoded.
  std::string_view get_path() const { return std::string_view(target).substr(0, target.find('?')); }
  // Returns the decoded value, or nullopt if the parameter is absent or malformed.
  std::optional<std::string> find_query_parameter(std::string_view name) const;
};

struct HttpResponse {
  int status = 200;
  std::string content_type = "application/json";
  std::string body;
  // Other than Content-Type and Content-Length.
  HttpHeaders headers;
};

// The body is {"error": {"code": code, "message": message}}.
HttpResponse make_error_response(int status, std::string_view code, std::string_view message);

// Returns nullopt for a malformed escape.
std::optional<std::string> decode_percent_escapes(std::string_view text);
// Escapes everything but letters, digits and "-._~".
std::string encode_percent_escapes(std::string_view text);

// PEM files.
struct TlsFiles {
  // This end's certificate chain and key: required on a server, optional on a client.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // On a client: the trusted authorities, or the system's if empty. On a server: if set, clients need a certificate.
  std::filesystem::path ca_file;
};

}  // namespace wovenline
