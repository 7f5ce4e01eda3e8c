// report.html: the summary as text, and the report as data for the script that draws the rest.
#include <fmt/format.h>

#include "lab/report/report_sections.h"

namespace wovenline {
namespace {

constexpr std::string_view kStyle =
#include "report_page.css.inc"
    ;

constexpr std::string_view kScript =
#include "report_page.js.inc"
    ;

constexpr std::string_view kPage = R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{name}: Wovenline report</title>
<style>{style}</style>
</head>
<body>
<main id="page">
<h1>{name}</h1>
<p id="verdict" class="verdict status-{exit_status}">{verdict}</p>
<noscript><pre>{summary}</pre></noscript>
</main>
<script id="report" type="application/json">{data}</script>
<script>{script}</script>
</body>
</html>
)";

// "<" and "&" are the only characters with a meaning in element content.
std::string escape_markup(std::string_view text, std::string_view less_than, std::string_view ampersand) {
  std::string escaped;
  for (const char& character : text) {
    escaped += character == '<' ? less_than : character == '&' ? ampersand : std::string_view(&character, 1);
  }
  return escaped;
}

std::string escape_html(std::string_view text) { return escape_markup(text, "&lt;", "&amp;"); }

}  // namespace

std::string render_page(const Json& report) {
  const std::string data = report.dump(-1, ' ', false, Json::error_handler_t::replace);
  return fmt::format(fmt::runtime(kPage), fmt::arg("name", escape_html(report.at("scenario").get<std::string>())),
                     fmt::arg("style", kStyle), fmt::arg("exit_status", report.at("exit_status").get<int>()),
                     fmt::arg("verdict", escape_html(format_verdict(report))),
                     fmt::arg("summary", escape_html(format_summary(report))),
                     fmt::arg("data", escape_markup(data, "\\u003c", "\\u0026")), fmt::arg("script", kScript));
}

}  // namespace wovenline
