#include "runtime/support/toml_table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>
#include <unordered_set>

#include "common/input_error.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

// toml++ limits nested values but not dotted keys, and it recurses once per key segment.
constexpr size_t kMaxDotsPerLine = 256;

struct Document {
  std::filesystem::path path;
  toml::table root;
  std::unordered_set<const toml::node*> read_nodes;
  bool holds_secrets = false;
};

void reject_deep_keys(std::string_view text, const std::filesystem::path& path) {
  size_t line_number = 1;
  size_t dot_count = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line_number;
      dot_count = 0;
    } else if (character == '.' && ++dot_count > kMaxDotsPerLine) {
      throw InputError(
          fmt::format("{}:{}: more than {} dots on one line", path.string(), line_number, kMaxDotsPerLine));
    }
  }
}

std::optional<std::string> convert_string(const toml::node& node) { return node.value_exact<std::string>(); }

// Whether the two differ in one span of at most two characters, and agree in at least two or are transposed.
bool is_misspelling(std::string_view text, std::string_view key) {
  const size_t prefix_size = std::ranges::mismatch(text, key).in1 - text.begin();
  const size_t suffix_size = std::mismatch(text.rbegin(), text.rend(), key.rbegin(), key.rend()).first - text.rbegin();
  const size_t common_size = std::min({prefix_size + suffix_size, text.size(), key.size()});
  return (common_size >= 2 || std::ranges::is_permutation(text, key)) &&
         common_size + 2 >= std::max(text.size(), key.size());
}

// toml++ reports an unquoted string as a value of no type, or as the Boolean or number that starts with its letter.
std::string describe_parse_error(const toml::parse_error& error) {
  const std::string_view description = error.description();
  for (const std::string_view symptom :
       {"could not determine value type", "expected 'true'", "expected 'false'", "expected 'inf'", "expected 'nan'"}) {
    if (description.find(symptom) != std::string_view::npos) {
      return fmt::format("{}; a string must be in ASCII quotes", description);
    }
  }
  return std::string(description);
}

}  // namespace

struct TomlTable::State {
  std::shared_ptr<Document> document;
  const toml::table* table = nullptr;
  // Empty for the root, otherwise "name.".
  std::string key_prefix;

  const toml::node* read_node(std::string_view key) const {
    const toml::node* node = table->get(key);
    if (node != nullptr) document->read_nodes.insert(node);
    return node;
  }

  template <typename Value>
  Value read_value(std::string_view key, const std::optional<Value>& default_value, std::string_view type_name) const {
    const toml::node* node = read_node(key);
    if (node == nullptr && !default_value) reject_missing_key(key);
    if (node == nullptr) return *default_value;
    const std::optional<Value> value =
        std::is_same_v<Value, double> ? node->value<Value>() : node->value_exact<Value>();
    if (!value) reject_value(key, fmt::format("must be {}", type_name));
    return *value;
  }

  template <typename Value>
  Value check_range(std::string_view key, Value value, Value min, Value max) const {
    if (!(value >= min && value <= max)) {
      reject_value(key, fmt::format("must be from {} to {}, but is {}", min, max, value));
    }
    return value;
  }

  // Converts each element of node, which belongs to key and may be null. convert returns nullopt for a wrong type.
  template <typename Element, typename Convert>
  std::vector<Element> convert_list(std::string_view key, const toml::node* node, std::string_view type_name,
                                    Convert convert) const {
    if (node == nullptr) return {};
    const std::string reason = fmt::format("must be a list of {}", type_name);
    if (!node->is_array()) reject_value(key, reason);
    std::vector<Element> elements;
    for (const toml::node& element_node : *node->as_array()) {
      std::optional<Element> element = convert(element_node);
      if (!element) reject_value(key, reason);
      elements.push_back(std::move(*element));
    }
    return elements;
  }

  TomlTable make_child(std::string_view key, const toml::table& child) const {
    return TomlTable(std::make_shared<State>(State{document, &child, fmt::format("{}{}.", key_prefix, key)}));
  }

  [[noreturn]] void reject_missing_key(std::string_view key, std::string_view reason = "is required") const {
    for (const auto& [other_key, node] : *table) {
      if (!document->read_nodes.contains(&node) && is_misspelling(other_key.str(), key))
        reject_value(other_key.str(), fmt::format("may be a misspelling of '{}', which {}", key, reason));
    }
    reject_value(key, reason);
  }

  [[noreturn]] void reject_value(std::string_view key, std::string_view reason) const {
    const toml::node* node = table->get(key);
    const auto line_number = std::max<uint32_t>(1, (node != nullptr ? node : table)->source().begin.line);
    // Longer than a mistyped name, and a quarter of a secret.
    constexpr size_t kMaxQuotedKeySize = 16;
    if (document->holds_secrets && key.size() > kMaxQuotedKeySize) key = "(not shown)";
    throw InputError(
        fmt::format("{}:{}: key '{}{}': {}", document->path.string(), line_number, key_prefix, key, reason));
  }
};

TomlTable TomlTable::load_file(const std::filesystem::path& path) { return parse_text(read_file(path), path); }

TomlTable TomlTable::parse_text(std::string_view text, const std::filesystem::path& path, bool holds_secrets) {
  reject_deep_keys(text, path);
  try {
    auto document = std::make_shared<Document>(Document{path, toml::parse(text), {}, holds_secrets});
    return TomlTable(std::make_shared<State>(State{document, &document->root, ""}));
  } catch (const toml::parse_error& error) {
    const toml::source_position position = error.source().begin;
    const std::string cause =
        holds_secrets ? fmt::format("invalid TOML at column {}; a secret must be in quotes", position.column)
                      : describe_parse_error(error);
    throw InputError(fmt::format("{}:{}: {}", path.string(), position.line, cause));
  }
}

bool TomlTable::has_key(std::string_view key) const { return state_->table->contains(key); }

std::vector<std::string> TomlTable::get_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : *state_->table) keys.emplace_back(key.str());
  return keys;
}

bool TomlTable::is_table(std::string_view key) const { return (*state_->table)[key].is_table(); }

std::string TomlTable::format_text() const {
  toml::table table = *state_->table;
  table.is_inline(false);
  return (std::ostringstream() << table << '\n').str();
}

bool TomlTable::get_boolean(std::string_view key, std::optional<bool> default_value) const {
  return state_->read_value(key, default_value, "true or false");
}

int64_t TomlTable::get_integer(std::string_view key, int64_t min, int64_t max,
                               std::optional<int64_t> default_value) const {
  const int64_t value = state_->read_value(key, default_value, "an integer");
  return has_key(key) ? state_->check_range(key, value, min, max) : value;
}

double TomlTable::get_number(std::string_view key, double min, double max, std::optional<double> default_value) const {
  const double value = state_->read_value(key, default_value, "a number");
  return has_key(key) ? state_->check_range(key, value, min, max) : value;
}

Duration TomlTable::get_milliseconds(std::string_view key, Duration min, Duration max,
                                     std::optional<Duration> default_value) const {
  if (default_value && !has_key(key)) return *default_value;
  return from_milliseconds(get_number(key, to_milliseconds(min), to_milliseconds(max)));
}

std::string TomlTable::get_string(std::string_view key, const std::optional<std::string>& default_value) const {
  return state_->read_value(key, default_value, "a string");
}

std::filesystem::path TomlTable::get_path(std::string_view key) const {
  const std::string text = get_string(key);
  if (text.empty()) reject_value(key, "must not be empty");
  return state_->document->path.parent_path() / text;
}

std::filesystem::path TomlTable::get_optional_path(std::string_view key) const {
  return has_key(key) ? get_path(key) : std::filesystem::path{};
}

SocketAddress TomlTable::parse_address(std::string_view key, const std::string& text) const {
  const std::optional<SocketAddress> address = SocketAddress::parse_text(text);
  if (!address) reject_value(key, fmt::format("'{}' is not of the form 192.0.2.1:7000 or [2001:db8::1]:7000", text));
  return *address;
}

SocketAddress TomlTable::get_address(std::string_view key) const { return parse_address(key, get_string(key)); }

TomlTable TomlTable::get_table(std::string_view key) const {
  const toml::node* node = state_->read_node(key);
  if (node == nullptr) state_->reject_missing_key(key);
  if (!node->is_table()) reject_value(key, "must be a table");
  return state_->make_child(key, *node->as_table());
}

std::vector<std::string> TomlTable::get_strings(std::string_view key) const {
  const toml::node* node = state_->read_node(key);
  if (node != nullptr && node->is_string()) return {get_string(key)};
  return state_->convert_list<std::string>(key, node, "strings", convert_string);
}

std::vector<std::vector<std::string>> TomlTable::get_string_lists(std::string_view key) const {
  constexpr std::string_view kTypeName = "lists of strings";
  return state_->convert_list<std::vector<std::string>>(
      key, state_->read_node(key), kTypeName,
      [&](const toml::node& list) { return state_->convert_list<std::string>(key, &list, kTypeName, convert_string); });
}

std::vector<double> TomlTable::get_numbers(std::string_view key, double min, double max) const {
  std::vector<double> numbers = state_->convert_list<double>(
      key, state_->read_node(key), "numbers", [](const toml::node& node) { return node.value<double>(); });
  for (const double number : numbers) state_->check_range(key, number, min, max);
  return numbers;
}

std::vector<SocketAddress> TomlTable::get_addresses(std::string_view key) const {
  std::vector<SocketAddress> addresses;
  for (const std::string& text : get_strings(key)) addresses.push_back(parse_address(key, text));
  return addresses;
}

std::vector<TomlTable> TomlTable::get_tables(std::string_view key) const {
  if (state_->table->get_as<toml::table>(key) != nullptr) {
    reject_value(key, fmt::format("must be a list of tables; start each with [[{}{}]]", state_->key_prefix, key));
  }
  return state_->convert_list<TomlTable>(key, state_->read_node(key), "tables", [&](const toml::node& node) {
    return node.is_table() ? std::optional(state_->make_child(key, *node.as_table())) : std::nullopt;
  });
}

void TomlTable::reject_value(std::string_view key, std::string_view reason) const {
  if (!has_key(key)) state_->reject_missing_key(key, reason);
  state_->reject_value(key, reason);
}

void TomlTable::reject_unknown_keys() const {
  for (const auto& [key, node] : *state_->table) {
    if (!state_->document->read_nodes.contains(&node)) reject_value(key.str(), "unknown key");
    if (node.is_table()) get_table(key.str()).reject_unknown_keys();
    if (node.is_array_of_tables()) {
      for (const TomlTable& element : get_tables(key.str())) element.reject_unknown_keys();
    }
  }
}

}  // namespace wovenline
