#include "runtime/operator/text_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

namespace wovenline {

std::string format_cell(const nlohmann::json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  if (value.is_string()) {
    // An escaped backslash is matched first, so that a quote after it is not taken for an escaped one.
    return absl::StrReplaceAll(absl::Utf8SafeCHexEscape(value.get<std::string>()),
                               {{R"(\\)", R"(\\)"}, {R"(\')", "'"}, {R"(\")", "\""}});
  }
  if (!value.is_array()) return value.dump();
  std::string text;
  for (const nlohmann::json& element : value) text += (text.empty() ? "" : ", ") + format_cell(element);
  return text.empty() ? "-" : text;
}

void print_table(std::ostream& output, const std::vector<TableColumn>& columns, const nlohmann::json& rows) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const TableColumn& column : columns) {
    std::vector<std::string> cells{column.heading};
    size_t width = column.heading.size();
    for (const nlohmann::json& row : rows) {
      width = std::max(width, cells.emplace_back(format_cell(row.value(column.key, nlohmann::json()))).size());
    }
    for (size_t index = 0; index < lines.size(); ++index) lines[index] += fmt::format("{:{}}", cells[index], width + 2);
  }
  for (const std::string& line : lines) output << absl::StripTrailingAsciiWhitespace(line) << '\n';
}

}  // namespace wovenline
