#include "runtime/support/logging.h"

#include <absl/strings/escaping.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdlib>

namespace wovenline {

void configure_logging() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("wovenline"));
  spdlog::set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l %v", spdlog::pattern_time_type::utc);
  if (const char* level_name = std::getenv("WOVENLINE_LOG")) {
    // from_str maps an unknown name to off, which would silence errors.
    if (const auto level = spdlog::level::from_str(level_name); level != spdlog::level::off) {
      spdlog::set_level(level);
    } else {
      log_warning("ignoring unknown WOVENLINE_LOG level", {{"value", level_name}});
    }
  }
}

void write_log(LogLevel level, std::string_view event, LogFields fields) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  const spdlog::level::level_enum spdlog_level = kLevels[static_cast<size_t>(level)];
  if (!spdlog::should_log(spdlog_level)) return;
  std::string line = fmt::format("event=\"{}\"", event);
  for (const LogField& field : fields) line += fmt::format(" {}=\"{}\"", field.name, absl::Utf8SafeCEscape(field.text));
  spdlog::log(spdlog_level, "{}", line);
}

}  // namespace wovenline
