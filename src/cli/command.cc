#include "cli/command.h"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <charconv>
#include <iostream>
#include <optional>

#include "common/input_error.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kBadInputStatus = 2;

// A result that is lost on a full disk must not look like a success. A reader that has left, such as head, is no error.
void flush_standard_output() {
  if (std::fflush(stdout) != 0 && errno != EPIPE) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

// Declared only for their return types.
template <typename Value>
Value get_scalar(const Value& value);
template <typename Value>
Value get_scalar(const std::optional<Value>& value);

// CLI11 would read "010" as octal, wrap a negative number around and saturate a large one.
template <typename Integer>
std::string normalize_integer(const std::string& text) {
  Integer number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size()) {
    const bool is_negative = std::is_unsigned_v<Integer> && text.starts_with('-');
    throw CLI::ValidationError(is_negative ? "must not be negative"
                                           : "must be a decimal integer of at most " +
                                                 std::to_string(std::numeric_limits<Integer>::max()) + ", but is '" +
                                                 text + "'");
  }
  return std::to_string(number);
}

// Only the action of the deepest subcommand runs, so it must get each option that precedes its name, or refuse it.
void inherit_options(const CLI::App& parent, CLI::App& selected) {
  for (const CLI::Option* given : parent.get_options([](const CLI::Option* option) { return option->count() > 0; })) {
    CLI::Option* own = selected.get_option_no_throw(given->get_name());
    if (own == nullptr) throw InputError(given->get_name() + " is not an option of " + selected.get_name());
    if (own->count() > 0) throw InputError(given->get_name() + " is given twice");
    own->add_result(given->results());
    own->run_callback();
  }
}

}  // namespace

int Command::run_program(int argument_count, char** arguments, const std::function<void(Command)>& register_commands) {
  CLI::App app("A relay mesh for real-time audio and video calls.", "wovenline");
  app.set_version_flag("--version", "wovenline " WOVENLINE_VERSION_TEXT);
  std::map<const CLI::App*, Action> actions;
  register_commands(Command(&app, &actions));
  try {
    app.parse(argument_count, arguments);
    CLI::App* selected = &app;
    while (!selected->get_subcommands().empty()) selected = selected->get_subcommands().front();
    for (CLI::App* parent = selected->get_parent(); parent != nullptr; parent = parent->get_parent())
      inherit_options(*parent, *selected);
    if (const auto action = actions.find(selected); action != actions.end()) {
      const int status = action->second();
      flush_standard_output();
      return status;
    }
    std::cerr << app.help();
    return kBadInputStatus;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInputStatus;
  } catch (const std::exception& error) {
    write_log_text(fmt::format("error: {}\n", error.what()));
    return dynamic_cast<const InputError*>(&error) != nullptr ? kBadInputStatus : kFailureStatus;
  }
}

Command Command::add_subcommand(const std::string& name, const std::string& description) {
  app_->require_subcommand(0, 1);
  return {app_->add_subcommand(name, description), actions_};
}

template <typename Value>
void Command::add_option(const std::string& name, Value& value, const std::string& description, bool required) {
  CLI::Option* option = app_->add_option(name, value, description)->required(required);
  if constexpr (std::is_arithmetic_v<Value>) option->capture_default_str();
  using Scalar = decltype(get_scalar(value));
  if constexpr (std::is_integral_v<Scalar>) option->transform(normalize_integer<Scalar>);
  // CLI11 would take an empty value, as of an unset shell variable, for an absent option.
  if constexpr (std::is_same_v<Value, std::optional<std::string>>)
    option->check([](const std::string& text) { return text.empty() ? "must not be empty" : ""; });
}

void Command::add_flag(const std::string& name, bool& value, const std::string& description) {
  app_->add_flag(name, value, description);
}

using Text = const std::string&;
template void Command::add_option(Text, std::string&, Text, bool);
template void Command::add_option(Text, std::vector<std::string>&, Text, bool);
template void Command::add_option(Text, int&, Text, bool);
template void Command::add_option(Text, uint32_t&, Text, bool);
template void Command::add_option(Text, uint64_t&, Text, bool);
template void Command::add_option(Text, double&, Text, bool);
template void Command::add_option(Text, std::optional<std::string>&, Text, bool);
template void Command::add_option(Text, std::optional<int>&, Text, bool);
template void Command::add_option(Text, std::optional<uint32_t>&, Text, bool);
template void Command::add_option(Text, std::optional<uint64_t>&, Text, bool);
template void Command::add_option(Text, std::optional<double>&, Text, bool);

}  // namespace wovenline
