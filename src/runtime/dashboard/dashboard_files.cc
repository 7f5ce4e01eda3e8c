#include "runtime/dashboard/dashboard_files.h"

#include <array>

namespace wovenline {
namespace {

struct DashboardFile {
  std::string_view path;
  std::string_view content_type;
  std::string_view text;
};

constexpr std::array<DashboardFile, 7> kFiles{{
    {
        "/dashboard",
        "text/html",
#include "dashboard.html.inc"
    },
    {
        "/dashboard/dashboard.css",
        "text/css",
#include "dashboard.css.inc"
    },
    {
        "/dashboard/api.js",
        "text/javascript",
#include "api.js.inc"
    },
    {
        "/dashboard/call_lookup.js",
        "text/javascript",
#include "call_lookup.js.inc"
    },
    {
        "/dashboard/elements.js",
        "text/javascript",
#include "elements.js.inc"
    },
    {
        "/dashboard/mesh_model.js",
        "text/javascript",
#include "mesh_model.js.inc"
    },
    {
        "/dashboard/dashboard.js",
        "text/javascript",
#include "dashboard.js.inc"
    },
}};

}  // namespace

std::optional<HttpResponse> find_dashboard_file(std::string_view path) {
  if (path == "/")
    return HttpResponse{.status = 302, .content_type = "text/plain", .headers = {{"Location", "/dashboard"}}};
  for (const DashboardFile& file : kFiles) {
    if (file.path != path) continue;
    return HttpResponse{
        .content_type = std::string(file.content_type) + "; charset=utf-8",
        .body = std::string(file.text),
        .headers = {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
                    {"X-Content-Type-Options", "nosniff"},
                    {"Cache-Control", "no-cache"}}};
  }
  return std::nullopt;
}

}  // namespace wovenline
