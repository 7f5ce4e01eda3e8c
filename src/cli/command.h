// The command line, as subcommands see it. Only command.cc includes CLI11, which takes 15 s to compile per file.
#pragma once

#include <functional>
#include <map>
#include <string>

namespace CLI {
class App;
}

namespace wovenline {

// A handle to one command or subcommand. The values that it binds outlive the parse: keep them in a shared_ptr that
// the action captures.
class Command {
 public:
  using Action = std::function<int()>;

  // Parses the arguments, runs the action of the deepest subcommand named, and returns the exit status.
  static int run_program(int argument_count, char** arguments, const std::function<void(Command)>& register_commands);

  Command add_subcommand(const std::string& name, const std::string& description);

  // name is "--flag", or a bare word for a positional argument. Value is std::string, std::vector<std::string> (the
  // option repeats), int, uint32_t, uint64_t, double, or a std::optional of one of the scalars.
  template <typename Value>
  void add_option(const std::string& name, Value& value, const std::string& description, bool required = false);
  template <typename Value>
  void add_required_option(const std::string& name, Value& value, const std::string& description) {
    add_option(name, value, description, true);
  }
  void add_flag(const std::string& name, bool& value, const std::string& description);

  // action returns the exit status. An InputError from it gives status 2, and any other exception status 1.
  void set_action(Action action) { (*actions_)[app_] = std::move(action); }

 private:
  Command(CLI::App* app, std::map<const CLI::App*, Action>* actions) : app_(app), actions_(actions) {}

  CLI::App* app_;
  std::map<const CLI::App*, Action>* actions_;
};

}  // namespace wovenline
