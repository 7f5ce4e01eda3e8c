// Strict reading of TOML. Every error is an InputError of the form "FILE:LINE: key 'table.key': reason".
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/units.h"

namespace wovenline {

// A handle to one table of a document. A getter without a default requires its key.
// Call reject_unknown_keys on the root after reading everything.
class TomlTable {
 public:
  static TomlTable load_file(const std::filesystem::path& path);
  // path appears in errors and is the base of relative paths. With holds_secrets, no error quotes text.
  static TomlTable parse_text(std::string_view text, const std::filesystem::path& path, bool holds_secrets = false);

  bool has_key(std::string_view key) const;
  bool is_table(std::string_view key) const;
  std::vector<std::string> get_keys() const;
  // The table's contents as a TOML document.
  std::string format_text() const;

  bool get_boolean(std::string_view key, std::optional<bool> default_value = {}) const;
  int64_t get_integer(std::string_view key, int64_t min, int64_t max, std::optional<int64_t> default_value = {}) const;
  // Accepts an integer or a float.
  double get_number(std::string_view key, double min, double max, std::optional<double> default_value = {}) const;
  Duration get_milliseconds(std::string_view key, Duration min, Duration max,
                            std::optional<Duration> default_value = {}) const;
  std::string get_string(std::string_view key, const std::optional<std::string>& default_value = {}) const;
  // A relative path starts at the document's directory.
  std::filesystem::path get_path(std::string_view key) const;
  // Returns an empty path if key is absent.
  std::filesystem::path get_optional_path(std::string_view key) const;
  SocketAddress get_address(std::string_view key) const;
  // text is derived from the value of key.
  SocketAddress parse_address(std::string_view key, const std::string& text) const;
  TomlTable get_table(std::string_view key) const;

  // The list getters return an empty list if key is absent. A single string counts as a list of one.
  std::vector<std::string> get_strings(std::string_view key) const;
  std::vector<std::vector<std::string>> get_string_lists(std::string_view key) const;
  std::vector<double> get_numbers(std::string_view key, double min, double max) const;
  std::vector<SocketAddress> get_addresses(std::string_view key) const;
  std::vector<TomlTable> get_tables(std::string_view key) const;

  // The error names the line of key, or that of this table if key is absent.
  [[noreturn]] void reject_value(std::string_view key, std::string_view reason) const;
  // Throws for a key, in this table or below it, that no getter has read.
  void reject_unknown_keys() const;

 private:
  struct State;
  explicit TomlTable(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace wovenline
