#include "cli/command.h"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <iostream>
#include <optional>

#include "common/input_error.h"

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

}  // namespace

int Command::run_program(int argument_count, char** arguments, const std::function<void(Command)>& register_commands) {
  CLI::App app("A relay mesh for real-time audio and video calls.", "wovenline");
  app.set_version_flag("--version", "wovenline " WOVENLINE_VERSION_TEXT);
  std::map<const CLI::App*, Action> actions;
  register_commands(Command(&app, &actions));
  try {
    app.parse(argument_count, arguments);
    const CLI::App* selected = &app;
    while (!selected->get_subcommands().empty()) selected = selected->get_subcommands().front();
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
    std::cerr << "error: " << error.what() << '\n';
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
  // CLI11 wraps a negative argument around instead of refusing it.
  if constexpr (std::is_unsigned_v<Value> || std::is_same_v<Value, std::optional<uint32_t>> ||
                std::is_same_v<Value, std::optional<uint64_t>>) {
    option->check([](const std::string& text) { return text.starts_with('-') ? "must not be negative" : ""; });
  }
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
