#pragma once

#include <nlohmann/json.hpp>
#include <ostream>

namespace wovenline {

struct TableColumn {
  std::string heading;
  // The member of each row that the column shows.
  std::string key;
};

// Prints the objects of the array rows in aligned columns. Null is "-", a fraction has one decimal, and an array's
// elements are joined by commas. Control characters are escaped, so a name cannot command the terminal.
void print_table(std::ostream& output, const std::vector<TableColumn>& columns, const nlohmann::json& rows);

std::string format_cell(const nlohmann::json& value);

}  // namespace wovenline
