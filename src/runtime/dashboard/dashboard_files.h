// The static files of the live dashboard. They hold no data: the page requests GET /v1/mesh with the operator's token.
#pragma once

#include "runtime/http/http_message.h"

namespace wovenline {

// Returns nullopt unless path is "/dashboard" or one of the files that it loads.
std::optional<HttpResponse> find_dashboard_file(std::string_view path);

}  // namespace wovenline
