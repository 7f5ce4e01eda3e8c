#include "lab/scenario/rtt_matrix.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/tokenizer.hpp>

#include "common/input_error.h"
#include "lab/scenario/text_lines.h"

namespace wovenline {
namespace {

// Twice the longest delay_ms of a scenario.
constexpr double kMaxRoundTripMs = 20'000;

// Empty cells at the end of line are dropped.
std::vector<std::string> split_cells(const std::string& line, char separator) {
  std::vector<std::string> cells;
  const boost::tokenizer tokens(line, boost::escaped_list_separator<char>("", std::string(1, separator), "\""));
  for (const std::string& token : tokens) cells.emplace_back(absl::StripAsciiWhitespace(token));
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  return cells;
}

}  // namespace

RttMatrix parse_rtt_matrix(std::string_view text, const std::string& source_name) {
  size_t line_number = 0;
  const auto make_error = [&](const std::string& reason) {
    return InputError(fmt::format("{}:{}: {}", source_name, line_number, reason));
  };
  const std::vector<std::string> lines = absl::StrSplit(normalize_text(text), '\n');

  // The separator is the one that follows the first cell of the header.
  const size_t separator_index = text.find_first_of(",;\t");
  const char separator = separator_index == std::string_view::npos ? ',' : text[separator_index];

  std::vector<std::string> header;
  RttMatrix matrix;
  std::vector<size_t> row_columns;
  for (const std::string& line : lines) {
    ++line_number;
    const std::vector<std::string> cells = split_cells(line, separator);
    if (cells.empty()) continue;
    if (header.empty()) {
      header = cells;
      if (header.size() < 2) throw make_error("the header must list the regions, separated by commas");
      continue;
    }
    if (cells.size() != header.size()) {
      throw make_error(fmt::format("the row has {} cells, but the header has {}", cells.size(), header.size()));
    }
    const size_t column = std::find(header.begin() + 1, header.end(), cells[0]) - header.begin();
    if (column == header.size()) throw make_error(fmt::format("region '{}' has no column in the header", cells[0]));
    if (std::count(row_columns.begin(), row_columns.end(), column - 1) > 0) {
      throw make_error(fmt::format("region '{}' has a second row", cells[0]));
    }
    row_columns.push_back(column - 1);
    matrix.region_names.push_back(cells[0]);
    std::vector<Duration>& row = matrix.round_trip_times.emplace_back();
    for (size_t index = 1; index < cells.size(); ++index) {
      double milliseconds = 0;
      if (!absl::SimpleAtod(cells[index], &milliseconds) || !(milliseconds >= 0 && milliseconds <= kMaxRoundTripMs)) {
        throw make_error(fmt::format("column '{}' must be a round trip from 0 to {} ms, but is '{}'", header[index],
                                     kMaxRoundTripMs, cells[index]));
      }
      row.push_back(from_milliseconds(milliseconds));
    }
  }
  if (row_columns.empty()) throw make_error("the table has no rows");
  for (std::vector<Duration>& row : matrix.round_trip_times) {
    std::vector<Duration> in_row_order;
    in_row_order.reserve(row_columns.size());
    for (const size_t column : row_columns) in_row_order.push_back(row[column]);
    row = std::move(in_row_order);
  }
  return matrix;
}

}  // namespace wovenline
