#include <csignal>

#include "cli/command.h"
#include "cli/registration.h"
#include "runtime/support/logging.h"
#include "runtime/support/process_limits.h"

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  wovenline::raise_open_file_limit();
  wovenline::configure_logging();
  return wovenline::Command::run_program(argument_count, arguments, wovenline::register_commands);
}
